import { Key, RefusedError } from "../src/index.js";
import { type Devnet, importKey } from "./devnet.js";
import { MessageError } from "./dom.js";

/** The opening balance of a test wallet, and the most that a test customer gets. */
const TEST_WALLET_BALANCE = 100_000n;
const MAX_INSPECTED_WALLET_COUNT = 64;
const MAX_REFUSAL_COUNT = 3;
const TIMEOUT_MILLIS = 5000;

/**
 * Makes test customers. Each has a new key, so it is never a shop and never a wallet that another tab or a command uses.
 * The faucet has a key of its own, which it refills with the balance of a test wallet that has never paid or been paid.
 */
export class Faucet {
  /** A gateway can lag the last transfer, whose coin must not be spent again. */
  #minSequence = 0n;

  constructor(private readonly devnet: Devnet, private readonly key: Key) {}

  /** Returns a key that holds amount, or TEST_WALLET_BALANCE if that is less. Its next sequence number is 0. */
  async createCustomer(amount: bigint): Promise<Key> {
    const customer = await importKey();
    await navigator.locks.request(`faucet-${this.key.address}`, async () => {
      for (let refusalCount = 1; ; refusalCount++) {
        try {
          return await this.#fundCustomer(customer, amount < TEST_WALLET_BALANCE ? amount : TEST_WALLET_BALANCE);
        } catch (error) {
          // The rival is a transfer whose outcome was unknown, or another browser's refill.
          if (!(error instanceof RefusedError) || refusalCount === MAX_REFUSAL_COUNT) throw error;
        }
      }
    });
    return customer;
  }

  async #fundCustomer(customer: Key, amount: bigint): Promise<void> {
    const { balance, nextSequence } = await this.devnet.client.getUnverifiedAccount(this.key.address, { timeoutMillis: TIMEOUT_MILLIS });
    if (balance < amount) await this.#transferAmount(await this.#findUnusedWallet(), 0n, this.key, TEST_WALLET_BALANCE);
    const sequence = nextSequence > this.#minSequence ? nextSequence : this.#minSequence;
    await this.#transferAmount(this.key, sequence, customer, amount);
    this.#minSequence = sequence + 1n;
  }

  async #transferAmount(payer: Key, sequence: bigint, payee: Key, amount: bigint): Promise<void> {
    const request = this.devnet.createRequest(payee.address, amount);
    await this.devnet.client.submitPayment(await this.devnet.signRequest(payer, sequence, request), request, { timeoutMillis: TIMEOUT_MILLIS });
  }

  /** Searches the upper half of the test wallets, which leaves the low indexes to the user. */
  async #findUnusedWallet(): Promise<Key> {
    const { walletCount, client } = this.devnet;
    const candidateCount = Math.ceil(walletCount / 2);
    const firstOffset = Math.floor(Math.random() * candidateCount);
    for (let step = 0; step < Math.min(candidateCount, MAX_INSPECTED_WALLET_COUNT); step++) {
      const wallet = await Key.deriveTestWallet(walletCount - 1 - ((firstOffset + step) % candidateCount));
      const { balance, nextSequence } = await client.getUnverifiedAccount(wallet.address, { timeoutMillis: TIMEOUT_MILLIS });
      if (nextSequence === 0n && balance === TEST_WALLET_BALANCE) return wallet;
    }
    throw new MessageError("No unused test wallet is left. Pay with your own key, or start a new devnet.");
  }
}
