import { OverloadMeter } from "./overload.js";
const INITIAL_HEDGE_DELAY_MILLIS = 700;
const MAX_HEDGE_DELAY_MILLIS = 3000;
const LATENCY_WINDOW_SIZE = 128;
const MIN_LATENCY_COUNT = 16;
const P95_FACTOR = 1.125;
const MAX_MEDIAN_FACTOR = 2;
const PROBE_INTERVAL = 32;
const MAX_IDLE_MILLIS = 5 * 60_000;
const MAX_REQUEST_BALANCE = 32;
const MAX_UNRESTRICTED_CHARGES = 8;
const PROTECTED_BALANCE = MAX_REQUEST_BALANCE / 2;
const MAX_CHARGED_PAYMENT_COUNT = 1024;
const FIRST_FAILOVER_INTERVAL_MILLIS = 1000;
const PAYMENT_CREDIT = 0.1;
const ON_TIME_CREDIT = 0.4;
const ON_TIME_FACTOR = 2;
const MAX_PROMPT_AGE_MILLIS = 500;
const MAX_PROMPT_LATENCY_MILLIS = 1000;
const MAX_LOOKUPS_PER_SECOND = 20;
export function computeLagMillis(latencyMillis) {
    return Math.min(Math.max(latencyMillis / 3, 100), 300);
}
export class Ranking {
    gateways;
    overload;
    #proven = new Set();
    #overdue = new Set();
    #unanswered = new Map();
    #answerMillis = new Map();
    #promptMillis = new Map();
    #latencies = [];
    #solo = { gateway: "", latencies: [] };
    #lastVerifiedMillis = 0;
    #lastPromptStartMillis = -Infinity;
    #paymentCount = 0;
    #lookupWindow = { second: 0, count: 0 };
    #requestBalance = MAX_REQUEST_BALANCE;
    #reserveBalance = MAX_REQUEST_BALANCE;
    #chargeCounts = new Map();
    #firstFailoverMillis = -Infinity;
    constructor(gateways) {
        this.gateways = gateways;
        this.overload = new OverloadMeter(gateways.length);
    }
    chooseFanout() {
        this.#addCredit(PAYMENT_CREDIT);
        const first = this.gateways[0];
        if (!this.#proven.has(first) || (this.#overdue.has(first) && this.#overdue.has(this.gateways[1] ?? "")))
            return { fanout: 3 };
        const isProbeDue = ++this.#paymentCount % PROBE_INTERVAL === 0;
        if (this.#overdue.has(first) || performance.now() - this.#lastVerifiedMillis > MAX_IDLE_MILLIS)
            return { fanout: 2 };
        return isProbeDue ? { fanout: 2, probedGateway: this.gateways[1 + Math.floor(Math.random() * (this.gateways.length - 1))] } : { fanout: 1 };
    }
    detectWithholding(gateway, isSolo, latencyMillis) {
        if (gateway !== this.gateways[0])
            return false;
        if (gateway !== this.#solo.gateway)
            this.#solo = { gateway, latencies: [] };
        const { latencies } = this.#solo;
        if (isSolo && latencies.push(latencyMillis) > MIN_LATENCY_COUNT)
            latencies.shift();
        if (isSolo || latencies.length < MIN_LATENCY_COUNT)
            return false;
        const isSlower = latencies.reduce((sum, millis) => sum + millis) / MIN_LATENCY_COUNT > latencyMillis + 2 * computeLagMillis(latencyMillis);
        if (isSlower)
            latencies.length = 0;
        return isSlower;
    }
    isRetryHeld(gateway, nowMillis, awaitedGateways = [], paymentId) {
        const hasBalance = this.#mayCharge(this.#requestBalance, paymentId) || this.#mayTakeReserve(awaitedGateways, nowMillis, paymentId);
        if (hasBalance && this.overload.isReportedOnlyByOthers(gateway) && !this.#suspectsFullLinks(nowMillis))
            return false;
        return this.overload.isRetryHeld(nowMillis, () => this.#isAnyGatewaySilent(nowMillis)) && (this.overload.areLinksFull(nowMillis) || !this.mayHaveCapacity(gateway, nowMillis));
    }
    mayHaveCapacity(gateway, nowMillis) {
        const isPrompt = nowMillis - (this.#promptMillis.get(gateway) ?? -Infinity) <= MAX_PROMPT_AGE_MILLIS;
        return this.overload.isReportedOnlyByOthers(gateway) && (isPrompt || !this.#unanswered.get(gateway)?.length);
    }
    chooseTrialGateway(nowMillis) {
        const isSelected = (gateway) => this.#answerMillis.has(gateway) || this.overload.hasSlowReport(nowMillis) || this.mayHaveCapacity(gateway, nowMillis);
        return this.gateways.slice(0, 3).find(isSelected) ?? this.gateways[0];
    }
    recordOutcome(gateway, sendMillis, nowMillis) {
        if (nowMillis - sendMillis <= Math.min(this.getHedgeDelayMillis(), MAX_PROMPT_LATENCY_MILLIS))
            this.#promptMillis.set(gateway, nowMillis);
    }
    takeRequest(paymentId) {
        if (!this.#mayCharge(this.#requestBalance, paymentId))
            return false;
        this.#requestBalance--;
        this.#recordCharge(paymentId);
        return true;
    }
    #mayCharge(balance, paymentId = "") {
        return balance >= ((this.#chargeCounts.get(paymentId) ?? 0) >= MAX_UNRESTRICTED_CHARGES ? PROTECTED_BALANCE + 1 : 1);
    }
    #recordCharge(paymentId) {
        if (this.#chargeCounts.size === MAX_CHARGED_PAYMENT_COUNT)
            this.#chargeCounts.clear();
        if (paymentId)
            this.#chargeCounts.set(paymentId, (this.#chargeCounts.get(paymentId) ?? 0) + 1);
    }
    deleteCharges(paymentId) {
        this.#chargeCounts.delete(paymentId);
    }
    takeLookup() {
        const second = Math.floor(performance.now() / 1000);
        if (second !== this.#lookupWindow.second)
            this.#lookupWindow = { second, count: 0 };
        return ++this.#lookupWindow.count <= MAX_LOOKUPS_PER_SECOND;
    }
    getHedgeDelayMillis() {
        const sorted = Float64Array.from(this.#latencies).sort();
        if (sorted.length < MIN_LATENCY_COUNT)
            return Math.min(Math.max(1.5 * (sorted[0] ?? 0), INITIAL_HEDGE_DELAY_MILLIS), MAX_HEDGE_DELAY_MILLIS);
        const newest = Float64Array.from(this.#latencies.slice(-MIN_LATENCY_COUNT)).sort();
        const delayMillis = Math.min(P95_FACTOR * sorted[Math.floor(sorted.length * 0.95)], MAX_MEDIAN_FACTOR * newest[MIN_LATENCY_COUNT / 2]);
        return Math.min(Math.max(delayMillis, 50), MAX_HEDGE_DELAY_MILLIS);
    }
    recordLatency(latencyMillis, admittedMillis = latencyMillis) {
        if (latencyMillis <= Math.min(ON_TIME_FACTOR * this.getHedgeDelayMillis(), MAX_HEDGE_DELAY_MILLIS)) {
            this.#addCredit(ON_TIME_CREDIT);
            this.#reserveBalance = Math.min(this.#reserveBalance + ON_TIME_CREDIT, MAX_REQUEST_BALANCE);
        }
        this.#lastVerifiedMillis = performance.now();
        if (latencyMillis <= this.getHedgeDelayMillis())
            this.#lastPromptStartMillis = Math.max(this.#lastPromptStartMillis, this.#lastVerifiedMillis - latencyMillis);
        if (this.#latencies.push(admittedMillis) > LATENCY_WINDOW_SIZE)
            this.#latencies.shift();
    }
    recordRequest(gateway, sendMillis) {
        if (!this.#unanswered.has(gateway))
            this.#unanswered.set(gateway, []);
        this.#unanswered.get(gateway).push(sendMillis);
    }
    recordAnswer(gateway, sendMillis, nowMillis) {
        this.#answerMillis.set(gateway, nowMillis);
        const unanswered = this.#unanswered.get(gateway) ?? [];
        while (unanswered.length > 0 && unanswered[0] <= sendMillis)
            unanswered.shift();
    }
    getSilenceMillis(gateway) {
        const oldestMillis = this.#unanswered.get(gateway)?.[0];
        if (oldestMillis === undefined)
            return Infinity;
        const delayMillis = this.getHedgeDelayMillis();
        return Math.max(oldestMillis + delayMillis, (this.#answerMillis.get(gateway) ?? -Infinity) + delayMillis / 2);
    }
    getLeaveMillis(gateway, sendMillis) {
        const delayMillis = this.getHedgeDelayMillis();
        const oldestMillis = this.#unanswered.get(gateway)?.[0] ?? Infinity;
        return Math.min(this.getSilenceMillis(gateway), Math.max(oldestMillis + delayMillis, sendMillis + delayMillis / 2));
    }
    #awaitsSilentGateway(awaitedGateways, nowMillis) {
        const silentCount = awaitedGateways.filter((gateway) => this.getSilenceMillis(gateway) <= nowMillis).length;
        return silentCount > 0 && awaitedGateways.length - silentCount <= 1;
    }
    #mayTakeReserve(awaitedGateways, nowMillis, paymentId) {
        return this.#mayCharge(this.#reserveBalance, paymentId) && this.#awaitsSilentGateway(awaitedGateways, nowMillis);
    }
    takeFirstFailover(awaitedGateways, nowMillis, paymentId = "") {
        if (this.#chargeCounts.has(paymentId) || nowMillis - this.#firstFailoverMillis < FIRST_FAILOVER_INTERVAL_MILLIS || !this.#awaitsSilentGateway(awaitedGateways, nowMillis))
            return false;
        this.#firstFailoverMillis = nowMillis;
        this.#recordCharge(paymentId);
        return true;
    }
    takeReserve(awaitedGateways, nowMillis, paymentId) {
        if (!this.#mayTakeReserve(awaitedGateways, nowMillis, paymentId))
            return false;
        this.#reserveBalance--;
        this.#recordCharge(paymentId);
        return true;
    }
    demoteIfFailed(gateway, sendMillis, nowMillis) {
        if (this.#lastPromptStartMillis > sendMillis && this.getSilenceMillis(gateway) <= nowMillis)
            this.demoteGateway(gateway);
    }
    markOverdue(gateway) {
        if (this.#proven.size === 0)
            this.demoteGateway(gateway);
        else
            this.#overdue.add(gateway);
    }
    promoteGateway(gateway, isOverdue) {
        if (!this.#proven.has(gateway))
            this.#moveGateway(gateway, this.#proven.size);
        this.#proven.add(gateway);
        if (!isOverdue)
            this.#overdue.delete(gateway);
    }
    isProven(gateway) {
        return this.#proven.has(gateway);
    }
    deferGateway(gateway) {
        this.#moveGateway(gateway, this.#proven.size - 1);
    }
    demoteGateway(gateway) {
        this.#moveGateway(gateway, this.gateways.length);
        this.#proven.delete(gateway);
        this.#overdue.delete(gateway);
    }
    #isAnyGatewaySilent(nowMillis) {
        return this.gateways.some((gateway) => this.getSilenceMillis(gateway) <= nowMillis);
    }
    #suspectsFullLinks(nowMillis) {
        const hasSlowReport = this.overload.hasSlowReport(nowMillis);
        return this.overload.areLinksFull(nowMillis) || this.gateways.some((gateway) => (hasSlowReport || this.#answerMillis.has(gateway)) && this.getSilenceMillis(gateway) <= nowMillis);
    }
    #addCredit(credit) {
        this.#requestBalance = Math.min(this.#requestBalance + credit, MAX_REQUEST_BALANCE);
    }
    #moveGateway(gateway, rank) {
        this.gateways.splice(this.gateways.indexOf(gateway), 1);
        this.gateways.splice(rank, 0, gateway);
    }
}
