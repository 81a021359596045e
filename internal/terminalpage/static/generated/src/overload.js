const MIN_OVERLOADED_GATEWAYS = 3;
const OVERLOAD_MILLIS = 5000;
const WINDOW_MILLIS = 1000;
export class OverloadMeter {
    #payerMillis = new Map();
    #gatewayMillis = new Map();
    #verifiedMillis = [];
    #gatewayCount;
    #failureMillis = -Infinity;
    #slowMillis = new Map();
    constructor(gatewayCount) {
        this.#gatewayCount = gatewayCount;
    }
    recordFailure(nowMillis) {
        this.#failureMillis = nowMillis;
    }
    recordRepetition(payer, nowMillis) {
        this.#dropExpired(nowMillis);
        setLatest(this.#payerMillis, payer, nowMillis);
    }
    recordOverload(payer, gateway, nowMillis, isSlow) {
        if (isSlow)
            setLatest(this.#slowMillis, gateway, nowMillis);
        this.recordRepetition(payer, nowMillis);
        setLatest(this.#gatewayMillis, gateway, nowMillis);
    }
    recordVerified(payer, nowMillis) {
        this.#dropExpired(nowMillis);
        this.#verifiedMillis.push(nowMillis);
        this.#payerMillis.delete(payer);
    }
    isRetryHeld(nowMillis, isAnyGatewaySilent) {
        this.#dropExpired(nowMillis);
        if (this.#gatewayMillis.size > 0 && nowMillis - this.#failureMillis >= WINDOW_MILLIS && !isAnyGatewaySilent())
            this.#gatewayMillis.clear();
        return this.#gatewayMillis.size >= Math.min(MIN_OVERLOADED_GATEWAYS, this.#gatewayCount) && this.#payerMillis.size > this.#verifiedMillis.length + 1;
    }
    hasSlowReport(nowMillis) {
        this.#dropExpired(nowMillis);
        return this.#slowMillis.size > 0;
    }
    areLinksFull(nowMillis) {
        return this.hasSlowReport(nowMillis) && this.#slowMillis.size >= Math.min(MIN_OVERLOADED_GATEWAYS, this.#gatewayCount);
    }
    isReportedOnlyByOthers(gateway) {
        return this.#gatewayMillis.size > 0 && !this.#gatewayMillis.has(gateway);
    }
    #dropExpired(nowMillis) {
        deleteBefore(this.#payerMillis, nowMillis - WINDOW_MILLIS);
        deleteBefore(this.#gatewayMillis, nowMillis - OVERLOAD_MILLIS);
        deleteBefore(this.#slowMillis, nowMillis - OVERLOAD_MILLIS);
        while ((this.#verifiedMillis[0] ?? Infinity) < nowMillis - WINDOW_MILLIS)
            this.#verifiedMillis.shift();
    }
}
function setLatest(times, key, nowMillis) {
    times.delete(key);
    times.set(key, nowMillis);
}
function deleteBefore(times, limitMillis) {
    for (const [key, millis] of times) {
        if (millis >= limitMillis)
            return;
        times.delete(key);
    }
}
