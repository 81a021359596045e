// A wait keeps a request open at several gateways. One collects attestations ahead of the outcome. The others only report
// a final payment, and are asked for its attestations if the first has not delivered them in time. client/wait.go does the same.
import { NoPaymentError } from "./errors.js";
import { PollSchedule, RejectionError } from "./polls.js";
import { runWithTimeout, waitMillis } from "./http.js";
import type { Sale } from "./payment.js";
import { type SaleStart, checkStart, decideSale, getFirstEpoch } from "./sale_start.js";
import { ProofLease } from "./slow_link.js";
import { DEFAULT_TIMEOUT_MILLIS, type SubmissionContext } from "./submission.js";
import type { Collector } from "./wait_collector.js";
import { ClaimVerifier, MAX_SALE_PAYMENTS, type ReceivedPayment, type ReportedPayment, SLICE_MILLIS, type SaleQuery, SaleReader } from "./wait_request.js";

/** Verified payments of a sale. Nothing proves that there is no further one. */
export type PartialPaymentList = ReceivedPayment[] & { readonly isComplete: false };

export interface WatchOptions {
  /** Default 10,000. */
  timeoutMillis?: number;
  signal?: AbortSignal;
  /** The number of open requests, by default 3, and 5 until a gateway has proven a payment. The result needs one honest gateway among them. */
  fanout?: number;
  /** From beginSale. Payments that precede it do not pay the sale. */
  start?: SaleStart;
  /** Gets verified final payments with the payee and the reference of the sale that do not pay it: they have another amount, or precede start. */
  onUnmatched?(received: ReceivedPayment): void;
}

/** What the waits of one client learn. */
export interface WaitHistory {
  collector: Collector;
  /** Whether the latest wait has ended without a payment. */
  wasEmpty?: boolean;
  /** Each gateway's latest HTTP 429 to a wait. */
  rejections?: Map<string, { receivedMillis: number; retryAfterMillis: number }>;
  proofQueues: Map<string, Promise<void>>;
}

const DEFAULT_FANOUT = 3;
/** Applies until a gateway has proven a payment. internal/failover/wait.go has the reason. */
const FIRST_FANOUT = 5;
/** A request lists these and up to MAX_SALE_PAYMENTS received payments as known. */
const MAX_UNMATCHED_COUNT = 3 * MAX_SALE_PAYMENTS;
const SLICE_TIMEOUT_MILLIS = SLICE_MILLIS + 2000;
const MIN_POLL_INTERVAL_MILLIS = 250;
/** Without TLS, a browser has six connections to an origin. Waits hold this many, and poll beyond that, so that payments get the others. */
const MAX_HELD_CONNECTION_COUNT = 3;

/** The held requests of all clients, by origin. */
const heldCounts = new Map<string, number>();

/** Gives sendRequest the time for which gateway may hold the request. */
async function runWithWaitLimit<T>(gateway: string, sendRequest: (maxWaitMillis: number) => Promise<T>): Promise<T> {
  const { origin, protocol } = new URL(gateway);
  const [isBrowser, heldCount] = ["isSecureContext" in globalThis, heldCounts.get(origin) ?? 0];
  if (isBrowser && protocol === "http:" && heldCount >= MAX_HELD_CONNECTION_COUNT) return sendRequest(0);
  heldCounts.set(origin, heldCount + 1);
  return sendRequest(SLICE_MILLIS).finally(() => heldCounts.set(origin, heldCounts.get(origin)! - 1));
}

/** One wait for the payments of a sale. With onPayment it runs until it is aborted, and otherwise until the first result. */
export class SaleWait {
  readonly #reader: SaleReader;
  readonly #verifier: ClaimVerifier;
  readonly #proofs: ProofLease;
  readonly #received: ReceivedPayment[] = [];
  readonly #unmatched: ReceivedPayment[] = [];
  readonly #knownIds = new Set<string>();
  readonly #completion = new AbortController();
  #idleGateways: string[] = [];
  #failure = "";
  readonly #polls = new PollSchedule();
  #initialCollector: string | undefined;
  #firstReportMillis = Infinity;

  constructor(
    private readonly context: SubmissionContext,
    private readonly history: WaitHistory,
    sale: Sale,
    private readonly options: WatchOptions,
    private readonly onPayment?: (received: ReceivedPayment) => void,
  ) {
    checkStart(options.start, sale);
    this.#reader = new SaleReader(context, sale);
    this.#proofs = new ProofLease(context.link);
    this.#verifier = new ClaimVerifier(context, history.proofQueues, sale, options.start);
  }

