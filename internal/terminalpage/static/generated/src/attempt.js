import { computeLagMillis } from "./ranking.js";
const MAX_FANOUT = 4;
const SILENCE_FANOUT = 3;
const MAX_TRIED_COUNT = 16;
const MAX_WAIT_MILLIS = 3000;
const TIMEOUT_MARGIN_MILLIS = 1500;
const MAX_REQUEST_GAP_MILLIS = 1000;
const MAX_OVERLOAD_GAP_MILLIS = 4000;
const RETRY_DELAY_MILLIS = 250;
const MAX_REJECTION_LATENCY_MILLIS = RETRY_DELAY_MILLIS;
const LATE_AGE_MILLIS = 2000;
export class Attempt {
    #options;
    #startMillis = performance.now();
    #inFlight = new Map();
    #retryMillis = new Map();
    #fanout;
    #probedGateway;
    #requestCount = 0;
    #forgottenCount = 0;
    #lastSendMillis = 0;
    #nextSendMillis = 0;
    #overloadGapMillis = 0;
    #isOverloaded = false;
    #rejectingGateways = new Set();
    #lastHedgeMillis = 0;
    #soleGateway;
    #suspectGateway;
    #detail = "no gateway answered in time";
    #verdict;
    #wake = () => { };
    constructor(options) {
        this.#options = options;
        const { fanout, probedGateway } = options.ranking.chooseFanout();
        this.#fanout = fanout;
        this.#probedGateway = probedGateway;
    }
    async awaitVerdict() {
        const { ranking, timeoutMillis, signal } = this.#options;
        const deadline = this.#startMillis + timeoutMillis;
        let hedgeInterval = ranking.getHedgeDelayMillis() / 2;
        let hedgeTime = this.#startMillis + 2 * hedgeInterval;
        const onAbort = () => this.#wake();
        signal?.addEventListener("abort", onAbort);
        for (let now = performance.now(); !this.#verdict && now < deadline && !signal?.aborted; now = performance.now()) {
            if (now >= hedgeTime) {
                for (const gateway of this.#inFlight.keys())
                    ranking.markOverdue(gateway);
                if (this.#retryMillis.size === 1)
                    [this.#soleGateway] = this.#inFlight.keys();
                this.#fanout = Math.min(this.#fanout + 1, MAX_FANOUT);
                this.#lastHedgeMillis = now;
                hedgeTime = now + hedgeInterval;
                hedgeInterval *= 2;
            }
            if (this.#getSilenceMillis() <= now)
                this.#fanout = SILENCE_FANOUT;
            for (const gateway of ranking.gateways.filter((other) => !this.#retryMillis.has(other)).slice(0, this.#forgottenCount))
                this.#startRequest(gateway, now, deadline);
            this.#forgottenCount = 0;
            const nextTime = Math.min(deadline, hedgeTime, this.#moveIfStranded(now, deadline), this.#startRequests(now, deadline), this.#getSilenceMillis());
            await new Promise((resolve) => {
                const timer = setTimeout(resolve, Math.ceil(nextTime - now));
                this.#wake = () => (clearTimeout(timer), resolve());
            });
        }
        signal?.removeEventListener("abort", onAbort);
        if (!this.#verdict) {
            this.#verdict = { kind: "unknown", detail: signal?.aborted ? "the call was aborted" : this.#detail };
            for (const { controller } of this.#inFlight.values())
                controller.abort();
        }
        return this.#verdict;
    }
    #getSilenceMillis() {
        const { ranking } = this.#options;
        const [only] = this.#inFlight;
        if (!only || this.#retryMillis.size > 1 || this.#fanout > 1)
            return Infinity;
        const silenceMillis = ranking.getLeaveMillis(only[0], only[1].sendMillis);
        return silenceMillis < only[1].sendMillis + ranking.getHedgeDelayMillis() ? silenceMillis : Infinity;
    }
    #moveIfStranded(now, deadline) {
        const { ranking } = this.#options;
        const requests = [...this.#inFlight];
        const isOverdue = requests.some(([, request]) => request.sendMillis < this.#lastHedgeMillis);
        const isRejected = requests.length === 0 && this.#overloadGapMillis > 0;
        const isStranded = isRejected || (isOverdue && !requests.some(([gateway]) => ranking.isProven(gateway)));
        if (!isStranded || this.#retryMillis.size >= MAX_TRIED_COUNT)
            return Infinity;
        const best = isRejected ? ranking.chooseTrialGateway(now) : ranking.gateways[0];
        const isUsable = isRejected ? ranking.mayHaveCapacity(best, now) : ranking.isProven(best);
        if (!isUsable || this.#retryMillis.has(best) || ranking.isRetryHeld(best, now, [], this.#options.paymentId))
            return now + RETRY_DELAY_MILLIS;
        this.#startRequest(best, now, deadline);
        return Infinity;
    }
    #startRequests(now, deadline) {
        const { paymentId } = this.#options;
        while (this.#inFlight.size < this.#fanout) {
            const getReadyTime = (gateway) => this.#retryMillis.get(gateway) ?? (this.#retryMillis.size < MAX_TRIED_COUNT ? 0 : Infinity);
            const idle = this.#options.ranking.gateways.filter((gateway) => !this.#inFlight.has(gateway));
            if (idle.length === 0)
                break;
            const responsive = idle.find((gateway) => getReadyTime(gateway) === 0 && this.#options.ranking.getSilenceMillis(gateway) > now);
            const probed = this.#requestCount === 1 ? idle.find((gateway) => gateway === this.#probedGateway) : undefined;
            const gateway = probed ?? responsive ?? idle.reduce((best, other) => (getReadyTime(other) < getReadyTime(best) ? other : best));
            const readyTime = Math.max(getReadyTime(gateway), this.#nextSendMillis);
            if (readyTime > now)
                return readyTime;
            if (this.#requestCount > 0 && this.#options.ranking.isRetryHeld(gateway, now, [...this.#inFlight.keys()], paymentId))
                return now + RETRY_DELAY_MILLIS;
            if (this.#requestCount > 0 && !this.#takeFurtherRequest(now)) {
                for (const [awaited, { sendMillis }] of this.#inFlight)
                    this.#options.ranking.demoteIfFailed(awaited, sendMillis, now);
                if (this.#inFlight.size > 0)
                    return now + RETRY_DELAY_MILLIS;
                const isPaced = this.#isOverloaded || this.#retryMillis.has(gateway) || !this.#options.ranking.isProven(gateway);
                const backoffMillis = this.#isOverloaded && this.#overloadGapMillis > 0 ? this.#lastSendMillis - this.#startMillis : Infinity;
                const gapEnd = this.#lastSendMillis + Math.max(Math.min(MAX_REQUEST_GAP_MILLIS, backoffMillis), isPaced ? this.#overloadGapMillis : 0);
                if (now < gapEnd)
                    return gapEnd;
            }
            this.#startRequest(gateway, now, deadline);
        }
        return Infinity;
    }
    #takeFurtherRequest(now) {
        const [{ ranking, paymentId }, awaited] = [this.#options, [...this.#inFlight.keys()]];
        return ranking.takeRequest(paymentId) || ranking.takeReserve(awaited, now, paymentId) || (this.#requestCount === 1 && ranking.takeFirstFailover(awaited, now, paymentId));
    }
    #startRequest(gateway, now, deadline) {
        this.#lastSendMillis = now;
        this.#overloadGapMillis = 0;
        if (this.#requestCount > 0)
            this.#options.ranking.overload.recordRepetition(this.#options.payer, now);
        if (++this.#requestCount >= MAX_FANOUT)
            this.#nextSendMillis = now + Math.min(50 * 2 ** (this.#requestCount - MAX_FANOUT), MAX_REQUEST_GAP_MILLIS);
        void this.#runRequest(gateway, now, Math.floor(Math.min(Math.max(deadline - now - 100, 0), MAX_WAIT_MILLIS)));
    }
    async #runRequest(gateway, sendMillis, waitMillis) {
        const { ranking, payer, sendRequest } = this.#options;
        const isProbe = this.#requestCount === 2 && gateway === this.#probedGateway;
        const isLowPriority = this.#inFlight.size > 0 || sendMillis - this.#startMillis > LATE_AGE_MILLIS;
        const controller = new AbortController();
        const startTimer = () => setTimeout(() => controller.abort(), waitMillis + TIMEOUT_MARGIN_MILLIS);
        const request = { sendMillis, controller, timer: startTimer() };
        const restartTimeout = () => {
            if (this.#verdict)
                return;
            clearTimeout(request.timer);
            request.timer = startTimer();
        };
        this.#inFlight.set(gateway, request);
        this.#retryMillis.set(gateway, sendMillis);
        ranking.recordRequest(gateway, sendMillis);
        const answer = await sendRequest(gateway, waitMillis, controller.signal, restartTimeout, isLowPriority);
        ranking.recordAnswer(gateway, sendMillis, performance.now());
        clearTimeout(request.timer);
        this.#inFlight.delete(gateway);
        const now = performance.now();
        if (answer.kind === "verified") {
            ranking.recordOutcome(gateway, sendMillis, now);
            if (gateway !== this.#suspectGateway)
                ranking.promoteGateway(gateway, sendMillis < this.#lastHedgeMillis);
            if (!this.#verdict)
                this.#finishAttempt(answer, gateway, now, now - sendMillis);
        }
        else {
            const isEarlyPending = answer.kind === "pending" && now - sendMillis < waitMillis / 2;
            const isRejected = answer.kind === "unavailable" && answer.isOverloaded;
            if (isRejected)
                this.#rejectingGateways.add(gateway);
            if (isRejected && !answer.isRepeatedRejection && ranking.isProven(gateway))
                ranking.deferGateway(gateway);
            else if (answer.kind !== "pending" || isEarlyPending)
                ranking.demoteGateway(gateway);
            if (answer.isForgotten)
                this.#forgottenCount++;
            this.#detail = `gateway ${gateway}: ${answer.detail}`;
            this.#retryMillis.set(gateway, now + Math.min(Math.max(answer.retryAfterMillis ?? 0, RETRY_DELAY_MILLIS), 2000));
            if (answer.kind === "unavailable")
                [this.#overloadGapMillis, this.#isOverloaded] = [Math.min(answer.retryAfterMillis ?? 0, MAX_OVERLOAD_GAP_MILLIS), Boolean(answer.isOverloaded)];
            if (!this.#verdict && !answer.isBehindGap)
                ranking.overload.recordFailure(now);
            const isSlow = answer.kind === "unavailable" && Boolean(answer.retryAfterMillis) && now - sendMillis > MAX_REJECTION_LATENCY_MILLIS;
            if ((answer.isOverloaded || isSlow) && !isProbe && !this.#verdict)
                ranking.overload.recordOverload(payer, gateway, now, isSlow);
        }
        this.#wake();
    }
    #finishAttempt(verdict, winner, now, latencyMillis) {
        this.#verdict = verdict;
        const { ranking, payer, paymentId } = this.#options;
        ranking.deleteCharges(paymentId);
        ranking.overload.recordVerified(payer, now);
        ranking.recordLatency(now - this.#startMillis, this.#rejectingGateways.size > 0 ? latencyMillis : undefined);
        const [best, second = ""] = ranking.gateways;
        const [first] = this.#retryMillis.keys();
        const isWithholding = ranking.detectWithholding(first, this.#retryMillis.size === 1, now - this.#startMillis);
        if (isWithholding || (best === this.#soleGateway && this.#retryMillis.size > 1 && ranking.isProven(second)))
            ranking.demoteGateway((this.#suspectGateway = best));
        for (const gateway of this.#rejectingGateways)
            if (gateway !== winner && !this.#inFlight.has(gateway))
                ranking.demoteGateway(gateway);
        const lagMillis = computeLagMillis(latencyMillis);
        for (const request of this.#inFlight.values()) {
            clearTimeout(request.timer);
            request.timer = setTimeout(() => request.controller.abort(), Math.max(request.sendMillis + latencyMillis - now, 0) + lagMillis);
        }
    }
}
