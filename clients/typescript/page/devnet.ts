import { decodeHex } from "../src/bytes.js";
import { Client, type Genesis, Key, Network, type PaymentRequest, type SignedPayment, createReference } from "../src/index.js";
import { computeLastEpoch } from "../src/ranged.js";
import { createSeed } from "./seed.js";

const REQUEST_LIFETIME_SECONDS = 300;
/** The Date header has whole seconds, and arrives with a delay. */
const CLOCK_TOLERANCE_MILLIS = 3000;
/** An older checkpoint would shorten the life of a request. */
const MAX_CHECKPOINT_AGE_MILLIS = 10_000;

type DevnetGenesis = Genesis & { accounts: { count: number } };

/** Returns the key of a seed in hex, or a new key. */
export function importKey(seed = createSeed()): Promise<Key> {
  return Key.importSeed(decodeHex(seed, 32, "seed"));
}

/** The network behind the page. */
export class Devnet {
  readonly network: Network;
  readonly gateways: string[];
  readonly client: Client;
  readonly walletCount: number;
  /** The verified latencies since the chart last took them. */
  readonly latenciesMillis: number[] = [];
  /** How far this device's clock is behind the devnet's, or 0 if they agree. */
  clockLagMillis = 0;
  #checkpoint = { number: 0, readAtMillis: -Infinity };

  private constructor(genesis: DevnetGenesis) {
    this.network = new Network(genesis);
    this.gateways = genesis.validators.map((_, index) => new URL(`validators/${index}`, location.href).href);
    this.client = this.createClient();
    this.walletCount = genesis.accounts.count;
  }

  static async loadDevnet(): Promise<Devnet> {
    const response = await fetch("genesis.json", { cache: "no-store" });
    const devnet = new Devnet(await response.json());
    devnet.#recordClock(response);
    return devnet;
  }

  /** Measures clockLagMillis again, because the user can set the clock. */
  async synchronizeClock(signal: AbortSignal): Promise<void> {
    this.#recordClock(await fetch("genesis.json", { method: "HEAD", cache: "no-store", signal }));
  }

  #recordClock(response: Response): void {
    const lagMillis = Date.parse(response.headers.get("date") ?? "") - Date.now();
    this.clockLagMillis = Math.abs(lagMillis) > CLOCK_TOLERANCE_MILLIS ? lagMillis : 0;
  }

  /** Returns the time of the devnet in Unix milliseconds. */
  getTimeMillis(): number {
    return Date.now() + this.clockLagMillis;
  }

  createClient(gateways = this.gateways): Client {
    return new Client({ network: this.network, gateways });
  }

  createRequest(payee: string, amount: bigint, reference = createReference()): PaymentRequest {
    return { payee, amount, reference, expiresAt: Math.floor(this.getTimeMillis() / 1000) + REQUEST_LIFETIME_SECONDS };
  }

  /** Reads the checkpoint for createSaleRequest. After a failure, the previous one stays. */
  async refreshCheckpoint(timeoutMillis: number): Promise<void> {
    const checkpoint = await this.client.getLatestCheckpoint({ timeoutMillis }).catch(() => undefined);
    if (checkpoint) this.#checkpoint = { number: checkpoint.number, readAtMillis: Date.now() };
  }

  hasRecentCheckpoint(): boolean {
    return Math.abs(Date.now() - this.#checkpoint.readAtMillis) < MAX_CHECKPOINT_AGE_MILLIS;
  }

  /** Returns a request that the ledger settles once for each payer, unless the page has no connection. */
  createSaleRequest(payee: string, amount: bigint, reference: string): PaymentRequest {
    return { ...this.createRequest(payee, amount, reference), ...(this.hasRecentCheckpoint() && { lastEpoch: computeLastEpoch(this.#checkpoint.number, REQUEST_LIFETIME_SECONDS) }) };
  }

  /** Reports whether payment is ranged and has expired. Without a void, its refusal would wait minutes for its last epoch. */
  needsExpiryVoid({ ranged, expiresAt }: SignedPayment): boolean {
    return ranged !== undefined && expiresAt > 0 && this.getTimeMillis() >= 1000 * expiresAt;
  }

  signRequest(payer: Key, sequence: bigint, request: PaymentRequest): Promise<SignedPayment> {
    return payer.signPayment(this.network.id, { ...request, sequence });
  }
}
