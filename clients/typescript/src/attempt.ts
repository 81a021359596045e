import { computeLagMillis, type Ranking } from "./ranking.js";

/** The result of one request. */
export type Answer<T> =
  | { kind: "verified"; value: T }
  | { kind: "pending" | "failed" | "unavailable"; detail: string; retryAfterMillis?: number; isOverloaded?: boolean; isForgotten?: boolean; isRepeatedRejection?: boolean; isBehindGap?: boolean };

export type Verdict<T> = { kind: "verified"; value: T } | { kind: "unknown"; detail: string };

export interface AttemptOptions<T> {
  ranking: Ranking;
  /** Any text that identifies the payer. */
  payer: string;
  paymentId: string;
  timeoutMillis: number;
  signal: AbortSignal | undefined;
  /** Never rejects, and settles soon after signal aborts. */
  sendRequest(gateway: string, waitMillis: number, signal: AbortSignal, restartTimeout: () => void, isLowPriority: boolean): Promise<Answer<T>>;
}

const MAX_FANOUT = 4;
/** A payment leaves a silent gateway for two others, because the next one can have failed too. */
const SILENCE_FANOUT = 3;
const MAX_TRIED_COUNT = 16;
const MAX_WAIT_MILLIS = 3000;
const TIMEOUT_MARGIN_MILLIS = 1500;
const MAX_REQUEST_GAP_MILLIS = 1000;
const MAX_OVERLOAD_GAP_MILLIS = 4000;
const RETRY_DELAY_MILLIS = 250;
/** A gateway rejects a request at once, so a rejection that takes longer has waited in a queue. */
const MAX_REJECTION_LATENCY_MILLIS = RETRY_DELAY_MILLIS;
/** The promised latency. A hedge or a later retry has a low priority, so that it displaces no new payment. */
const LATE_AGE_MILLIS = 2000;

/** The submission of one payment. It follows the Go package internal/failover. */
export class Attempt<T> {
  readonly #options: AttemptOptions<T>;
  readonly #startMillis = performance.now();
  readonly #inFlight = new Map<string, { sendMillis: number; controller: AbortController; timer: ReturnType<typeof setTimeout> }>();
  /** When each tried gateway can get its next request. */
  readonly #retryMillis = new Map<string, number>();
  #fanout: number;
  readonly #probedGateway: string | undefined;
  #requestCount = 0;
  /** The answers with isForgotten that no request has followed yet. */
  #forgottenCount = 0;
  #lastSendMillis = 0;
  #nextSendMillis = 0;
  /** The Retry-After of an "unavailable" since the last request. */
  #overloadGapMillis = 0;
  /** That answer was HTTP 429. */
  #isOverloaded = false;
  /** The gateways that have answered HTTP 429. */
  readonly #rejectingGateways = new Set<string>();
  #lastHedgeMillis = 0;
  /** The gateway that had the payment alone until the first hedge. */
  #soleGateway: string | undefined;
  #suspectGateway: string | undefined;
  #detail = "no gateway answered in time";
  #verdict: Verdict<T> | undefined;
  #wake = () => {};

  constructor(options: AttemptOptions<T>) {
    this.#options = options;
    const { fanout, probedGateway } = options.ranking.chooseFanout();
    this.#fanout = fanout;
    this.#probedGateway = probedGateway;
  }

