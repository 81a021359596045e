import { Key, RefusedError } from "../src/index.js";
import { importKey } from "./devnet.js";
import { MessageError } from "./dom.js";
const TEST_WALLET_BALANCE = 100000n;
const MAX_INSPECTED_WALLET_COUNT = 64;
const MAX_REFUSAL_COUNT = 3;
const TIMEOUT_MILLIS = 5000;
export class Faucet {
    devnet;
    key;
    #minSequence = 0n;
    constructor(devnet, key) {
        this.devnet = devnet;
        this.key = key;
    }
    async createCustomer(amount) {
        const customer = await importKey();
        await navigator.locks.request(`faucet-${this.key.address}`, async () => {
            for (let refusalCount = 1;; refusalCount++) {
                try {
                    return await this.#fundCustomer(customer, amount < TEST_WALLET_BALANCE ? amount : TEST_WALLET_BALANCE);
                }
                catch (error) {
                    if (!(error instanceof RefusedError) || refusalCount === MAX_REFUSAL_COUNT)
                        throw error;
                }
            }
        });
        return customer;
    }
    async #fundCustomer(customer, amount) {
        const { balance, nextSequence } = await this.devnet.client.getUnverifiedAccount(this.key.address, { timeoutMillis: TIMEOUT_MILLIS });
        if (balance < amount)
            await this.#transferAmount(await this.#findUnusedWallet(), 0n, this.key, TEST_WALLET_BALANCE);
        const sequence = nextSequence > this.#minSequence ? nextSequence : this.#minSequence;
        await this.#transferAmount(this.key, sequence, customer, amount);
        this.#minSequence = sequence + 1n;
    }
    async #transferAmount(payer, sequence, payee, amount) {
        const request = this.devnet.createRequest(payee.address, amount);
        await this.devnet.client.submitPayment(await this.devnet.signRequest(payer, sequence, request), request, { timeoutMillis: TIMEOUT_MILLIS });
    }
    async #findUnusedWallet() {
        const { walletCount, client } = this.devnet;
        const candidateCount = Math.ceil(walletCount / 2);
        const firstOffset = Math.floor(Math.random() * candidateCount);
        for (let step = 0; step < Math.min(candidateCount, MAX_INSPECTED_WALLET_COUNT); step++) {
            const wallet = await Key.deriveTestWallet(walletCount - 1 - ((firstOffset + step) % candidateCount));
            const { balance, nextSequence } = await client.getUnverifiedAccount(wallet.address, { timeoutMillis: TIMEOUT_MILLIS });
            if (nextSequence === 0n && balance === TEST_WALLET_BALANCE)
                return wallet;
        }
        throw new MessageError("No unused test wallet is left. Pay with your own key, or start a new devnet.");
    }
}
