import { decodeAddress, encodeAddress } from "./address.js";
import { chooseAttestorCounts, encodeAttestors, parseAttestations } from "./attestation.js";
import { decodeHex, encodeHex } from "./bytes.js";
import { NoPaymentError } from "./errors.js";
import { fetchJson, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import { computePaymentId } from "./payment.js";
import { verifyInclusion } from "./receipt.js";
import { parseTime, parseUint64 } from "./values.js";
const DEFAULT_FANOUT = 3;
const MAX_SALE_PAYMENTS = 16;
const PROOF_DELAY_MILLIS = 120;
const SLICE_MILLIS = 3000;
const SLICE_TIMEOUT_MILLIS = SLICE_MILLIS + 2000;
const MIN_POLL_INTERVAL_MILLIS = 250;
const CONFIRMATION_TIMEOUT_MILLIS = 200;
const JITTER_TIMEOUT_MILLIS = 25;
const SUSPICION_MILLIS = 10 * 60_000;
const FORGED_PROOF_DELAY_MILLIS = 100;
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
    onPayment;
    #sale;
    #received = new Map();
    #reports = new Map();
    #completion = new AbortController();
    #confirming = new AbortController();
    #idleGateways = [];
    #requiredGatewayCount = 0;
    #awaitedGatewayCount = 0;
    #timers = [];
    #isOverdue = false;
    #failure = "";
    constructor(context, history, sale, onPayment) {
        this.context = context;
        this.history = history;
        this.onPayment = onPayment;
        this.#sale = { payee: encodeAddress(decodeAddress(sale.payee)), amount: sale.amount, reference: encodeHex(decodeHex(sale.reference, 16, "reference")) };
        if (typeof sale.amount !== "bigint" || sale.amount < 1n || /^0+$/.test(sale.reference))
            throw new RangeError("a wait requires a bigint amount and a reference that are not zero");
    }
    async awaitPayments(timeoutMillis, { signal, fanout = DEFAULT_FANOUT }) {
        if (!Number.isInteger(fanout) || fanout < 1)
            throw new RangeError(`fanout is ${fanout}, expected a positive integer`);
        const collector = this.history.collectingGateway;
        this.#idleGateways = [...new Set([...(collector ? [collector] : []), ...this.context.ranking.gateways])];
        const gateways = this.#idleGateways.splice(0, fanout - 1);
        gateways.push(...this.#idleGateways.splice(this.history.wasEmpty ? Math.floor(Math.random() * this.#idleGateways.length) : 0, 1));
        this.#requiredGatewayCount = Math.min(2, gateways.length);
        this.#awaitedGatewayCount = gateways.length;
        if (gateways.length < DEFAULT_FANOUT)
            this.#startConfirmation();
        const completeWait = () => this.#completion.abort();
        signal?.addEventListener("abort", completeWait);
        if (signal?.aborted)
            completeWait();
        const delayStepMillis = this.context.trustGateways ? 0 : collector ? PROOF_DELAY_MILLIS : 1;
        await runWithTimeout(timeoutMillis, this.#completion.signal, (pollSignal) => Promise.race(gateways.map((gateway, rank) => this.#pollGateways(gateway, rank * delayStepMillis, rank === 0, pollSignal))));
        signal?.removeEventListener("abort", completeWait);
        this.#timers.forEach(clearTimeout);
        this.history.wasEmpty = this.#received.size === 0;
        if (this.history.wasEmpty)
            throw new NoPaymentError(this.#failure);
        return [...this.#received.values()];
    }
    async #pollGateways(gateway, proofDelayMillis, isFirst, signal) {
        for (let minIntervalMillis = 0; !signal.aborted;) {
            const startMillis = performance.now();
            let hasFailed = false;
            try {
                if (await this.#askGateway(gateway, proofDelayMillis, signal))
                    continue;
            }
            catch (error) {
                if (!signal.aborted)
                    [hasFailed, this.#failure] = [true, `gateway ${gateway}: ${error instanceof SyntaxError ? "the response is not JSON" : error.message}`];
            }
            if (!signal.aborted)
                this.#dropUnprovenReport(gateway);
            this.#checkCompletion();
            if (hasFailed || !isFirst) {
                this.#idleGateways.push(gateway);
                gateway = this.#idleGateways.shift();
            }
            await waitMillis(minIntervalMillis - (performance.now() - startMillis), signal);
            minIntervalMillis = MIN_POLL_INTERVAL_MILLIS;
        }
    }
    async #askGateway(gateway, proofDelayMillis, signal) {
        const asksForProof = proofDelayMillis === 0;
        const reported = await runWithTimeout(SLICE_TIMEOUT_MILLIS, signal, (requestSignal) => {
            if (asksForProof && !this.context.trustGateways)
                void this.#fetchMissingReport(gateway, requestSignal);
            return this.#fetchPayments(gateway, asksForProof, requestSignal);
        });
        if (reported.length === 0)
            return false;
        this.#recordReport(gateway, reported);
        if (!asksForProof) {
            await waitMillis(proofDelayMillis, signal);
            return this.#areVerified(reported) || this.#askGateway(gateway, 0, signal);
        }
        for (const { attestations, ...claim } of reported) {
            if (this.#received.has(claim.paymentId))
                continue;
            await runWithTimeout(SLICE_TIMEOUT_MILLIS, signal, (requestSignal) => this.#verifyPacedClaim(claim, attestations, requestSignal));
            if (!signal.aborted)
                this.#addPayment(claim);
        }
        return true;
    }
    async #fetchMissingReport(gateway, signal) {
        const confirming = this.#confirming.signal;
        if (!confirming.aborted)
            await new Promise((resolve) => confirming.addEventListener("abort", resolve, { signal }));
        const reported = await this.#fetchPayments(gateway, false, signal).catch(() => []);
        if (reported.length > 0 && !signal.aborted)
            this.#recordReport(gateway, reported);
    }
    #recordReport(gateway, reported) {
        const isOmitted = ({ paymentId }) => !this.#received.has(paymentId) && !reported.some((other) => other.paymentId === paymentId);
        this.#reports.set(gateway, [...reported, ...(this.#reports.get(gateway) ?? []).filter(isOmitted)]);
        this.#startConfirmation();
        this.#checkCompletion();
    }
    #dropUnprovenReport(gateway) {
        if (this.#areVerified(this.#reports.get(gateway) ?? []))
            return;
        this.#reports.delete(gateway);
        (this.history.proofFailureMillis ??= new Map()).set(gateway, performance.now());
    }
    #startConfirmation() {
        if (!this.onPayment && this.#requiredGatewayCount > 1)
            this.#confirming.abort();
    }
    #areVerified(reported) {
        return reported.every(({ paymentId }) => this.#received.has(paymentId));
    }
    #addPayment(received) {
        if (this.#received.has(received.paymentId))
            return;
        if (this.#received.size === 0)
            this.history.collectingGateway = received.gateway;
        this.#received.set(received.paymentId, received);
        queueMicrotask(() => this.onPayment?.(received));
        if (!this.onPayment && this.#received.size === 1) {
            const markOverdue = () => ((this.#isOverdue = true), this.#checkCompletion());
            const abandonProofs = () => (this.#reports.forEach((_, gateway) => this.#dropUnprovenReport(gateway)), this.#completion.abort());
            const endJitterTimeout = () => ((this.#awaitedGatewayCount = this.#requiredGatewayCount), this.#checkCompletion());
            this.#timers.push(setTimeout(endJitterTimeout, JITTER_TIMEOUT_MILLIS), setTimeout(markOverdue, CONFIRMATION_TIMEOUT_MILLIS), setTimeout(abandonProofs, SLICE_TIMEOUT_MILLIS));
        }
        this.#checkCompletion();
    }
    #checkCompletion() {
        const confirmingCount = [...this.#reports.values()].filter((reported) => this.#areVerified(reported)).length;
        const hasSecondGateway = confirmingCount >= this.#requiredGatewayCount;
        const isIgnored = (gateway) => hasSecondGateway && performance.now() - (this.history.proofFailureMillis?.get(gateway) ?? -Infinity) < SUSPICION_MILLIS;
        const awaitsProof = [...this.#reports].some(([gateway, reported]) => !isIgnored(gateway) && !this.#areVerified(reported));
        const isConfirmed = (confirmingCount >= this.#awaitedGatewayCount || this.#isOverdue) && !awaitsProof;
        if (this.#received.size === MAX_SALE_PAYMENTS || (!this.onPayment && isConfirmed))
            this.#completion.abort();
    }
    #verifyPacedClaim(claim, attestations, signal) {
        const queues = (this.history.proofQueues ??= new Map());
        const queue = queues.get(claim.gateway);
        if (!queue) {
            return this.#verifyClaim(claim, attestations, signal).catch((error) => {
                if (attestations && !queues.has(claim.gateway))
                    queues.set(claim.gateway, Promise.resolve());
                throw error;
            });
        }
        const verification = queue.then(() => (signal.throwIfAborted(), this.#verifyClaim(claim, attestations, signal)));
        queues.set(claim.gateway, verification.catch((error) => (error === signal.reason ? undefined : waitMillis(FORGED_PROOF_DELAY_MILLIS))));
        return Promise.race([verification, new Promise((_, reject) => (signal.throwIfAborted(), signal.addEventListener("abort", () => reject(signal.reason))))]);
    }
    async #verifyClaim(claim, attestations, signal) {
        const { network, order, trustGateways } = this.context;
        if (trustGateways || (await network.verifyAttestations(order, claim, parseAttestations(attestations, order.length))))
            return;
        const { status, body } = await fetchJson(`${claim.gateway}/v1/payments/${claim.paymentId}/receipt`, signal);
        if (status !== 200)
            throw new Error("the claim of a final payment failed verification");
        const receipt = body;
        await verifyInclusion(network, claim.paymentId, receipt);
        claim.epoch = receipt.epoch;
    }
    async #fetchPayments(gateway, asksForProof, signal) {
        const { network, networkCheck, order, trustGateways } = this.context;
        const [{ payee, reference, amount }, known] = [this.#sale, [...this.#received.keys()]];
        let url = `${gateway}/v1/sales/${payee}/${reference}?amount=${amount}`;
        if (asksForProof && !trustGateways)
            url += `&attestors=${encodeAttestors(order.slice(0, chooseAttestorCounts(order.length)[1]))}`;
        if (known.length > 0)
            url += `&known=${known.join(",")}`;
        const sendRequest = (maxWaitMillis) => fetchJson(`${url}&wait_ms=${maxWaitMillis}`, signal);
        const response = this.#areVerified(this.#reports.get(gateway) ?? []) ? runWithWaitLimit(gateway, sendRequest) : sendRequest(SLICE_MILLIS);
        const checkedNetwork = networkCheck.findMismatch(gateway, signal, response).catch(() => undefined).then((mismatch) => {
            if (mismatch)
                throw new Error(mismatch);
        });
        const { status, body } = await Promise.race([response, checkedNetwork.then(() => response)]);
        if (status !== 200 || !Array.isArray(body.payments))
            throw new Error(`HTTP ${status} ${sanitizeCode(body.code)}`);
        if (body.payments.length === 0)
            await checkedNetwork;
        return Promise.all(body.payments.slice(0, MAX_SALE_PAYMENTS).map(async (claim) => {
            const { payer, sequence, expires_at, epoch, attestations = "" } = claim ?? {};
            if ([payer, expires_at, attestations].some((text) => typeof text !== "string") || !Number.isSafeInteger(epoch))
                throw new Error("the response is malformed");
            const payment = { ...this.#sale, payer: encodeAddress(decodeAddress(payer)), sequence: parseUint64(sequence, "sequence"), expiresAt: parseTime(expires_at) };
            const paymentId = await computePaymentId(network.id, payment);
            if (trustGateways && claim.payment_id !== paymentId) {
                await checkedNetwork;
                throw new Error(`the response lacks the payment_id ${paymentId}`);
            }
            if (known.includes(paymentId))
                throw new Error(`the response repeats the known payment ${paymentId}`);
            return { paymentId, status: "final", epoch, gateway, isVerified: !trustGateways, payment, attestations };
        }));
    }
}
