/** These follow internal/failover/polls.go, which has the reasons. */
const MIN_INTERVAL_MILLIS = 600;
const MAX_INTERVAL_MILLIS = 2000;
const MAX_UNPACED_COUNT = 9;
const RESTART_MILLIS = 3000;

/** The answer of a gateway that is overloaded or not ready. */
export class RejectionError extends Error {
  constructor(message: string, readonly isOverloaded: boolean, readonly retryAfterMillis: number) {
    super(message);
  }
}

/** Gives the rejected requests of one wait their turns, at intervals of half of the time since the first rejection, or of the Retry-After of HTTP 429. */
export class PollSchedule {
  #firstMillis = 0;
  #latestMillis = -Infinity;
  #unpacedCount = 0;

  /** Returns the time until a request that was rejected at nowMillis may be repeated. */
  reserveTurn(nowMillis: number, isOverloaded: boolean, retryAfterMillis: number): number {
    if (nowMillis - this.#latestMillis > RESTART_MILLIS) [this.#firstMillis, this.#unpacedCount] = [nowMillis, 0];
    this.#latestMillis = Math.max(nowMillis, this.#latestMillis);
    if (++this.#unpacedCount > MAX_UNPACED_COUNT || isOverloaded) {
      this.#latestMillis += Math.min(Math.max((this.#latestMillis - this.#firstMillis) / 2, MIN_INTERVAL_MILLIS, isOverloaded ? retryAfterMillis : 0), MAX_INTERVAL_MILLIS);
      this.#unpacedCount = MAX_UNPACED_COUNT;
    }
    return this.#latestMillis - nowMillis;
  }
}
