// Unless the link is known to be fast, a call requests one proof at a time. client/slow_link.go has the same rules, and their reasons.
import { type JsonResponse, fetchJson, runWithTimeout, waitMillis } from "./http.js";

const MAX_FAST_MILLIS = 500;
const FAST_LINK_LIFETIME_MILLIS = 120_000;
const PROOF_START_TIMEOUT_MILLIS = 3 * MAX_FAST_MILLIS;
const MIN_LARGE_BODY_BYTES = 4000;
/** The time of a signature in base64 at 64 kbit/s, and a quarter more for headers and the round trip. */
const SLOW_VOTE_MILLIS = (((64 * 4) / 3) * 8 * 1.25) / 64;
export const MAX_SMALL_VALIDATOR_COUNT = 64;

/** Classifies the client's own link. One gateway cannot make a fast link appear slow. */
export class LinkMeter {
  /** The end of the latest request that took at most MAX_FAST_MILLIS. */
  #fastResponseMillis = -Infinity;
  /** The gateways of the bodies that took longer, since a large one was fast. */
  readonly #slowBodyGateways = new Set<string>();

  #lastDownload: Promise<unknown> = Promise.resolve();

  constructor(private readonly hasLargeProofs: () => boolean) {}

  /** Returns the time that a checkpoint's certificate can take, which has 103 kB with 2,000 validators, or 0 if downloads can be concurrent. */
  getTransferMillis(quorum = 0): number {
    return this.allowsConcurrentProofs() ? 0 : quorum * SLOW_VOTE_MILLIS;
  }

  /** Runs download after the earlier ones, or after maxWaitMillis, because their gateways can stall. */
  runInTurn<T>(maxWaitMillis: number, signal: AbortSignal, download: () => Promise<T>): Promise<T> {
    const previous = this.#lastDownload;
    const result = runWithTimeout(maxWaitMillis, signal, (timerSignal) => Promise.race([previous, waitMillis(maxWaitMillis, timerSignal)])).then(() => (signal.throwIfAborted(), download()));
    // The timer lets a call that has its result abort the downloads that wait.
    this.#lastDownload = result.catch(() => {}).then(() => waitMillis(1));
    return result;
  }

  /** It needs only one gateway, because a client that fetches one proof at a time gets all of them from its best one. */
  hasSlowBody(): boolean {
    return this.#slowBodyGateways.size > 0;
  }

  isFast(): boolean {
    return this.#slowBodyGateways.size < 2 && performance.now() - this.#fastResponseMillis < FAST_LINK_LIFETIME_MILLIS;
  }

  allowsConcurrentProofs(): boolean {
    return !this.hasLargeProofs() || this.isFast();
  }

  /** Measures a call of fetchJson. It calls onSlowStart if a response with status 200 begins on a link that is not fast. */
  async fetchJson(gateway: string, path: string, signal: AbortSignal, body?: string, onSlowStart?: () => void): Promise<JsonResponse> {
    const sendMillis = performance.now();
    let headerMillis = Infinity;
    const response = await fetchJson(gateway + path, signal, body, (status) => {
      headerMillis = performance.now();
      if (status === 200 && !this.isFast()) onSlowStart?.();
    }).finally(() => {
      if (performance.now() - headerMillis > MAX_FAST_MILLIS) this.#slowBodyGateways.add(gateway);
    });
    const nowMillis = performance.now();
    if (response.isFromGateway && nowMillis - sendMillis <= MAX_FAST_MILLIS) this.#fastResponseMillis = nowMillis;
    if (response.isFromGateway && nowMillis - headerMillis <= MAX_FAST_MILLIS && response.bodyLength >= MIN_LARGE_BODY_BYTES) this.#slowBodyGateways.clear();
    return response;
  }
}

/** Lets one request of a call ask for attestations at a time. */
export class ProofLease {
  #holder: { released: Promise<void>; isReceiving: boolean } | undefined;

  constructor(private readonly link: LinkMeter) {}

  /**
   * Holds the lease during action, which gets a function to call at the start of its response. Unless the link allows
   * concurrent proofs, it first waits for the holder. It preempts one whose response has not begun within PROOF_START_TIMEOUT_MILLIS.
   */
  async runWithLease<T>(signal: AbortSignal, action: (recordProofStart: () => void) => Promise<T>): Promise<T> {
    if (this.link.allowsConcurrentProofs()) return action(() => {});
    for (let holder; this.#holder && holder !== this.#holder && !signal.aborted; ) {
      holder = this.#holder;
      const { released } = holder;
      do await runWithTimeout(PROOF_START_TIMEOUT_MILLIS, signal, (timerSignal) => Promise.race([released, waitMillis(PROOF_START_TIMEOUT_MILLIS, timerSignal)]));
      while (holder.isReceiving && !signal.aborted);
    }
    signal.throwIfAborted();
    let releaseLease = () => {};
    const next = (this.#holder = { released: new Promise<void>((resolve) => (releaseLease = resolve)), isReceiving: false as boolean });
    // The timer lets the caller record the result first.
    return action(() => (next.isReceiving = true)).finally(() => setTimeout(() => ((next.isReceiving = false), releaseLease())));
  }
}
