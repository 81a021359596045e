const MIN_INTERVAL_MILLIS = 600;
const MAX_INTERVAL_MILLIS = 2000;
const MAX_UNPACED_COUNT = 9;
const RESTART_MILLIS = 3000;
export class RejectionError extends Error {
    isOverloaded;
    retryAfterMillis;
    constructor(message, isOverloaded, retryAfterMillis) {
        super(message);
        this.isOverloaded = isOverloaded;
        this.retryAfterMillis = retryAfterMillis;
    }
}
export class PollSchedule {
    #firstMillis = 0;
    #latestMillis = -Infinity;
    #unpacedCount = 0;
    reserveTurn(nowMillis, isOverloaded, retryAfterMillis) {
        if (nowMillis - this.#latestMillis > RESTART_MILLIS)
            [this.#firstMillis, this.#unpacedCount] = [nowMillis, 0];
        this.#latestMillis = Math.max(nowMillis, this.#latestMillis);
        if (++this.#unpacedCount > MAX_UNPACED_COUNT || isOverloaded) {
            this.#latestMillis += Math.min(Math.max((this.#latestMillis - this.#firstMillis) / 2, MIN_INTERVAL_MILLIS, isOverloaded ? retryAfterMillis : 0), MAX_INTERVAL_MILLIS);
            this.#unpacedCount = MAX_UNPACED_COUNT;
        }
        return this.#latestMillis - nowMillis;
    }
}
