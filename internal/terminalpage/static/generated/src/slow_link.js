import { fetchJson, runWithTimeout, waitMillis } from "./http.js";
const MAX_FAST_MILLIS = 500;
const FAST_LINK_LIFETIME_MILLIS = 120_000;
const PROOF_START_TIMEOUT_MILLIS = 3 * MAX_FAST_MILLIS;
const MIN_LARGE_BODY_BYTES = 4000;
const SLOW_VOTE_MILLIS = (((64 * 4) / 3) * 8 * 1.25) / 64;
export const MAX_SMALL_VALIDATOR_COUNT = 64;
export class LinkMeter {
    hasLargeProofs;
    #fastResponseMillis = -Infinity;
    #slowBodyGateways = new Set();
    #lastDownload = Promise.resolve();
    constructor(hasLargeProofs) {
        this.hasLargeProofs = hasLargeProofs;
    }
    getTransferMillis(quorum = 0) {
        return this.allowsConcurrentProofs() ? 0 : quorum * SLOW_VOTE_MILLIS;
    }
    runInTurn(maxWaitMillis, signal, download) {
        const previous = this.#lastDownload;
        const result = runWithTimeout(maxWaitMillis, signal, (timerSignal) => Promise.race([previous, waitMillis(maxWaitMillis, timerSignal)])).then(() => (signal.throwIfAborted(), download()));
        this.#lastDownload = result.catch(() => { }).then(() => waitMillis(1));
        return result;
    }
    hasSlowBody() {
        return this.#slowBodyGateways.size > 0;
    }
    isFast() {
        return this.#slowBodyGateways.size < 2 && performance.now() - this.#fastResponseMillis < FAST_LINK_LIFETIME_MILLIS;
    }
    allowsConcurrentProofs() {
        return !this.hasLargeProofs() || this.isFast();
    }
    async fetchJson(gateway, path, signal, body, onSlowStart) {
        const sendMillis = performance.now();
        let headerMillis = Infinity;
        const response = await fetchJson(gateway + path, signal, body, (status) => {
            headerMillis = performance.now();
            if (status === 200 && !this.isFast())
                onSlowStart?.();
        }).finally(() => {
            if (performance.now() - headerMillis > MAX_FAST_MILLIS)
                this.#slowBodyGateways.add(gateway);
        });
        const nowMillis = performance.now();
        if (response.isFromGateway && nowMillis - sendMillis <= MAX_FAST_MILLIS)
            this.#fastResponseMillis = nowMillis;
        if (response.isFromGateway && nowMillis - headerMillis <= MAX_FAST_MILLIS && response.bodyLength >= MIN_LARGE_BODY_BYTES)
            this.#slowBodyGateways.clear();
        return response;
    }
}
export class ProofLease {
    link;
    #holder;
    constructor(link) {
        this.link = link;
    }
    async runWithLease(signal, action) {
        if (this.link.allowsConcurrentProofs())
            return action(() => { });
        for (let holder; this.#holder && holder !== this.#holder && !signal.aborted;) {
            holder = this.#holder;
            const { released } = holder;
            do
                await runWithTimeout(PROOF_START_TIMEOUT_MILLIS, signal, (timerSignal) => Promise.race([released, waitMillis(PROOF_START_TIMEOUT_MILLIS, timerSignal)]));
            while (holder.isReceiving && !signal.aborted);
        }
        signal.throwIfAborted();
        let releaseLease = () => { };
        const next = (this.#holder = { released: new Promise((resolve) => (releaseLease = resolve)), isReceiving: false });
        return action(() => (next.isReceiving = true)).finally(() => setTimeout(() => ((next.isReceiving = false), releaseLease())));
    }
}