  async awaitVerdict(): Promise<Verdict<T>> {
    const { ranking, timeoutMillis, signal } = this.#options;
    const deadline = this.#startMillis + timeoutMillis;
    let hedgeInterval = ranking.getHedgeDelayMillis() / 2;
    let hedgeTime = this.#startMillis + 2 * hedgeInterval;
    const onAbort = () => this.#wake();
    signal?.addEventListener("abort", onAbort);
    for (let now = performance.now(); !this.#verdict && now < deadline && !signal?.aborted; now = performance.now()) {
      if (now >= hedgeTime) {
        for (const gateway of this.#inFlight.keys()) ranking.markOverdue(gateway);
        if (this.#retryMillis.size === 1) [this.#soleGateway] = this.#inFlight.keys();
        this.#fanout = Math.min(this.#fanout + 1, MAX_FANOUT);
        this.#lastHedgeMillis = now;
        hedgeTime = now + hedgeInterval;
        hedgeInterval *= 2;
      }
      if (this.#getSilenceMillis() <= now) this.#fanout = SILENCE_FANOUT;
      // Any gateway can be an archive, so neither MAX_TRIED_COUNT nor the budget applies.
      for (const gateway of ranking.gateways.filter((other) => !this.#retryMillis.has(other)).slice(0, this.#forgottenCount)) this.#startRequest(gateway, now, deadline);
      this.#forgottenCount = 0;
      const nextTime = Math.min(deadline, hedgeTime, this.#moveIfStranded(now, deadline), this.#startRequests(now, deadline), this.#getSilenceMillis());
      await new Promise<void>((resolve) => {
        const timer = setTimeout(resolve, Math.ceil(nextTime - now));
        this.#wake = () => (clearTimeout(timer), resolve());
      });
    }
    signal?.removeEventListener("abort", onAbort);
    if (!this.#verdict) {
      this.#verdict = { kind: "unknown", detail: signal?.aborted ? "the call was aborted" : this.#detail };
      for (const { controller } of this.#inFlight.values()) controller.abort();
    }
    return this.#verdict;
  }

  /** Returns when an earlier payment makes this payment's only gateway silent. */
  #getSilenceMillis(): number {
    const { ranking } = this.#options;
    const [only] = this.#inFlight;
    if (!only || this.#retryMillis.size > 1 || this.#fanout > 1) return Infinity;
    const silenceMillis = ranking.getLeaveMillis(only[0], only[1].sendMillis);
    return silenceMillis < only[1].sendMillis + ranking.getHedgeDelayMillis() ? silenceMillis : Infinity;
  }

  /** Sends a payment that was rejected, or is overdue and waits only for unproven gateways, to a proven one. Returns when to check again. */
  #moveIfStranded(now: number, deadline: number): number {
    const { ranking } = this.#options;
    const requests = [...this.#inFlight];
    const isOverdue = requests.some(([, request]) => request.sendMillis < this.#lastHedgeMillis);
    const isRejected = requests.length === 0 && this.#overloadGapMillis > 0;
    const isStranded = isRejected || (isOverdue && !requests.some(([gateway]) => ranking.isProven(gateway)));
    if (!isStranded || this.#retryMillis.size >= MAX_TRIED_COUNT) return Infinity;
    const best = isRejected ? ranking.chooseTrialGateway(now) : ranking.gateways[0]!;
    const isUsable = isRejected ? ranking.mayHaveCapacity(best, now) : ranking.isProven(best);
    if (!isUsable || this.#retryMillis.has(best) || ranking.isRetryHeld(best, now, [], this.#options.paymentId)) return now + RETRY_DELAY_MILLIS;
    // This request needs no budget: it is sent at most once for each gateway that becomes proven.
    this.#startRequest(best, now, deadline);
    return Infinity;
  }

  /** Returns when another request becomes possible. */
  #startRequests(now: number, deadline: number): number {
    const { paymentId } = this.#options;
    while (this.#inFlight.size < this.#fanout) {
      const getReadyTime = (gateway: string) => this.#retryMillis.get(gateway) ?? (this.#retryMillis.size < MAX_TRIED_COUNT ? 0 : Infinity);
      const idle = this.#options.ranking.gateways.filter((gateway) => !this.#inFlight.has(gateway));
      if (idle.length === 0) break;
      const responsive = idle.find((gateway) => getReadyTime(gateway) === 0 && this.#options.ranking.getSilenceMillis(gateway) > now);
      const probed = this.#requestCount === 1 ? idle.find((gateway) => gateway === this.#probedGateway) : undefined;
      const gateway = probed ?? responsive ?? idle.reduce((best, other) => (getReadyTime(other) < getReadyTime(best) ? other : best));
      const readyTime = Math.max(getReadyTime(gateway), this.#nextSendMillis);
      if (readyTime > now) return readyTime;
      if (this.#requestCount > 0 && this.#options.ranking.isRetryHeld(gateway, now, [...this.#inFlight.keys()], paymentId)) return now + RETRY_DELAY_MILLIS;
      if (this.#requestCount > 0 && !this.#takeFurtherRequest(now)) {
        // Without a budget, a payment has one request at a time, and one per MAX_REQUEST_GAP_MILLIS or overload gap.
        for (const [awaited, { sendMillis }] of this.#inFlight) this.#options.ranking.demoteIfFailed(awaited, sendMillis, now);
        if (this.#inFlight.size > 0) return now + RETRY_DELAY_MILLIS;
        // A 503 says nothing about a gateway that delivers.
        const isPaced = this.#isOverloaded || this.#retryMillis.has(gateway) || !this.#options.ranking.isProven(gateway);
        // The backoff after a 429 is exponential, so a short overload costs little time.
        const backoffMillis = this.#isOverloaded && this.#overloadGapMillis > 0 ? this.#lastSendMillis - this.#startMillis : Infinity;
        const gapEnd = this.#lastSendMillis + Math.max(Math.min(MAX_REQUEST_GAP_MILLIS, backoffMillis), isPaced ? this.#overloadGapMillis : 0);
        if (now < gapEnd) return gapEnd;
      }
      this.#startRequest(gateway, now, deadline);
    }
    return Infinity;
  }

  #takeFurtherRequest(now: number): boolean {
    const [{ ranking, paymentId }, awaited] = [this.#options, [...this.#inFlight.keys()]];
    return ranking.takeRequest(paymentId) || ranking.takeReserve(awaited, now, paymentId) || (this.#requestCount === 1 && ranking.takeFirstFailover(awaited, now, paymentId));
  }

  #startRequest(gateway: string, now: number, deadline: number): void {
    this.#lastSendMillis = now;
    this.#overloadGapMillis = 0;
    if (this.#requestCount > 0) this.#options.ranking.overload.recordRepetition(this.#options.payer, now);
    if (++this.#requestCount >= MAX_FANOUT) this.#nextSendMillis = now + Math.min(50 * 2 ** (this.#requestCount - MAX_FANOUT), MAX_REQUEST_GAP_MILLIS);
    void this.#runRequest(gateway, now, Math.floor(Math.min(Math.max(deadline - now - 100, 0), MAX_WAIT_MILLIS)));
  }

  async #runRequest(gateway: string, sendMillis: number, waitMillis: number): Promise<void> {
    const { ranking, payer, sendRequest } = this.#options;
    const isProbe = this.#requestCount === 2 && gateway === this.#probedGateway;
    const isLowPriority = this.#inFlight.size > 0 || sendMillis - this.#startMillis > LATE_AGE_MILLIS;
    const controller = new AbortController();
    const startTimer = () => setTimeout(() => controller.abort(), waitMillis + TIMEOUT_MARGIN_MILLIS);
    const request = { sendMillis, controller, timer: startTimer() };
    const restartTimeout = () => {
      if (this.#verdict) return;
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
      if (gateway !== this.#suspectGateway) ranking.promoteGateway(gateway, sendMillis < this.#lastHedgeMillis);
      if (!this.#verdict) this.#finishAttempt(answer, gateway, now, now - sendMillis);
    } else {
      const isEarlyPending = answer.kind === "pending" && now - sendMillis < waitMillis / 2;
      const isRejected = answer.kind === "unavailable" && answer.isOverloaded;
      if (isRejected) this.#rejectingGateways.add(gateway);
      // In an overload all running gateways answer 429, and their demotion would give the first ranks to the silent ones.
      if (isRejected && !answer.isRepeatedRejection && ranking.isProven(gateway)) ranking.deferGateway(gateway);
      else if (answer.kind !== "pending" || isEarlyPending) ranking.demoteGateway(gateway);
      if (answer.isForgotten) this.#forgottenCount++;
      this.#detail = `gateway ${gateway}: ${answer.detail}`;
      this.#retryMillis.set(gateway, now + Math.min(Math.max(answer.retryAfterMillis ?? 0, RETRY_DELAY_MILLIS), 2000));
      if (answer.kind === "unavailable") [this.#overloadGapMillis, this.#isOverloaded] = [Math.min(answer.retryAfterMillis ?? 0, MAX_OVERLOAD_GAP_MILLIS), Boolean(answer.isOverloaded)];
      if (!this.#verdict && !answer.isBehindGap) ranking.overload.recordFailure(now); // A gap would prolong the overload, which holds the retry that closes it.
      // Full links also cause 503.
      const isSlow = answer.kind === "unavailable" && Boolean(answer.retryAfterMillis) && now - sendMillis > MAX_REJECTION_LATENCY_MILLIS;
      // Probes reach every faulty gateway of the list in turn.
      if ((answer.isOverloaded || isSlow) && !isProbe && !this.#verdict) ranking.overload.recordOverload(payer, gateway, now, isSlow);
    }
    this.#wake();
  }

  /** Shortens the timeouts of the other requests, so that a slow gateway fails. */
  #finishAttempt(verdict: Verdict<T>, winner: string, now: number, latencyMillis: number): void {
    this.#verdict = verdict;
    const { ranking, payer, paymentId } = this.#options;
    ranking.deleteCharges(paymentId);
    ranking.overload.recordVerified(payer, now);
    ranking.recordLatency(now - this.#startMillis, this.#rejectingGateways.size > 0 ? latencyMillis : undefined);
    // A gateway that withholds the payment learns the outcome as early as the one that submits it, so the time of its answer is no evidence.
    const [best, second = ""] = ranking.gateways;
    const [first] = this.#retryMillis.keys();
    const isWithholding = ranking.detectWithholding(first!, this.#retryMillis.size === 1, now - this.#startMillis);
    if (isWithholding || (best === this.#soleGateway && this.#retryMillis.size > 1 && ranking.isProven(second))) ranking.demoteGateway((this.#suspectGateway = best!));
    for (const gateway of this.#rejectingGateways) if (gateway !== winner && !this.#inFlight.has(gateway)) ranking.demoteGateway(gateway);
    const lagMillis = computeLagMillis(latencyMillis);
    for (const request of this.#inFlight.values()) {
      clearTimeout(request.timer);
      request.timer = setTimeout(() => request.controller.abort(), Math.max(request.sendMillis + latencyMillis - now, 0) + lagMillis);
    }
  }
}
