import { type Answer, Attempt, type Verdict } from "./attempt.js";
import type { Attestors, OutcomeResponse } from "./attestors.js";
import type { CertifiedRoots } from "./checkpoint.js";
import type { Claim } from "./configuration.js";
import { DeclinedError, OutcomeUnknownError, RefusedError, TrustExpiredError } from "./errors.js";
import { ConnectionError, type JsonResponse, NotAGatewayError, checkTimeout, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import type { Network } from "./network.js";
import { type Sale, type SignedPayment, computeRivalId, formatPayment, hasValidSignature } from "./payment.js";
import { type NetworkCheck, QUERY_HEDGE_DELAY_MILLIS } from "./query.js";
import type { Ranking } from "./ranking.js";
import { type Receipt, verifyInclusion } from "./receipt.js";
import { type SaleStart, checkStart, decideSale, readClaimedRepeat } from "./sale_start.js";
import { type LinkMeter, ProofLease } from "./slow_link.js";
import type { Updater } from "./updates.js";
import { ZERO_SIGNATURE, formatUnpayableVoid } from "./void.js";

/** A gateway's unproven report about a pending payment. The payment can still become final. */
export type Notice = { paymentId: string } & ({ kind: "declined"; code: string } | { kind: "contested" });

export interface SubmitOptions {
  /** Default 10,000. */
  timeoutMillis?: number;
  signal?: AbortSignal;
  /** From beginSale. A payment that precedes it is a RepeatError. */
  start?: SaleStart;
  /** Called at most once for each kind. "contested" means that its coin has another payment or a void, which anyone can submit. */
  onNotice?(notice: Notice): void;
  /** @deprecated It has no effect, because no result depends on earlier submissions. */
  wasSent?: boolean;
}

/** A paid request. */
export interface Result {
  paymentId: string;
  /** "duplicate" means that another payment of this payer has paid the request, and that this one moves no money. */
  status: "final" | "duplicate";
  epoch: number;
  /** The gateway that delivered the outcome. */
  gateway: string;
  /** False only with trustGateways. */
  isVerified: boolean;
  /** The request was paid before this call, or before its start if it has one. Without isRepeatVerified, that is the gateway's claim, which a start overrides. */
  isRepeat: boolean;
  isRepeatVerified: boolean;
  /** The time of the first payment of a repeat, if it is known. Only a start verifies it, to a few seconds. */
  paidAtMillis?: number;
  /** The gateway's claim of the payment that has the receipt of a duplicate. */
  firstPaymentId?: string;
}

/** What a submission takes from its client. */
export interface SubmissionContext {
  network: Network;
  link: LinkMeter;
  networkCheck: NetworkCheck;
  ranking: Ranking;
  roots: CertifiedRoots;
  trustGateways: boolean;
  updater: Updater;
  attestors: Attestors;
}

/** An answer without an outcome. */
export type GatewayClaim = "unreachable" | "forgotten" | "pending" | "denied";

/** What a wallet adds to a submission. */
export interface SubmissionHooks {
  /** Makes it an observation, which sends no signature, and so can neither charge nor cancel the payment. */
  observedSubject?: "payment" | "void";
  /** The caller accepts the answer "pending", so only the attestations of a reported outcome get the whole wait. */
  isWaitShort?: boolean;
  /** It follows the decline "expired". */
  expiryVoidBody?: string;
  /** Gets the first claim of a sequence gap. */
  onGap?(): void;
  /** Gets the first decline. */
  onDecline?(): void;
  /** Gets each answer without an outcome. claim is absent if that is an error. */
  onClaim?(gateway: string, claim?: GatewayClaim): void;
}

type Outcome = Claim & { reason: string; gateway: string } & Pick<Result, "isRepeat" | "paidAtMillis" | "firstPaymentId">;

export const DEFAULT_TIMEOUT_MILLIS = 10_000;
/** After these declines a void turns the decline into a refusal. */
export const KEY_RECORD_DENIED_CODE = "key_record_denied";
const UNPAYABLE_CODES = ["insufficient_funds", "deposit_too_small", "amount_too_large"];
const GAP_CODE = "earlier_payment_pending";
const GAP_REMARK = "; it waits for an earlier payment of the payer, which its shop can submit and the payer can cancel";
const MIN_LOOKUP_INTERVAL_MILLIS = 100;
const MAX_LOOKUP_INTERVAL_MILLIS = 2000;
const LOOKUP_TIMEOUT_MILLIS = 1000;
/** The Date header has whole seconds, and arrives with a delay. */
const CLOCK_TOLERANCE_SECONDS = 3;

export function classifyStatus({ status, body, retryAfterMillis }: Pick<JsonResponse, "status" | "body" | "retryAfterMillis">): Answer<never> {
  const code = sanitizeCode(body.code);
  return { kind: code && (status === 429 || status === 503) ? "unavailable" : "failed", detail: `HTTP ${status} ${code}`, retryAfterMillis, isOverloaded: Boolean(code) && status === 429 };
}

export function classifyException(error: unknown): Answer<never> {
  return { kind: "failed", detail: error instanceof NotAGatewayError || error instanceof ConnectionError || error instanceof TrustExpiredError ? error.message : `the request failed with ${(error as Error).name}` };
}

/** Drives one payment to a verified outcome. */
export class Submission {
  readonly #decliners = new Set<string>();
  /** The gateways that get a void instead of the payment, with its body. */
  readonly #voidRecipients = new Map<string, string>();
  readonly #startMillis = Date.now();
  readonly #proofs: ProofLease;
  #declineCode = "";
  #isUnpayable = false;
  #clockRemark = "";
  /** Keeps a declined payment open. */
  omitsVoid = false;
  /** The SDK itself has found the signature invalid. */
  hasInvalidSignature = false;
  #isContested = false;
  #isBehindGap = false;
  #isDeclineReported = false;
  #hasEnded = false;
  #isOutcomeReported = false;
  #lastGateway = "";
  #postCount = 0;
  #signatureCheck: Promise<boolean> | undefined;

  constructor(
    private readonly context: SubmissionContext,
    private readonly signed: SignedPayment,
    private readonly paymentId: string,
    private readonly sale: Sale,
    private readonly options: SubmitOptions,
    private readonly cancellationBody?: string,
    private readonly hooks: SubmissionHooks = {},
  ) {
    this.#proofs = new ProofLease(context.link);
  }

  /** Throws a RefusedError, a RepeatError or an OutcomeUnknownError unless the sale is paid. */
  async awaitResult(timeoutMillis?: number): Promise<Result> {
    return this.buildResult(await this.awaitVerdict(timeoutMillis));
  }

  /** A gateway has claimed that the payment is unpayable now. Any other decline, such as an expiry, is no reason to suspend it. */
  get isDeclined(): boolean {
    return this.#isUnpayable;
  }

  async awaitVerdict(timeoutMillis = this.options.timeoutMillis ?? DEFAULT_TIMEOUT_MILLIS): Promise<Verdict<Outcome | "invalid_signature">> {
    const { paymentId, context: { ranking }, options: { signal, onNotice } } = this;
    checkTimeout(timeoutMillis);
    checkStart(this.options.start, this.cancellationBody ? undefined : this.sale);
    const watch = onNotice && !this.cancellationBody ? new AbortController() : undefined;
    if (watch) void this.#pollNotices(watch.signal);
    const verdict = await new Attempt({ ranking, payer: this.signed.payer, paymentId, timeoutMillis, signal, sendRequest: this.#sendRequest.bind(this) }).awaitVerdict();
    watch?.abort();
    return verdict;
  }

  /** Ends the submission as awaitResult does. */
  async buildResult(verdict: Verdict<Outcome | "invalid_signature">): Promise<Result> {
    const { paymentId, context: { ranking, trustGateways }, options: { signal } } = this;
    this.#hasEnded = true;
    const code = this.#declineCode;
    if (verdict.kind === "unknown") {
      const remarks = `${code && `; a gateway declined it with ${code}`}${this.#isBehindGap ? GAP_REMARK : ""}${this.#clockRemark}`;
      throw new OutcomeUnknownError(paymentId, verdict.detail + remarks, code || (this.#isBehindGap ? GAP_CODE : ""));
    }
    if (verdict.value === "invalid_signature") throw new OutcomeUnknownError(paymentId, "its signature is invalid, but a copy with a valid one can be final", verdict.value);
    const { status, reason, ...fields } = verdict.value;
    // The paid one can be of another voucher.
    if (status === "duplicate" && this.signed.ranged?.kind === "capture") throw new DeclinedError(paymentId, "capture_collision");
    if (status !== "refused") {
      for (const decliner of this.#decliners) ranking.demoteGateway(decliner);
      const [isDuplicate, isVerified] = [status === "duplicate", !trustGateways];
      const claimed = { ...fields, status, isVerified, isRepeat: isDuplicate || fields.isRepeat, isRepeatVerified: isDuplicate && isVerified };
      const { result, failure } = await decideSale(this.context, this.sale, this.options.start, this.signed, claimed, signal);
      if (failure) throw failure;
      return result;
    }
    const clockRemark = reason === "expired" ? this.#clockRemark : "";
    throw code ? new DeclinedError(paymentId, code, reason, code + clockRemark) : new RefusedError(paymentId, reason, reason + clockRemark);
  }

  #sendNotice(notice: Notice): void {
    // An exception of the callback must not count as a failure of the gateway.
    if (!this.#hasEnded) queueMicrotask(() => this.options.onNotice?.(notice));
  }

  /** A void of this submission is a rival too, but not one that the payer has signed. */
  #isWatching(): boolean {
    return !this.#isContested && !this.cancellationBody && this.#voidRecipients.size === 0;
  }

  #reportDecline(code: string): void {
    if (!this.#isDeclineReported) this.#sendNotice({ paymentId: this.paymentId, kind: "declined", code });
    this.#isDeclineReported = true;
  }

  #recordNotices(body: JsonResponse["body"]): void {
    if (body.behind_gap === true) {
      if (!this.#isBehindGap && !this.#hasEnded) this.hooks.onGap?.();
      this.#isBehindGap = true;
      this.#reportDecline(GAP_CODE);
    }
    if (body.contested !== true || !this.#isWatching()) return;
    this.#isContested = true;
    this.#sendNotice({ paymentId: this.paymentId, kind: "contested" });
  }

  /** A gateway holds a submission until its outcome, but a lookup shows a rival or a sequence gap at once. */
  async #pollNotices(signal: AbortSignal): Promise<void> {
    for (let interval = MIN_LOOKUP_INTERVAL_MILLIS; ; interval = Math.min(1.25 * interval, MAX_LOOKUP_INTERVAL_MILLIS)) {
      await waitMillis(interval, signal);
      if (signal.aborted || !this.#isWatching() || this.#isBehindGap) return;
      if (!this.context.ranking.takeLookup()) continue;
      // One lookup at a time: stalled ones would take the connections that a browser needs for hedges.
      // A timeout closes the connection and so causes another handshake. It therefore applies only once another gateway has the payment.
      const gateway = this.#lastGateway;
      const response = await runWithTimeout(LOOKUP_TIMEOUT_MILLIS, signal, (lookupSignal, restartTimeout) => {
        const timer = setInterval(() => gateway === this.#lastGateway && restartTimeout(), MIN_LOOKUP_INTERVAL_MILLIS);
        return this.context.link.fetchJson(gateway, `/v1/payments/${this.paymentId}`, lookupSignal).finally(() => clearInterval(timer));
      }).catch(() => undefined);
      if (response) this.#recordNotices(response.body);
    }
  }

  async #sendRequest(gateway: string, maxWaitMillis: number, signal: AbortSignal, restartTimeout: () => void, isLowPriority = false): Promise<Answer<Outcome | "invalid_signature">> {
    const voidBody = this.cancellationBody ?? this.#voidRecipients.get(gateway);
    this.#lastGateway = gateway;
    try {
      const limitMillis = this.hooks.isWaitShort && !this.#isOutcomeReported ? Math.min(maxWaitMillis, QUERY_HEDGE_DELAY_MILLIS) : maxWaitMillis;
      const response = await this.#postBody(gateway, voidBody, limitMillis, signal, restartTimeout, isLowPriority);
      if ("kind" in response) return response;
      this.hooks.onClaim?.(gateway, response.body.code === KEY_RECORD_DENIED_CODE ? "denied" : response.isFromGateway || response.status === 429 ? undefined : "unreachable");
      if (this.hooks.observedSubject) return classifyStatus(response);
      const { status, body } = response;
      const code = sanitizeCode(body.code);
      if (code === "invalid_signature") return await this.#explainInvalidSignature(gateway, signal);
      if (!code || (status !== 422 && status !== 400)) return classifyStatus(response);
      this.#recordDecline(response, gateway, code);
      if (this.signed.ranged?.kind) { // A payment of a reserve has no void, so its refusal follows its last epoch.
        const observed = await this.#postBody(gateway, undefined, maxWaitMillis, signal, restartTimeout, false, "payment");
        return "kind" in observed ? observed : classifyStatus(observed);
      }
      // If the payment is funded after all, an honest gateway treats an unpayable void as its submission.
      const nextBody = UNPAYABLE_CODES.includes(code) && !this.omitsVoid ? formatUnpayableVoid(this.signed) : code === "expired" ? this.hooks.expiryVoidBody : undefined;
      if (voidBody || !nextBody) return { kind: "failed", detail: `HTTP ${status} ${code}` };
      this.#voidRecipients.set(gateway, nextBody);
      return await this.#sendRequest(gateway, maxWaitMillis, signal, restartTimeout);
    } catch (error) {
      if (!signal.aborted) this.hooks.onClaim?.(gateway, "unreachable");
      return classifyException(error);
    }
  }

  /**
   * Returns the answer for a claim, or a response with an error status. If the link can be slow, a hedge first omits the wait and the attestors,
   * which measures the round trip. If the link is slow, it then waits for the outcome, and asks for attestations only if no other request delivers them.
   */
  async #postBody(
    gateway: string, voidBody: string | undefined, maxWaitMillis: number, signal: AbortSignal, restartTimeout: () => void, isLowPriority: boolean, subject = this.hooks.observedSubject,
  ): Promise<Answer<Outcome> | JsonResponse> {
    const { link, attestors } = this.context;
    const [route, body] = subject ? [`outcomes?subject=${subject}&`, formatPayment({ ...this.signed, signature: ZERO_SIGNATURE })] : [voidBody ? "voids?" : "payments?", voidBody ?? formatPayment(this.signed)];
    const postOnce = (parameters: string, asksForProof: boolean, onSlowStart: () => void) => attestors.requestOutcomes(gateway, asksForProof, signal, (suffix) =>
      link.fetchJson(gateway, `/v1/${route}${parameters}${isLowPriority ? "&priority=low" : ""}${suffix}`, signal, body, onSlowStart));
    const classifyResponse = (response: OutcomeResponse) => (response.status === 200 || response.status === 202 ? this.verifyClaim(response, gateway, signal) : response);
    for (const reportWaitMillis of this.#postCount++ > 0 ? [0, maxWaitMillis] : []) {
      if (link.allowsConcurrentProofs() || this.#hasEnded) break;
      const report = await postOnce(`wait_ms=${reportWaitMillis}`, false, restartTimeout);
      if (report.status === 200) break;
      if (report.status !== 202 || reportWaitMillis === maxWaitMillis) return classifyResponse(report);
    }
    return this.#proofs.runWithLease<Answer<Outcome> | JsonResponse>(signal, async (recordProofStart) => {
      if (this.#hasEnded && !link.allowsConcurrentProofs()) return { kind: "pending", detail: "another gateway has delivered the proof" };
      return classifyResponse(await postOnce(`wait_ms=${maxWaitMillis}`, true, () => (recordProofStart(), restartTimeout())));
    });
  }

  #recordDecline(response: JsonResponse, gateway: string, code: string): void {
    this.#decliners.add(gateway);
    this.#isUnpayable ||= UNPAYABLE_CODES.includes(code);
    if (code === "expired") this.#recordClock(response);
    if (this.#declineCode) return;
    this.#declineCode = code;
    if (!this.#hasEnded) this.hooks.onDecline?.();
    this.#reportDecline(code);
  }

  /** A signer whose clock lags makes payments that have already expired. */
  #recordClock({ dateMillis }: JsonResponse): void {
    const lagSeconds = Math.round((dateMillis - Date.now()) / 1000);
    if (Math.abs(lagSeconds) > CLOCK_TOLERANCE_SECONDS) {
      this.#clockRemark = `; the clock of this device is ${Math.abs(lagSeconds)} s ${lagSeconds > 0 ? "behind" : "ahead of"} the gateway's`;
    }
  }

  /** A signature that is invalid here too ends the submission. It is no refusal, because the payment ID does not cover the signature. */
  async #explainInvalidSignature(gateway: string, signal: AbortSignal): Promise<Answer<Outcome | "invalid_signature">> {
    const { signed } = this;
    this.#decliners.add(gateway);
    // A wrong genesis makes every signature invalid, so it is the first cause to name.
    const mismatch = await this.context.networkCheck.findMismatch(gateway, signal);
    if (mismatch) return { kind: "failed", detail: mismatch };
    this.#signatureCheck ??= hasValidSignature(this.context.network.id, signed);
    // A payer can cancel without the payment's signature, so only attestations end a cancellation.
    if ((await this.#signatureCheck) || this.cancellationBody) return { kind: "failed", detail: "HTTP 400 invalid_signature" };
    this.hasInvalidSignature = true;
    return { kind: "verified", value: "invalid_signature" };
  }

  /** Classifies a response with status 200 or 202. */
  async verifyClaim(response: OutcomeResponse, gateway: string, signal: AbortSignal): Promise<Answer<Outcome>> {
    const { paymentId, context: { attestors } } = this;
    const { body, order } = response;
    const { status, epoch = 0, attestations = "" } = body;
    if (status === "pending") {
      this.#recordNotices(body);
      this.hooks.onClaim?.(gateway, body.forgotten === true ? "forgotten" : "pending");
      return { kind: "pending", detail: "the payment is pending", isForgotten: body.forgotten === true, isBehindGap: body.behind_gap === true };
    }
    if (body.payment_id !== paymentId || (status !== "final" && status !== "refused" && status !== "duplicate") || typeof epoch !== "number" || !Number.isSafeInteger(epoch) || typeof attestations !== "string") {
      return { kind: "failed", detail: "the response is malformed" };
    }
    this.#isOutcomeReported = true;
    const value: Outcome = { paymentId, status, epoch, reason: sanitizeCode(body.reason), gateway, ...readClaimedRepeat(body, status === "duplicate" ? Infinity : this.#startMillis) };
    const { start } = this.options;
    if (status === "duplicate" && sanitizeCode(body.first_payment_id)) value.firstPaymentId = sanitizeCode(body.first_payment_id);
    if (value.reason === "expired") this.#recordClock(response);
    if (await attestors.verifyClaim(value, { text: attestations, order }, start, signal)) {
      return { kind: "verified", value };
    }
    const proven = status === "duplicate" ? undefined : await this.#proveByReceipt(value, body.rival, signal).catch(() => undefined);
    if (!proven) attestors.checkAttestationPeriod();
    return proven ? { kind: "verified", value: proven } : { kind: "failed", detail: `the claim of status ${status} failed verification` };
  }

  /** The fallback when too few attestors answer, or an archive reports an old outcome. A refusal needs the receipt of a rival. It throws unless claim is proven. */
  async #proveByReceipt(claim: Outcome, rival: unknown, signal: AbortSignal): Promise<Outcome> {
    const { network, updater } = this.context;
    const isFinal = claim.status === "final";
    const provenId = isFinal ? this.paymentId : await computeRivalId(network.id, this.signed, { ...(rival as object) });
    if (!isFinal && provenId === this.paymentId) throw new RangeError("the rival is the observed void itself");
    const body = await updater.fetchCertified(claim.gateway, `/v1/payments/${provenId}/receipt`, signal);
    const receipt = body as unknown as Receipt;
    await verifyInclusion(network, provenId, receipt, this.sale.lastEpoch);
    if (!isFinal && receipt.sequence !== undefined && BigInt(receipt.sequence) !== this.signed.sequence) throw new RangeError("the rival has spent another coin");
    return { ...claim, epoch: receipt.epoch, reason: isFinal ? "" : "conflict" };
  }
}
