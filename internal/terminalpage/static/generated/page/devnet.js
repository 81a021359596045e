import { decodeHex } from "../src/bytes.js";
import { Client, Key, Network, createReference } from "../src/index.js";
import { computeLastEpoch } from "../src/ranged.js";
import { createSeed } from "./seed.js";
const REQUEST_LIFETIME_SECONDS = 300;
const CLOCK_TOLERANCE_MILLIS = 3000;
const MAX_CHECKPOINT_AGE_MILLIS = 10_000;
export function importKey(seed = createSeed()) {
    return Key.importSeed(decodeHex(seed, 32, "seed"));
}
export class Devnet {
    network;
    gateways;
    client;
    walletCount;
    latenciesMillis = [];
    clockLagMillis = 0;
    #checkpoint = { number: 0, readAtMillis: -Infinity };
    constructor(genesis) {
        this.network = new Network(genesis);
        this.gateways = genesis.validators.map((_, index) => new URL(`validators/${index}`, location.href).href);
        this.client = this.createClient();
        this.walletCount = genesis.accounts.count;
    }
    static async loadDevnet() {
        const response = await fetch("genesis.json", { cache: "no-store" });
        const devnet = new Devnet(await response.json());
        devnet.#recordClock(response);
        return devnet;
    }
    async synchronizeClock(signal) {
        this.#recordClock(await fetch("genesis.json", { method: "HEAD", cache: "no-store", signal }));
    }
    #recordClock(response) {
        const lagMillis = Date.parse(response.headers.get("date") ?? "") - Date.now();
        this.clockLagMillis = Math.abs(lagMillis) > CLOCK_TOLERANCE_MILLIS ? lagMillis : 0;
    }
    getTimeMillis() {
        return Date.now() + this.clockLagMillis;
    }
    createClient(gateways = this.gateways) {
        return new Client({ network: this.network, gateways });
    }
    createRequest(payee, amount, reference = createReference()) {
        return { payee, amount, reference, expiresAt: Math.floor(this.getTimeMillis() / 1000) + REQUEST_LIFETIME_SECONDS };
    }
    async refreshCheckpoint(timeoutMillis) {
        const checkpoint = await this.client.getLatestCheckpoint({ timeoutMillis }).catch(() => undefined);
        if (checkpoint)
            this.#checkpoint = { number: checkpoint.number, readAtMillis: Date.now() };
    }
    hasRecentCheckpoint() {
        return Math.abs(Date.now() - this.#checkpoint.readAtMillis) < MAX_CHECKPOINT_AGE_MILLIS;
    }
    createSaleRequest(payee, amount, reference) {
        return { ...this.createRequest(payee, amount, reference), ...(this.hasRecentCheckpoint() && { lastEpoch: computeLastEpoch(this.#checkpoint.number, REQUEST_LIFETIME_SECONDS) }) };
    }
    needsExpiryVoid({ ranged, expiresAt }) {
        return ranged !== undefined && expiresAt > 0 && this.getTimeMillis() >= 1000 * expiresAt;
    }
    signRequest(payer, sequence, request) {
        return payer.signPayment(this.network.id, { ...request, sequence });
    }
}
