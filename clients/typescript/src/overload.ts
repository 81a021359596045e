/** This many gateways, or all of a shorter list, must have reported an overload within OVERLOAD_MILLIS. One or two can be faulty. */
const MIN_OVERLOADED_GATEWAYS = 3;
const OVERLOAD_MILLIS = 5000;
const WINDOW_MILLIS = 1000;

/** Limits the repeated requests of all payments during an overload. It follows internal/failover/overload.go, which has the reasons. */
export class OverloadMeter {
  /** The latest decline or repetition of each payer that has had no verified payment since, oldest first. */
  readonly #payerMillis = new Map<string, number>();
  readonly #gatewayMillis = new Map<string, number>();
  readonly #verifiedMillis: number[] = [];
  readonly #gatewayCount: number;
  #failureMillis = -Infinity;
  /** The latest slow rejection of each gateway, oldest first. */
  readonly #slowMillis = new Map<string, number>();

  constructor(gatewayCount: number) {
    this.#gatewayCount = gatewayCount;
  }

  /** Notes an answer without a verified outcome. */
  recordFailure(nowMillis: number): void {
    this.#failureMillis = nowMillis;
  }

  recordRepetition(payer: string, nowMillis: number): void {
    this.#dropExpired(nowMillis);
    setLatest(this.#payerMillis, payer, nowMillis);
  }

  /** isSlow tells that the report has waited in a queue. */
  recordOverload(payer: string, gateway: string, nowMillis: number, isSlow: boolean): void {
    if (isSlow) setLatest(this.#slowMillis, gateway, nowMillis);
    this.recordRepetition(payer, nowMillis);
    setLatest(this.#gatewayMillis, gateway, nowMillis);
  }

  recordVerified(payer: string, nowMillis: number): void {
    this.#dropExpired(nowMillis);
    this.#verifiedMillis.push(nowMillis);
    this.#payerMillis.delete(payer);
  }

  /** Reports whether an overload forbids every request but a payment's first. It ends early if no request fails and no gateway is silent. */
  isRetryHeld(nowMillis: number, isAnyGatewaySilent: () => boolean): boolean {
    this.#dropExpired(nowMillis);
    if (this.#gatewayMillis.size > 0 && nowMillis - this.#failureMillis >= WINDOW_MILLIS && !isAnyGatewaySilent()) this.#gatewayMillis.clear();
    return this.#gatewayMillis.size >= Math.min(MIN_OVERLOADED_GATEWAYS, this.#gatewayCount) && this.#payerMillis.size > this.#verifiedMillis.length + 1;
  }

  hasSlowReport(nowMillis: number): boolean {
    this.#dropExpired(nowMillis);
    return this.#slowMillis.size > 0;
  }

  /** Reports whether the rejections of several gateways have waited in queues. Every further request then displaces useful traffic. */
  areLinksFull(nowMillis: number): boolean {
    return this.hasSlowReport(nowMillis) && this.#slowMillis.size >= Math.min(MIN_OVERLOADED_GATEWAYS, this.#gatewayCount);
  }

  isReportedOnlyByOthers(gateway: string): boolean {
    return this.#gatewayMillis.size > 0 && !this.#gatewayMillis.has(gateway);
  }

  #dropExpired(nowMillis: number): void {
    deleteBefore(this.#payerMillis, nowMillis - WINDOW_MILLIS);
    deleteBefore(this.#gatewayMillis, nowMillis - OVERLOAD_MILLIS);
    deleteBefore(this.#slowMillis, nowMillis - OVERLOAD_MILLIS);
    while ((this.#verifiedMillis[0] ?? Infinity) < nowMillis - WINDOW_MILLIS) this.#verifiedMillis.shift();
  }
}

function setLatest(times: Map<string, number>, key: string, nowMillis: number): void {
  times.delete(key);
  times.set(key, nowMillis);
}

function deleteBefore(times: Map<string, number>, limitMillis: number): void {
  for (const [key, millis] of times) {
    if (millis >= limitMillis) return;
    times.delete(key);
  }
}
