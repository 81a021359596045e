import { NoPaymentError } from "./errors.js";
import { PollSchedule, RejectionError } from "./polls.js";
import { runWithTimeout, waitMillis } from "./http.js";
import { checkStart, decideSale, getFirstEpoch } from "./sale_start.js";
import { ProofLease } from "./slow_link.js";
import { DEFAULT_TIMEOUT_MILLIS } from "./submission.js";
import { ClaimVerifier, MAX_SALE_PAYMENTS, SLICE_MILLIS, SaleReader } from "./wait_request.js";
const DEFAULT_FANOUT = 3;
const FIRST_FANOUT = 5;
const MAX_UNMATCHED_COUNT = 3 * MAX_SALE_PAYMENTS;
const SLICE_TIMEOUT_MILLIS = SLICE_MILLIS + 2000;
const MIN_POLL_INTERVAL_MILLIS = 250;
const MAX_HELD_CONNECTION_COUNT = 3;
const heldCounts = new Map();
async function runWithWaitLimit(gateway, sendRequest) {
    const { origin, protocol } = new URL(gateway);
    const [isBrowser, heldCount] = ["isSecureContext" in globalThis, heldCounts.get(origin) ?? 0];
    if (isBrowser && protocol === "http:" && heldCount >= MAX_HELD_CONNECTION_COUNT)
        return sendRequest(0);
    heldCounts.set(origin, heldCount + 1);
    return sendRequest(SLICE_MILLIS).finally(() => heldCounts.set(origin, heldCounts.get(origin) - 1));
}
export class SaleWait {
    context;
    history;
    options;
    onPayment;
    #reader;
    #verifier;
    #proofs;
    #received = [];
    #unmatched = [];
    #knownIds = new Set();
    #completion = new AbortController();
    #idleGateways = [];
    #failure = "";
    #polls = new PollSchedule();
    #initialCollector;
    #firstReportMillis = Infinity;
    constructor(context, history, sale, options, onPayment) {
        this.context = context;
        this.history = history;
        this.options = options;
        this.onPayment = onPayment;
        checkStart(options.start, sale);
        this.#reader = new SaleReader(context, sale);
        this.#proofs = new ProofLease(context.link);
        this.#verifier = new ClaimVerifier(context, history.proofQueues, sale, options.start);
    }
    async awaitPayments() {
        const { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal, fanout = this.history.collector.gateway ? DEFAULT_FANOUT : FIRST_FANOUT } = this.options;
        if (!Number.isInteger(fanout) || fanout < 1)
            throw new RangeError(`fanout is ${fanout}, expected a positive integer`);
        const collector = (this.#initialCollector = this.history.collector.gateway);
        this.#idleGateways = [...new Set([...(collector ? [collector] : []), ...this.context.ranking.gateways])];
        const gateways = this.#idleGateways.splice(0, fanout - 1);
        gateways.push(...this.#idleGateways.splice(this.history.wasEmpty ? Math.floor(Math.random() * this.#idleGateways.length) : 0, 1));
        const completeWait = () => this.#completion.abort();
        signal?.addEventListener("abort", completeWait);
        if (signal?.aborted)
            completeWait();
        const stepMillis = this.context.trustGateways ? 0 : this.history.collector.chooseProofDelayMillis();
        const getDelayMillis = (rank) => rank * (collector || rank >= DEFAULT_FANOUT ? stepMillis : Math.min(stepMillis, 1));
        await runWithTimeout(timeoutMillis, this.#completion.signal, (pollSignal) => Promise.race(gateways.map((gateway, rank) => this.#pollGateways(gateway, getDelayMillis(rank), rank === 0, pollSignal))));
        signal?.removeEventListener("abort", completeWait);
        this.history.wasEmpty = this.#received.length === 0;
        if (this.history.wasEmpty)
            throw new NoPaymentError(this.#failure, this.#unmatched);
        return Object.assign([...this.#received], { isComplete: false });
    }
    async #pollGateways(gateway, proofDelayMillis, isFirst, signal) {
        const latest = this.history.rejections?.get(gateway);
        if (latest && performance.now() - latest.receivedMillis < latest.retryAfterMillis) {
            [gateway, proofDelayMillis] = [isFirst ? gateway : this.#replaceGateway(gateway), 0];
            await waitMillis(this.#polls.reserveTurn(performance.now(), true, latest.retryAfterMillis), signal);
        }
        for (let minIntervalMillis = 0; !signal.aborted;) {
            const startMillis = performance.now();
            let hasFailed = false;
            let rejection;
            try {
                if (await this.#askGateway(gateway, proofDelayMillis, signal))
                    continue;
            }
            catch (error) {
                if (!signal.aborted)
                    [hasFailed, this.#failure] = [true, `gateway ${gateway}: ${error instanceof SyntaxError ? "the response is not JSON" : error.message}`];
                if (error instanceof RejectionError)
                    rejection = error;
            }
            if (rejection?.isOverloaded) {
                (this.history.rejections ??= new Map()).set(gateway, { receivedMillis: performance.now(), retryAfterMillis: Math.min(rejection.retryAfterMillis, SLICE_MILLIS) });
                proofDelayMillis = 0;
            }
            if ((hasFailed && !rejection?.isOverloaded) || !isFirst)
                gateway = this.#replaceGateway(gateway);
            if (rejection)
                await waitMillis(this.#polls.reserveTurn(performance.now(), rejection.isOverloaded, rejection.retryAfterMillis), signal);
            await waitMillis(minIntervalMillis - (performance.now() - startMillis), signal);
            minIntervalMillis = MIN_POLL_INTERVAL_MILLIS;
        }
    }
    #replaceGateway(previous) {
        this.#idleGateways.push(previous);
        return this.#idleGateways.shift();
    }
    async #askGateway(gateway, proofDelayMillis, signal, hasReported = false) {
        if (proofDelayMillis === 0) {
            const knownCount = this.#knownIds.size;
            return this.#proofs.runWithLease(signal, async (recordProofStart) => this.#knownIds.size > knownCount || this.#verifyPayments(await this.#fetchPayments(gateway, signal, hasReported, recordProofStart), signal));
        }
        const reported = await this.#fetchPayments(gateway, signal, hasReported);
        if (reported.length === 0)
            return false;
        this.#firstReportMillis = Math.min(this.#firstReportMillis, performance.now());
        await waitMillis(proofDelayMillis, signal);
        return reported.every(({ paymentId }) => this.#knownIds.has(paymentId)) || this.#askGateway(gateway, 0, signal, true);
    }
    #fetchPayments(gateway, signal, hasReported, recordProofStart) {
        return runWithTimeout(SLICE_TIMEOUT_MILLIS, signal, (requestSignal, restartTimeout) => {
            const onSlowStart = recordProofStart && (() => (recordProofStart(), restartTimeout()));
            const sendRequest = (maxWaitMillis) => this.#reader.fetchPayments(gateway, { asksForProof: Boolean(recordProofStart), maxWaitMillis, ...this.#selectPayments() }, requestSignal, onSlowStart);
            return hasReported ? sendRequest(SLICE_MILLIS) : runWithWaitLimit(gateway, sendRequest);
        });
    }
    async #verifyPayments(reported, signal) {
        const needsReceipts = reported.every(({ attestations }) => !attestations.text);
        try {
            for (const { attestations, ...claim } of reported) {
                if (this.#knownIds.has(claim.paymentId))
                    continue;
                const claimSignal = this.#hasResult() && !needsReceipts ? AbortSignal.abort() : signal;
                await runWithTimeout(SLICE_TIMEOUT_MILLIS, claimSignal, (requestSignal) => this.#verifier.verifyPacedClaim(claim, attestations, requestSignal));
                const { result, failure } = await decideSale(this.context, this.#reader.sale, this.options.start, claim.payment, claim, claimSignal);
                if (!signal.aborted)
                    this.#addPayment(result, !failure);
            }
        }
        finally {
            if (this.#hasResult())
                this.#completion.abort();
        }
        return reported.length > 0;
    }
    #selectPayments() {
        const { start } = this.options;
        const selection = { knownIds: [...this.#knownIds], ...(this.#unmatched.length < MAX_SALE_PAYMENTS ? { hasOtherAmounts: true } : this.#reader.selectAmounts()) };
        if (!start)
            return selection;
        return this.#unmatched.some(({ isRepeat }) => isRepeat) ? { ...selection, minEpoch: getFirstEpoch(start) } : { ...selection, limit: 1 };
    }
    #hasResult() {
        return this.#received.length >= (this.onPayment ? MAX_SALE_PAYMENTS : 1);
    }
    #addPayment(received, paysSale) {
        if (this.#knownIds.has(received.paymentId))
            return;
        const [list, limit, callback] = paysSale ? [this.#received, MAX_SALE_PAYMENTS, this.onPayment] : [this.#unmatched, MAX_UNMATCHED_COUNT, this.options.onUnmatched];
        if (list.length === limit)
            throw new Error(`the sale has over ${limit} such payments`);
        if (this.#knownIds.size === 0)
            this.history.collector.recordProof(this.#initialCollector, received.gateway, Math.max(performance.now() - this.#firstReportMillis, 0));
        this.#knownIds.add(received.paymentId);
        list.push(received);
        queueMicrotask(() => callback?.(received));
    }
}
