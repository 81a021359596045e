import { Attempt } from "./attempt.js";
import { DeclinedError, OutcomeUnknownError, RefusedError, TrustExpiredError } from "./errors.js";
import { ConnectionError, NotAGatewayError, checkTimeout, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import { computeRivalId, formatPayment, hasValidSignature } from "./payment.js";
import { QUERY_HEDGE_DELAY_MILLIS } from "./query.js";
import { verifyInclusion } from "./receipt.js";
import { checkStart, decideSale, readClaimedRepeat } from "./sale_start.js";
import { ProofLease } from "./slow_link.js";
import { ZERO_SIGNATURE, formatUnpayableVoid } from "./void.js";
export const DEFAULT_TIMEOUT_MILLIS = 10_000;
export const KEY_RECORD_DENIED_CODE = "key_record_denied";
const UNPAYABLE_CODES = ["insufficient_funds", "deposit_too_small", "amount_too_large"];
const GAP_CODE = "earlier_payment_pending";
const GAP_REMARK = "; it waits for an earlier payment of the payer, which its shop can submit and the payer can cancel";
const MIN_LOOKUP_INTERVAL_MILLIS = 100;
const MAX_LOOKUP_INTERVAL_MILLIS = 2000;
const LOOKUP_TIMEOUT_MILLIS = 1000;
const CLOCK_TOLERANCE_SECONDS = 3;
export function classifyStatus({ status, body, retryAfterMillis }) {
    const code = sanitizeCode(body.code);
    return { kind: code && (status === 429 || status === 503) ? "unavailable" : "failed", detail: `HTTP ${status} ${code}`, retryAfterMillis, isOverloaded: Boolean(code) && status === 429 };
}
export function classifyException(error) {
    return { kind: "failed", detail: error instanceof NotAGatewayError || error instanceof ConnectionError || error instanceof TrustExpiredError ? error.message : `the request failed with ${error.name}` };
}
export class Submission {
    context;
    signed;
    paymentId;
    sale;
    options;
    cancellationBody;
    hooks;
    #decliners = new Set();
    #voidRecipients = new Map();
    #startMillis = Date.now();
    #proofs;
    #declineCode = "";
    #isUnpayable = false;
    #clockRemark = "";
    omitsVoid = false;
    hasInvalidSignature = false;
    #isContested = false;
    #isBehindGap = false;
    #isDeclineReported = false;
    #hasEnded = false;
    #isOutcomeReported = false;
    #lastGateway = "";
    #postCount = 0;
    #signatureCheck;
    constructor(context, signed, paymentId, sale, options, cancellationBody, hooks = {}) {
        this.context = context;
        this.signed = signed;
        this.paymentId = paymentId;
        this.sale = sale;
        this.options = options;
        this.cancellationBody = cancellationBody;
        this.hooks = hooks;
        this.#proofs = new ProofLease(context.link);
    }
    async awaitResult(timeoutMillis) {
        return this.buildResult(await this.awaitVerdict(timeoutMillis));
    }
    get isDeclined() {
        return this.#isUnpayable;
    }
    async awaitVerdict(timeoutMillis = this.options.timeoutMillis ?? DEFAULT_TIMEOUT_MILLIS) {
        const { paymentId, context: { ranking }, options: { signal, onNotice } } = this;
        checkTimeout(timeoutMillis);
        checkStart(this.options.start, this.cancellationBody ? undefined : this.sale);
        const watch = onNotice && !this.cancellationBody ? new AbortController() : undefined;
        if (watch)
            void this.#pollNotices(watch.signal);
        const verdict = await new Attempt({ ranking, payer: this.signed.payer, paymentId, timeoutMillis, signal, sendRequest: this.#sendRequest.bind(this) }).awaitVerdict();
        watch?.abort();
        return verdict;
    }
    async buildResult(verdict) {
        const { paymentId, context: { ranking, trustGateways }, options: { signal } } = this;
        this.#hasEnded = true;
        const code = this.#declineCode;
        if (verdict.kind === "unknown") {
            const remarks = `${code && `; a gateway declined it with ${code}`}${this.#isBehindGap ? GAP_REMARK : ""}${this.#clockRemark}`;
            throw new OutcomeUnknownError(paymentId, verdict.detail + remarks, code || (this.#isBehindGap ? GAP_CODE : ""));
        }
        if (verdict.value === "invalid_signature")
            throw new OutcomeUnknownError(paymentId, "its signature is invalid, but a copy with a valid one can be final", verdict.value);
        const { status, reason, ...fields } = verdict.value;
        if (status === "duplicate" && this.signed.ranged?.kind === "capture")
            throw new DeclinedError(paymentId, "capture_collision");
        if (status !== "refused") {
            for (const decliner of this.#decliners)
                ranking.demoteGateway(decliner);
            const [isDuplicate, isVerified] = [status === "duplicate", !trustGateways];
            const claimed = { ...fields, status, isVerified, isRepeat: isDuplicate || fields.isRepeat, isRepeatVerified: isDuplicate && isVerified };
            const { result, failure } = await decideSale(this.context, this.sale, this.options.start, this.signed, claimed, signal);
            if (failure)
                throw failure;
            return result;
        }
        const clockRemark = reason === "expired" ? this.#clockRemark : "";
        throw code ? new DeclinedError(paymentId, code, reason, code + clockRemark) : new RefusedError(paymentId, reason, reason + clockRemark);
    }
    #sendNotice(notice) {
        if (!this.#hasEnded)
            queueMicrotask(() => this.options.onNotice?.(notice));
    }
    #isWatching() {
        return !this.#isContested && !this.cancellationBody && this.#voidRecipients.size === 0;
    }
    #reportDecline(code) {
        if (!this.#isDeclineReported)
            this.#sendNotice({ paymentId: this.paymentId, kind: "declined", code });
        this.#isDeclineReported = true;
    }
    #recordNotices(body) {
        if (body.behind_gap === true) {
            if (!this.#isBehindGap && !this.#hasEnded)
                this.hooks.onGap?.();
            this.#isBehindGap = true;
            this.#reportDecline(GAP_CODE);
        }
        if (body.contested !== true || !this.#isWatching())
            return;
        this.#isContested = true;
        this.#sendNotice({ paymentId: this.paymentId, kind: "contested" });
    }
    async #pollNotices(signal) {
        for (let interval = MIN_LOOKUP_INTERVAL_MILLIS;; interval = Math.min(1.25 * interval, MAX_LOOKUP_INTERVAL_MILLIS)) {
            await waitMillis(interval, signal);
            if (signal.aborted || !this.#isWatching() || this.#isBehindGap)
                return;
            if (!this.context.ranking.takeLookup())
                continue;
            const gateway = this.#lastGateway;
            const response = await runWithTimeout(LOOKUP_TIMEOUT_MILLIS, signal, (lookupSignal, restartTimeout) => {
                const timer = setInterval(() => gateway === this.#lastGateway && restartTimeout(), MIN_LOOKUP_INTERVAL_MILLIS);
                return this.context.link.fetchJson(gateway, `/v1/payments/${this.paymentId}`, lookupSignal).finally(() => clearInterval(timer));
            }).catch(() => undefined);
            if (response)
                this.#recordNotices(response.body);
        }
    }
    async #sendRequest(gateway, maxWaitMillis, signal, restartTimeout, isLowPriority = false) {
        const voidBody = this.cancellationBody ?? this.#voidRecipients.get(gateway);
        this.#lastGateway = gateway;
        try {
            const limitMillis = this.hooks.isWaitShort && !this.#isOutcomeReported ? Math.min(maxWaitMillis, QUERY_HEDGE_DELAY_MILLIS) : maxWaitMillis;
            const response = await this.#postBody(gateway, voidBody, limitMillis, signal, restartTimeout, isLowPriority);
            if ("kind" in response)
                return response;
            this.hooks.onClaim?.(gateway, response.body.code === KEY_RECORD_DENIED_CODE ? "denied" : response.isFromGateway || response.status === 429 ? undefined : "unreachable");
            if (this.hooks.observedSubject)
                return classifyStatus(response);
            const { status, body } = response;
            const code = sanitizeCode(body.code);
            if (code === "invalid_signature")
                return await this.#explainInvalidSignature(gateway, signal);
            if (!code || (status !== 422 && status !== 400))
                return classifyStatus(response);
            this.#recordDecline(response, gateway, code);
            if (this.signed.ranged?.kind) {
                const observed = await this.#postBody(gateway, undefined, maxWaitMillis, signal, restartTimeout, false, "payment");
                return "kind" in observed ? observed : classifyStatus(observed);
            }
            const nextBody = UNPAYABLE_CODES.includes(code) && !this.omitsVoid ? formatUnpayableVoid(this.signed) : code === "expired" ? this.hooks.expiryVoidBody : undefined;
            if (voidBody || !nextBody)
                return { kind: "failed", detail: `HTTP ${status} ${code}` };
            this.#voidRecipients.set(gateway, nextBody);
            return await this.#sendRequest(gateway, maxWaitMillis, signal, restartTimeout);
        }
        catch (error) {
            if (!signal.aborted)
                this.hooks.onClaim?.(gateway, "unreachable");
            return classifyException(error);
        }
    }
    async #postBody(gateway, voidBody, maxWaitMillis, signal, restartTimeout, isLowPriority, subject = this.hooks.observedSubject) {
        const { link, attestors } = this.context;
        const [route, body] = subject ? [`outcomes?subject=${subject}&`, formatPayment({ ...this.signed, signature: ZERO_SIGNATURE })] : [voidBody ? "voids?" : "payments?", voidBody ?? formatPayment(this.signed)];
        const postOnce = (parameters, asksForProof, onSlowStart) => attestors.requestOutcomes(gateway, asksForProof, signal, (suffix) => link.fetchJson(gateway, `/v1/${route}${parameters}${isLowPriority ? "&priority=low" : ""}${suffix}`, signal, body, onSlowStart));
        const classifyResponse = (response) => (response.status === 200 || response.status === 202 ? this.verifyClaim(response, gateway, signal) : response);
        for (const reportWaitMillis of this.#postCount++ > 0 ? [0, maxWaitMillis] : []) {
            if (link.allowsConcurrentProofs() || this.#hasEnded)
                break;
            const report = await postOnce(`wait_ms=${reportWaitMillis}`, false, restartTimeout);
            if (report.status === 200)
                break;
            if (report.status !== 202 || reportWaitMillis === maxWaitMillis)
                return classifyResponse(report);
        }
        return this.#proofs.runWithLease(signal, async (recordProofStart) => {
            if (this.#hasEnded && !link.allowsConcurrentProofs())
                return { kind: "pending", detail: "another gateway has delivered the proof" };
            return classifyResponse(await postOnce(`wait_ms=${maxWaitMillis}`, true, () => (recordProofStart(), restartTimeout())));
        });
    }
    #recordDecline(response, gateway, code) {
        this.#decliners.add(gateway);
        this.#isUnpayable ||= UNPAYABLE_CODES.includes(code);
        if (code === "expired")
            this.#recordClock(response);
        if (this.#declineCode)
            return;
        this.#declineCode = code;
        if (!this.#hasEnded)
            this.hooks.onDecline?.();
        this.#reportDecline(code);
    }
    #recordClock({ dateMillis }) {
        const lagSeconds = Math.round((dateMillis - Date.now()) / 1000);
        if (Math.abs(lagSeconds) > CLOCK_TOLERANCE_SECONDS) {
            this.#clockRemark = `; the clock of this device is ${Math.abs(lagSeconds)} s ${lagSeconds > 0 ? "behind" : "ahead of"} the gateway's`;
        }
    }
    async #explainInvalidSignature(gateway, signal) {
        const { signed } = this;
        this.#decliners.add(gateway);
        const mismatch = await this.context.networkCheck.findMismatch(gateway, signal);
        if (mismatch)
            return { kind: "failed", detail: mismatch };
        this.#signatureCheck ??= hasValidSignature(this.context.network.id, signed);
        if ((await this.#signatureCheck) || this.cancellationBody)
            return { kind: "failed", detail: "HTTP 400 invalid_signature" };
        this.hasInvalidSignature = true;
        return { kind: "verified", value: "invalid_signature" };
    }
    async verifyClaim(response, gateway, signal) {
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
        const value = { paymentId, status, epoch, reason: sanitizeCode(body.reason), gateway, ...readClaimedRepeat(body, status === "duplicate" ? Infinity : this.#startMillis) };
        const { start } = this.options;
        if (status === "duplicate" && sanitizeCode(body.first_payment_id))
            value.firstPaymentId = sanitizeCode(body.first_payment_id);
        if (value.reason === "expired")
            this.#recordClock(response);
        if (await attestors.verifyClaim(value, { text: attestations, order }, start, signal)) {
            return { kind: "verified", value };
        }
        const proven = status === "duplicate" ? undefined : await this.#proveByReceipt(value, body.rival, signal).catch(() => undefined);
        if (!proven)
            attestors.checkAttestationPeriod();
        return proven ? { kind: "verified", value: proven } : { kind: "failed", detail: `the claim of status ${status} failed verification` };
    }
    async #proveByReceipt(claim, rival, signal) {
        const { network, updater } = this.context;
        const isFinal = claim.status === "final";
        const provenId = isFinal ? this.paymentId : await computeRivalId(network.id, this.signed, { ...rival });
        if (!isFinal && provenId === this.paymentId)
            throw new RangeError("the rival is the observed void itself");
        const body = await updater.fetchCertified(claim.gateway, `/v1/payments/${provenId}/receipt`, signal);
        const receipt = body;
        await verifyInclusion(network, provenId, receipt, this.sale.lastEpoch);
        if (!isFinal && receipt.sequence !== undefined && BigInt(receipt.sequence) !== this.signed.sequence)
            throw new RangeError("the rival has spent another coin");
        return { ...claim, epoch: receipt.epoch, reason: isFinal ? "" : "conflict" };
    }
}
