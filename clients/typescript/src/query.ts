// Reads from gateways: the choice among their answers, the network that they serve, and receipts.
import { fetchJson, getBody, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import { type Receipt, verifyInclusion } from "./receipt.js";
import type { LinkMeter } from "./slow_link.js";
import type { Updater } from "./updates.js";

export const QUERY_FANOUT = 3;
export const QUERY_HEDGE_DELAY_MILLIS = 300;
const RECENT_FALLBACK_MILLIS = 3 * QUERY_HEDGE_DELAY_MILLIS;
const RECEIPT_POLL_INTERVAL_MILLIS = 500;
const RECEIPT_TIMEOUT_MILLIS = 3000;
const NETWORK_CHECK_LIFETIME_MILLIS = 60_000;

/** Detects a gateway of another network, which is a mistake of configuration. It does not detect a liar. */
export class NetworkCheck {
  /** When each gateway must be asked again. */
  readonly #expiryMillis = new Map<string, number>();
  /** The gateways whose latest check has got no response. */
  readonly #unanswered = new Set<string>();

  constructor(private readonly networkId: string, private readonly link: LinkMeter) {}

  /**
   * Returns a description of the mismatch, or undefined. It throws if the gateway names no network. After a check without
   * a response it first awaits concurrentRequest, so that a silent gateway holds one of a browser's six connections and not two.
   */
  async findMismatch(gateway: string, signal: AbortSignal, concurrentRequest?: Promise<unknown>): Promise<string | undefined> {
    if (performance.now() < (this.#expiryMillis.get(gateway) ?? 0)) return undefined;
    const hasResponded = this.#unanswered.has(gateway) && concurrentRequest !== undefined;
    if (hasResponded) {
      await concurrentRequest;
      this.#unanswered.delete(gateway); // A slow link can lack the time for a second round trip, so the next check does not wait.
    }
    const { status, body } = await this.link.fetchJson(gateway, "/v1/status", signal).catch((error) => {
      if (!hasResponded) this.#unanswered.add(gateway);
      throw error;
    });
    this.#unanswered.delete(gateway);
    const networkId = sanitizeCode(body.network_id);
    if (!networkId) throw new Error(`HTTP ${status} without a network_id`);
    if (networkId !== this.networkId) return `it serves the network ${networkId}, but the genesis is of ${this.networkId}`;
    this.#expiryMillis.set(gateway, performance.now() + NETWORK_CHECK_LIFETIME_MILLIS);
    return undefined;
  }
}

export async function fetchBody(url: string, signal: AbortSignal): Promise<Record<string, unknown>> {
  return getBody(await fetchJson(url, signal));
}

/** An answer with the rank Infinity is conclusive. */
export interface RankedValue<T> {
  value: T;
  rank: number;
  /** The value is proven by a checkpoint that is recent by its time, so the other gateways get only RECENT_FALLBACK_MILLIS. */
  isRecent?: boolean;
}

/**
 * Asks one gateway after another, and returns the first conclusive answer. After another answer, the remaining gateways get
 * fallbackMillis, and the answer with the highest rank is the result. The caller aborts signal to end all requests.
 */
export function queryPreferred<T>(gateways: readonly string[], fallbackMillis: number, signal: AbortSignal, fetchValue: (gateway: string) => Promise<RankedValue<T>>): Promise<T> {
  const [untried, failures] = [[...gateways], [] as Error[]];
  let best: RankedValue<T> | undefined;
  let openCount = 0;
  return new Promise((resolve, reject) => {
    const settleQuery = () => (best ? resolve(best.value) : reject(new AggregateError(failures, `no gateway gave a valid answer: ${failures.map(({ message }) => message).join("; ")}`)));
    const queryNextGateway = async (): Promise<void> => {
      const gateway = untried.shift();
      if (!gateway) return openCount === 0 ? settleQuery() : undefined;
      openCount++;
      try {
        const answer = await fetchValue(gateway);
        if (answer.rank === Infinity) return resolve(answer.value);
        if (!best || answer.rank > best.rank) {
          best = answer;
          void waitMillis(answer.isRecent ? Math.min(fallbackMillis, RECENT_FALLBACK_MILLIS) : fallbackMillis, signal).then(settleQuery);
        }
      } catch (error) {
        failures.push(new Error(`gateway ${gateway}: ${(error as Error).message}`, { cause: error }));
      }
      openCount--;
      if (signal.aborted) untried.length = 0;
      return queryNextGateway();
    };
    const startHedges = async () => {
      do {
        void queryNextGateway();
        await waitMillis(QUERY_HEDGE_DELAY_MILLIS, signal);
      } while (!signal.aborted && untried.length > 0);
    };
    void startHedges();
  });
}

export type ReceiptVerdict = { receipt: Receipt; gateway: string } | { failure: string };

/** Polls the gateways in turn, QUERY_FANOUT at a time, until one returns a valid receipt. The caller aborts signal to end all polls. */
export async function queryReceipt(gateways: readonly string[], networkCheck: NetworkCheck, updater: Updater, paymentId: string, signal: AbortSignal): Promise<ReceiptVerdict> {
  const idle = [...gateways];
  let verdict: ReceiptVerdict = { failure: "no gateway answered in time" };
  const fetchReceipt = async (gateway: string): Promise<Receipt> => {
    const mismatch = await runWithTimeout(RECEIPT_TIMEOUT_MILLIS, signal, (requestSignal) => networkCheck.findMismatch(gateway, requestSignal)); // It also measures the link.
    if (mismatch) throw new Error(mismatch);
    const transferMillis = updater.link.getTransferMillis(updater.network.chain.latest.quorum);
    const download = async () => {
      const body = await runWithTimeout(Math.max(RECEIPT_TIMEOUT_MILLIS, transferMillis), signal, (requestSignal) => updater.fetchCertified(gateway, `/v1/payments/${paymentId}/receipt`, requestSignal));
      updater.network.recordHeader(await verifyInclusion(updater.network, paymentId, body as unknown as Receipt));
      return body as unknown as Receipt;
    };
    return transferMillis > 0 ? updater.link.runInTurn(transferMillis, signal, download) : download();
  };
  const pollGateways = async (): Promise<ReceiptVerdict> => {
    while (!signal.aborted) {
      const gateway = idle.shift()!;
      try {
        return { receipt: await fetchReceipt(gateway), gateway };
      } catch (error) {
        if (!signal.aborted) verdict = { failure: `gateway ${gateway}: ${(error as Error).message}` };
      }
      await waitMillis(RECEIPT_POLL_INTERVAL_MILLIS, signal);
      idle.push(gateway);
    }
    return verdict;
  };
  return Promise.race(Array.from({ length: Math.min(QUERY_FANOUT, idle.length) }, pollGateways));
}
