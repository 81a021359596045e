// A wait keeps a request open at several gateways. One collects attestations ahead of the outcome. The others only report
// a final payment, and are asked for its attestations if the first has not delivered them in time. client/wait.go does the same.
import { decodeAddress, encodeAddress } from "./address.js";
import { chooseAttestorCounts, encodeAttestors, parseAttestations } from "./attestation.js";
import { decodeHex, encodeHex } from "./bytes.js";
import { NoPaymentError } from "./errors.js";
import { fetchJson, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import { type Payment, type Sale, computePaymentId } from "./payment.js";
import { type Receipt, verifyInclusion } from "./receipt.js";
import type { Result, SubmissionContext } from "./submission.js";
import { parseTime, parseUint64 } from "./values.js";

/** A final payment of a sale. Batches do not keep whole signatures, so it has none. */
export interface ReceivedPayment extends Result {
  payment: Payment;
}

export interface WatchOptions {
  /** Default 10,000. */
  timeoutMillis?: number;
  signal?: AbortSignal;
  /** The number of open requests, by default 3. The result needs one honest gateway among them. */
  fanout?: number;
}

/** What the waits of one client learn: the gateway that was the first to prove a payment in the latest one. */
export interface WaitHistory {
  collectingGateway?: string;
  /** Whether the latest wait has ended without a payment. */
  wasEmpty?: boolean;
  /** When each gateway last failed to prove its report. */
  proofFailureMillis?: Map<string, number>;
  /** The end of the queued verifications of each gateway that has sent invalid attestations. */
  proofQueues?: Map<string, Promise<void>>;
}

/** An unverified claim. Its ID is computed from the sale, so a proof of it covers all fields. */
type ReportedPayment = ReceivedPayment & { attestations: string };

const DEFAULT_FANOUT = 3;
const MAX_SALE_PAYMENTS = 16;
const PROOF_DELAY_MILLIS = 120;
/** Each request waits this long, after which an unused gateway replaces a reporting one. */
const SLICE_MILLIS = 3000;
const SLICE_TIMEOUT_MILLIS = SLICE_MILLIS + 2000;
const MIN_POLL_INTERVAL_MILLIS = 250;
/** How long the first result waits for a second gateway, which can know a further payment. The proof of one that is reported by then gets SLICE_TIMEOUT_MILLIS. */
const CONFIRMATION_TIMEOUT_MILLIS = 200;
/** How long it waits for the third gateway. Two honest ones can both lack a payment, after a state sync. */
const JITTER_TIMEOUT_MILLIS = 25;
/** Follows a gateway's failure to prove a report. Meanwhile its reports delay no result that two others confirm. */
const SUSPICION_MILLIS = 10 * 60_000;
/** Limits the rate at which all waits check the invalid attestations of one gateway. */
const FORGED_PROOF_DELAY_MILLIS = 100;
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
  readonly #sale: Sale;
  readonly #received = new Map<string, ReceivedPayment>();
  /** The latest answer of each gateway that was not empty, and its earlier unverified claims. */
  readonly #reports = new Map<string, ReportedPayment[]>();
  readonly #completion = new AbortController();
  /** Aborts at the first report, whose proof then awaits a second gateway. */
  readonly #confirming = new AbortController();
  #idleGateways: string[] = [];
  #requiredGatewayCount = 0;
  /** The number of open requests, and #requiredGatewayCount from JITTER_TIMEOUT_MILLIS after the first result. */
  #awaitedGatewayCount = 0;
  readonly #timers: ReturnType<typeof setTimeout>[] = [];
  #isOverdue = false;
  #failure = "";

  constructor(private readonly context: SubmissionContext, private readonly history: WaitHistory, sale: Sale, private readonly onPayment?: (received: ReceivedPayment) => void) {
    this.#sale = { payee: encodeAddress(decodeAddress(sale.payee)), amount: sale.amount, reference: encodeHex(decodeHex(sale.reference, 16, "reference")) };
    if (typeof sale.amount !== "bigint" || sale.amount < 1n || /^0+$/.test(sale.reference)) throw new RangeError("a wait requires a bigint amount and a reference that are not zero");
  }

  async awaitPayments(timeoutMillis: number, { signal, fanout = DEFAULT_FANOUT }: WatchOptions): Promise<ReceivedPayment[]> {
    if (!Number.isInteger(fanout) || fanout < 1) throw new RangeError(`fanout is ${fanout}, expected a positive integer`);
    const collector = this.history.collectingGateway;
    this.#idleGateways = [...new Set([...(collector ? [collector] : []), ...this.context.ranking.gateways])];
    const gateways = this.#idleGateways.splice(0, fanout - 1);
    // A wait can end before it replaces a silent gateway, so the next one draws its last gateway.
    gateways.push(...this.#idleGateways.splice(this.history.wasEmpty ? Math.floor(Math.random() * this.#idleGateways.length) : 0, 1));
    this.#requiredGatewayCount = Math.min(2, gateways.length);
    this.#awaitedGatewayCount = gateways.length;
    // The only gateway that does not collect can be the faulty one.
    if (gateways.length < DEFAULT_FANOUT) this.#startConfirmation();
    const completeWait = () => this.#completion.abort();
    signal?.addEventListener("abort", completeWait);
    if (signal?.aborted) completeWait();
    // Attestations are requested right after each report, until one gateway has been the first to deliver some.
    const delayStepMillis = this.context.trustGateways ? 0 : collector ? PROOF_DELAY_MILLIS : 1;
    await runWithTimeout(timeoutMillis, this.#completion.signal, (pollSignal) =>
      Promise.race(gateways.map((gateway, rank) => this.#pollGateways(gateway, rank * delayStepMillis, rank === 0, pollSignal))));
    signal?.removeEventListener("abort", completeWait);
    this.#timers.forEach(clearTimeout);
    this.history.wasEmpty = this.#received.size === 0;
    if (this.history.wasEmpty) throw new NoPaymentError(this.#failure);
    return [...this.#received.values()];
  }

  /** Keeps one request open. It changes the gateway after a failure and, unless isFirst, after each slice. */
  async #pollGateways(gateway: string, proofDelayMillis: number, isFirst: boolean, signal: AbortSignal): Promise<void> {
    // The first failure costs no time. Later, gateways that answer at once and uselessly cause no busy loop.
    for (let minIntervalMillis = 0; !signal.aborted; ) {
      const startMillis = performance.now();
      let hasFailed = false;
      try {
        if (await this.#askGateway(gateway, proofDelayMillis, signal)) continue;
      } catch (error) {
        if (!signal.aborted) [hasFailed, this.#failure] = [true, `gateway ${gateway}: ${error instanceof SyntaxError ? "the response is not JSON" : (error as Error).message}`];
      }
      if (!signal.aborted) this.#dropUnprovenReport(gateway);
      this.#checkCompletion();
      if (hasFailed || !isFirst) {
        this.#idleGateways.push(gateway);
        gateway = this.#idleGateways.shift()!;
      }
      await waitMillis(minIntervalMillis - (performance.now() - startMillis), signal);
      minIntervalMillis = MIN_POLL_INTERVAL_MILLIS;
    }
  }

  /**
   * Reports whether the gateway has named payments that were not known before. It throws unless all of them are verified.
   * It asks for attestations at once if proofDelayMillis is 0, and otherwise that long after a report.
   */
  async #askGateway(gateway: string, proofDelayMillis: number, signal: AbortSignal): Promise<boolean> {
    const asksForProof = proofDelayMillis === 0;
    const reported = await runWithTimeout(SLICE_TIMEOUT_MILLIS, signal, (requestSignal) => {
      if (asksForProof && !this.context.trustGateways) void this.#fetchMissingReport(gateway, requestSignal);
      return this.#fetchPayments(gateway, asksForProof, requestSignal);
    });
    if (reported.length === 0) return false;
    this.#recordReport(gateway, reported);
    if (!asksForProof) {
      await waitMillis(proofDelayMillis, signal);
      return this.#areVerified(reported) || this.#askGateway(gateway, 0, signal);
    }
    for (const { attestations, ...claim } of reported) {
      if (this.#received.has(claim.paymentId)) continue;
      await runWithTimeout(SLICE_TIMEOUT_MILLIS, signal, (requestSignal) => this.#verifyPacedClaim(claim, attestations, requestSignal));
      if (!signal.aborted) this.#addPayment(claim);
    }
    return true;
  }

  /** Asks a gateway that still collects attestations for further payments, because the collection can outlast CONFIRMATION_TIMEOUT_MILLIS. */
  async #fetchMissingReport(gateway: string, signal: AbortSignal): Promise<void> {
    const confirming = this.#confirming.signal;
    if (!confirming.aborted) await new Promise((resolve) => confirming.addEventListener("abort", resolve, { signal }));
    const reported = await this.#fetchPayments(gateway, false, signal).catch(() => []); // The request for attestations reports a failure.
    if (reported.length > 0 && !signal.aborted) this.#recordReport(gateway, reported);
  }

  /** Keeps the unverified claims that reported omits, so that a retraction ends in #dropUnprovenReport. */
  #recordReport(gateway: string, reported: ReportedPayment[]): void {
    const isOmitted = ({ paymentId }: ReportedPayment) => !this.#received.has(paymentId) && !reported.some((other) => other.paymentId === paymentId);
    this.#reports.set(gateway, [...reported, ...(this.#reports.get(gateway) ?? []).filter(isOmitted)]);
    this.#startConfirmation();
    this.#checkCompletion();
  }

  #dropUnprovenReport(gateway: string): void {
    if (this.#areVerified(this.#reports.get(gateway) ?? [])) return;
    this.#reports.delete(gateway);
    (this.history.proofFailureMillis ??= new Map()).set(gateway, performance.now());
  }

  #startConfirmation(): void {
    if (!this.onPayment && this.#requiredGatewayCount > 1) this.#confirming.abort();
  }

  #areVerified(reported: ReportedPayment[]): boolean {
    return reported.every(({ paymentId }) => this.#received.has(paymentId));
  }

  #addPayment(received: ReceivedPayment): void {
    if (this.#received.has(received.paymentId)) return;
    if (this.#received.size === 0) this.history.collectingGateway = received.gateway;
    this.#received.set(received.paymentId, received);
    // An exception of the callback must not count as a failure of the gateway.
    queueMicrotask(() => this.onPayment?.(received));
    if (!this.onPayment && this.#received.size === 1) {
      const markOverdue = () => ((this.#isOverdue = true), this.#checkCompletion());
      const abandonProofs = () => (this.#reports.forEach((_, gateway) => this.#dropUnprovenReport(gateway)), this.#completion.abort());
      const endJitterTimeout = () => ((this.#awaitedGatewayCount = this.#requiredGatewayCount), this.#checkCompletion());
      this.#timers.push(setTimeout(endJitterTimeout, JITTER_TIMEOUT_MILLIS), setTimeout(markOverdue, CONFIRMATION_TIMEOUT_MILLIS), setTimeout(abandonProofs, SLICE_TIMEOUT_MILLIS));
    }
    this.#checkCompletion();
  }

  #checkCompletion(): void {
    const confirmingCount = [...this.#reports.values()].filter((reported) => this.#areVerified(reported)).length;
    const hasSecondGateway = confirmingCount >= this.#requiredGatewayCount;
    const isIgnored = (gateway: string) => hasSecondGateway && performance.now() - (this.history.proofFailureMillis?.get(gateway) ?? -Infinity) < SUSPICION_MILLIS;
    const awaitsProof = [...this.#reports].some(([gateway, reported]) => !isIgnored(gateway) && !this.#areVerified(reported));
    const isConfirmed = (confirmingCount >= this.#awaitedGatewayCount || this.#isOverdue) && !awaitsProof;
    if (this.#received.size === MAX_SALE_PAYMENTS || (!this.onPayment && isConfirmed)) this.#completion.abort();
  }

  /** Once a gateway has sent invalid attestations, all waits check its claims one at a time, and pause after a failure. */
  #verifyPacedClaim(claim: ReceivedPayment, attestations: string, signal: AbortSignal): Promise<void> {
    const queues = (this.history.proofQueues ??= new Map<string, Promise<void>>());
    const queue = queues.get(claim.gateway);
    if (!queue) {
      return this.#verifyClaim(claim, attestations, signal).catch((error) => {
        if (attestations && !queues.has(claim.gateway)) queues.set(claim.gateway, Promise.resolve());
        throw error;
      });
    }
    const verification = queue.then(() => (signal.throwIfAborted(), this.#verifyClaim(claim, attestations, signal)));
    queues.set(claim.gateway, verification.catch((error) => (error === signal.reason ? undefined : waitMillis(FORGED_PROOF_DELAY_MILLIS))));
    return Promise.race([verification, new Promise<void>((_, reject) => (signal.throwIfAborted(), signal.addEventListener("abort", () => reject(signal.reason))))]);
  }

  /** The receipt is the fallback when too few attestors answer. */
  async #verifyClaim(claim: ReceivedPayment, attestations: string, signal: AbortSignal): Promise<void> {
    const { network, order, trustGateways } = this.context;
    if (trustGateways || (await network.verifyAttestations(order, claim, parseAttestations(attestations, order.length)))) return;
    const { status, body } = await fetchJson(`${claim.gateway}/v1/payments/${claim.paymentId}/receipt`, signal);
    if (status !== 200) throw new Error("the claim of a final payment failed verification");
    const receipt = body as unknown as Receipt;
    await verifyInclusion(network, claim.paymentId, receipt);
    claim.epoch = receipt.epoch;
  }

  async #fetchPayments(gateway: string, asksForProof: boolean, signal: AbortSignal): Promise<ReportedPayment[]> {
    const { network, networkCheck, order, trustGateways } = this.context;
    const [{ payee, reference, amount }, known] = [this.#sale, [...this.#received.keys()]];
    let url = `${gateway}/v1/sales/${payee}/${reference}?amount=${amount}`;
    if (asksForProof && !trustGateways) url += `&attestors=${encodeAttestors(order.slice(0, chooseAttestorCounts(order.length)[1]))}`;
    if (known.length > 0) url += `&known=${known.join(",")}`;
    const sendRequest = (maxWaitMillis: number) => fetchJson(`${url}&wait_ms=${maxWaitMillis}`, signal);
    // The proof of a reported payment needs its time.
    const response = this.#areVerified(this.#reports.get(gateway) ?? []) ? runWithWaitLimit(gateway, sendRequest) : sendRequest(SLICE_MILLIS);
    // A gateway of another network would hold the request for the whole slice, which can outlast the caller's timeout.
    const checkedNetwork = networkCheck.findMismatch(gateway, signal, response).catch(() => undefined).then((mismatch) => {
      if (mismatch) throw new Error(mismatch);
    });
    const { status, body } = await Promise.race([response, checkedNetwork.then(() => response)]);
    if (status !== 200 || !Array.isArray(body.payments)) throw new Error(`HTTP ${status} ${sanitizeCode(body.code)}`);
    if (body.payments.length === 0) await checkedNetwork;
    return Promise.all(body.payments.slice(0, MAX_SALE_PAYMENTS).map(async (claim): Promise<ReportedPayment> => {
      const { payer, sequence, expires_at, epoch, attestations = "" } = claim ?? {};
      if ([payer, expires_at, attestations].some((text) => typeof text !== "string") || !Number.isSafeInteger(epoch)) throw new Error("the response is malformed");
      const payment = { ...this.#sale, payer: encodeAddress(decodeAddress(payer)), sequence: parseUint64(sequence, "sequence"), expiresAt: parseTime(expires_at) };
      const paymentId = await computePaymentId(network.id, payment);
      // No proof follows that would cover the network.
      if (trustGateways && claim.payment_id !== paymentId) {
        await checkedNetwork;
        throw new Error(`the response lacks the payment_id ${paymentId}`);
      }
      if (known.includes(paymentId)) throw new Error(`the response repeats the known payment ${paymentId}`);
      return { paymentId, status: "final", epoch, gateway, isVerified: !trustGateways, payment, attestations };
    }));
  }
}