  async awaitPayments(): Promise<PartialPaymentList> {
    const { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal, fanout = this.history.collector.gateway ? DEFAULT_FANOUT : FIRST_FANOUT } = this.options;
    if (!Number.isInteger(fanout) || fanout < 1) throw new RangeError(`fanout is ${fanout}, expected a positive integer`);
    const collector = (this.#initialCollector = this.history.collector.gateway);
    this.#idleGateways = [...new Set([...(collector ? [collector] : []), ...this.context.ranking.gateways])];
    const gateways = this.#idleGateways.splice(0, fanout - 1);
    // A wait can end before it replaces a silent gateway, so the next one draws its last gateway.
    gateways.push(...this.#idleGateways.splice(this.history.wasEmpty ? Math.floor(Math.random() * this.#idleGateways.length) : 0, 1));
    const completeWait = () => this.#completion.abort();
    signal?.addEventListener("abort", completeWait);
    if (signal?.aborted) completeWait();
    // Attestations are requested right after each report, until one gateway has been the first to deliver some.
    const stepMillis = this.context.trustGateways ? 0 : this.history.collector.chooseProofDelayMillis();
    const getDelayMillis = (rank: number) => rank * (collector || rank >= DEFAULT_FANOUT ? stepMillis : Math.min(stepMillis, 1));
    await runWithTimeout(timeoutMillis, this.#completion.signal, (pollSignal) =>
      Promise.race(gateways.map((gateway, rank) => this.#pollGateways(gateway, getDelayMillis(rank), rank === 0, pollSignal))));
    signal?.removeEventListener("abort", completeWait);
    this.history.wasEmpty = this.#received.length === 0;
    if (this.history.wasEmpty) throw new NoPaymentError(this.#failure, this.#unmatched);
    return Object.assign([...this.#received], { isComplete: false } as const);
  }

  /**
   * Keeps one request open. It changes the gateway after a failure and, unless isFirst, after each slice.
   * The first also stays after status 429. Only running gateways send that, so all requests would otherwise end at silent ones.
   */
  async #pollGateways(gateway: string, proofDelayMillis: number, isFirst: boolean, signal: AbortSignal): Promise<void> {
    const latest = this.history.rejections?.get(gateway);
    if (latest && performance.now() - latest.receivedMillis < latest.retryAfterMillis) {
      [gateway, proofDelayMillis] = [isFirst ? gateway : this.#replaceGateway(gateway), 0];
      await waitMillis(this.#polls.reserveTurn(performance.now(), true, latest.retryAfterMillis), signal);
    }
    // The first failure costs no time. Later, gateways that answer at once and uselessly cause no busy loop.
    for (let minIntervalMillis = 0; !signal.aborted; ) {
      const startMillis = performance.now();
      let hasFailed = false;
      let rejection: RejectionError | undefined;
      try {
        if (await this.#askGateway(gateway, proofDelayMillis, signal)) continue;
      } catch (error) {
        if (!signal.aborted) [hasFailed, this.#failure] = [true, `gateway ${gateway}: ${error instanceof SyntaxError ? "the response is not JSON" : (error as Error).message}`];
        if (error instanceof RejectionError) rejection = error;
      }
      if (rejection?.isOverloaded) {
        (this.history.rejections ??= new Map()).set(gateway, { receivedMillis: performance.now(), retryAfterMillis: Math.min(rejection.retryAfterMillis, SLICE_MILLIS) });
        proofDelayMillis = 0; // A report would only add a request.
      }
      if ((hasFailed && !rejection?.isOverloaded) || !isFirst) gateway = this.#replaceGateway(gateway);
      if (rejection) await waitMillis(this.#polls.reserveTurn(performance.now(), rejection.isOverloaded, rejection.retryAfterMillis), signal);
      await waitMillis(minIntervalMillis - (performance.now() - startMillis), signal);
      minIntervalMillis = MIN_POLL_INTERVAL_MILLIS;
    }
  }

  /** Returns the gateway that has been idle for longest. */
  #replaceGateway(previous: string): string {
    this.#idleGateways.push(previous);
    return this.#idleGateways.shift()!;
  }

  /**
   * Reports whether the gateway has named payments that were not known before. It throws unless all of them are verified.
   * It asks for attestations at once if proofDelayMillis is 0, and otherwise that long after a report.
   */
  async #askGateway(gateway: string, proofDelayMillis: number, signal: AbortSignal, hasReported = false): Promise<boolean> {
    if (proofDelayMillis === 0) {
      const knownCount = this.#knownIds.size;
      return this.#proofs.runWithLease(signal, async (recordProofStart) =>
        this.#knownIds.size > knownCount || this.#verifyPayments(await this.#fetchPayments(gateway, signal, hasReported, recordProofStart), signal));
    }
    const reported = await this.#fetchPayments(gateway, signal, hasReported);
    if (reported.length === 0) return false;
    this.#firstReportMillis = Math.min(this.#firstReportMillis, performance.now());
    await waitMillis(proofDelayMillis, signal);
    return reported.every(({ paymentId }) => this.#knownIds.has(paymentId)) || this.#askGateway(gateway, 0, signal, true);
  }

  /** It asks for attestations if recordProofStart is given. */
  #fetchPayments(gateway: string, signal: AbortSignal, hasReported: boolean, recordProofStart?: () => void): Promise<ReportedPayment[]> {
    return runWithTimeout(SLICE_TIMEOUT_MILLIS, signal, (requestSignal, restartTimeout) => {
      const onSlowStart = recordProofStart && (() => (recordProofStart(), restartTimeout()));
      const sendRequest = (maxWaitMillis: number) =>
        this.#reader.fetchPayments(gateway, { asksForProof: Boolean(recordProofStart), maxWaitMillis, ...this.#selectPayments() }, requestSignal, onSlowStart);
      return hasReported ? sendRequest(SLICE_MILLIS) : runWithWaitLimit(gateway, sendRequest); // The proof of a reported payment needs its time.
    });
  }

  async #verifyPayments(reported: ReportedPayment[], signal: AbortSignal): Promise<boolean> {
    // Old payments have no attestations, so each needs its receipt.
    const needsReceipts = reported.every(({ attestations }) => !attestations.text);
    try {
      for (const { attestations, ...claim } of reported) {
        if (this.#knownIds.has(claim.paymentId)) continue;
        // Once the wait has its result, a further claim gets neither a request for its receipt nor one for its time.
        const claimSignal = this.#hasResult() && !needsReceipts ? AbortSignal.abort() : signal;
        await runWithTimeout(SLICE_TIMEOUT_MILLIS, claimSignal, (requestSignal) => this.#verifier.verifyPacedClaim(claim, attestations, requestSignal));
        const { result, failure } = await decideSale(this.context, this.#reader.sale, this.options.start, claim.payment, claim, claimSignal);
        if (!signal.aborted) this.#addPayment(result, !failure);
      }
    } finally {
      if (this.#hasResult()) this.#completion.abort();
    }
    return reported.length > 0;
  }

  /** A reused request can have any number of earlier payments, so the wait asks only for the newest one. */
  #selectPayments(): Partial<SaleQuery> {
    const { start } = this.options;
    // Further unmatched payments could hide a payment of the sale.
    const selection = { knownIds: [...this.#knownIds], ...(this.#unmatched.length < MAX_SALE_PAYMENTS ? { hasOtherAmounts: true } : this.#reader.selectAmounts()) };
    if (!start) return selection;
    return this.#unmatched.some(({ isRepeat }) => isRepeat) ? { ...selection, minEpoch: getFirstEpoch(start) } : { ...selection, limit: 1 };
  }

  #hasResult(): boolean {
    return this.#received.length >= (this.onPayment ? MAX_SALE_PAYMENTS : 1);
  }

  #addPayment(received: ReceivedPayment, paysSale: boolean): void {
    if (this.#knownIds.has(received.paymentId)) return;
    const [list, limit, callback] = paysSale ? [this.#received, MAX_SALE_PAYMENTS, this.onPayment] : [this.#unmatched, MAX_UNMATCHED_COUNT, this.options.onUnmatched];
    if (list.length === limit) throw new Error(`the sale has over ${limit} such payments`);
    if (this.#knownIds.size === 0) this.history.collector.recordProof(this.#initialCollector, received.gateway, Math.max(performance.now() - this.#firstReportMillis, 0));
    this.#knownIds.add(received.paymentId);
    list.push(received);
    // An exception of the callback must not count as a failure of the gateway.
    queueMicrotask(() => callback?.(received));
  }
}
