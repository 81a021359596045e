import { OverloadMeter } from "./overload.js";

/** Until the first p95, the hedge delay is this, or 3/2 of the lowest latency if that is longer. */
const INITIAL_HEDGE_DELAY_MILLIS = 700;
const MAX_HEDGE_DELAY_MILLIS = 3000;
const LATENCY_WINDOW_SIZE = 128;
const MIN_LATENCY_COUNT = 16;
/** The hedge delay is this multiple of the p95. A second gateway needs longer than the difference to answer, and collects all attestations again. */
const P95_FACTOR = 1.125;
/** The hedge delay is at most this multiple of the median of the newest MIN_LATENCY_COUNT latencies, so that it falls soon after an outage. */
const MAX_MEDIAN_FACTOR = 2;
const PROBE_INTERVAL = 32;
const MAX_IDLE_MILLIS = 5 * 60_000;
const MAX_REQUEST_BALANCE = 32;
/** A payment without an outcome can be repeated for ever. After this many requests at the cost of the budget or the reserve, it leaves PROTECTED_BALANCE of each to the others. */
const MAX_UNRESTRICTED_CHARGES = 8;
const PROTECTED_BALANCE = MAX_REQUEST_BALANCE / 2;
const MAX_CHARGED_PAYMENT_COUNT = 1024;
/** Any number of such payments can empty both balances. So one new payment per this interval leaves a silent gateway without them. */
const FIRST_FAILOVER_INTERVAL_MILLIS = 1000;
/** Each payment earns PAYMENT_CREDIT extra requests, and ON_TIME_CREDIT more if it finishes on time. */
const PAYMENT_CREDIT = 0.1;
const ON_TIME_CREDIT = 0.4;
/** A payment is on time within ON_TIME_FACTOR hedge delays, which include a successful hedge, and within MAX_HEDGE_DELAY_MILLIS. */
const ON_TIME_FACTOR = 2;
const MAX_PROMPT_AGE_MILLIS = 500;
const MAX_PROMPT_LATENCY_MILLIS = 1000;
const MAX_LOOKUPS_PER_SECOND = 20;

/** Returns the time by which a gateway must exceed latencyMillis to be slow. */
export function computeLagMillis(latencyMillis: number): number {
  return Math.min(Math.max(latencyMillis / 3, 100), 300);
}

/** What a client has learned about its gateways. */
export class Ranking {
  /** Best first. */
  readonly gateways: string[];
  readonly overload: OverloadMeter;
  /** The gateways that have delivered a verified outcome since their last demotion. */
  readonly #proven = new Set<string>();
  readonly #overdue = new Set<string>();
  /** The send times of each gateway's requests after the latest one that it has answered, oldest first. */
  readonly #unanswered = new Map<string, number[]>();
  readonly #answerMillis = new Map<string, number>();
  /** When each gateway last delivered a verified outcome within the hedge delay. */
  readonly #promptMillis = new Map<string, number>();
  readonly #latencies: number[] = [];
  /** The latest MIN_LATENCY_COUNT latencies of the payments that one gateway had alone. */
  #solo = { gateway: "", latencies: [] as number[] };
  #lastVerifiedMillis = 0;
  /** The start of the latest payment that finished within the hedge delay. */
  #lastPromptStartMillis = -Infinity;
  #paymentCount = 0;
  #lookupWindow = { second: 0, count: 0 };
  #requestBalance = MAX_REQUEST_BALANCE;
  /** Pays, once #requestBalance is empty, for leaving silent gateways. Only payments that are on time refill it. */
  #reserveBalance = MAX_REQUEST_BALANCE;
  /** The requests at the cost of either balance, by the ID of a payment without a verified outcome. */
  readonly #chargeCounts = new Map<string, number>();
  #firstFailoverMillis = -Infinity;

  constructor(gateways: string[]) {
    this.gateways = gateways;
    this.overload = new OverloadMeter(gateways.length);
  }

  /** Returns how many gateways get the next payment at once. More than one exposes a bad gateway before a payment depends on it. */
  chooseFanout(): { fanout: number; probedGateway?: string | undefined } {
    this.#addCredit(PAYMENT_CREDIT);
    const first = this.gateways[0]!;
    if (!this.#proven.has(first) || (this.#overdue.has(first) && this.#overdue.has(this.gateways[1] ?? ""))) return { fanout: 3 };
    const isProbeDue = ++this.#paymentCount % PROBE_INTERVAL === 0;
    if (this.#overdue.has(first) || performance.now() - this.#lastVerifiedMillis > MAX_IDLE_MILLIS) return { fanout: 2 };
    // The second best gateway can be as faulty as the best one.
    return isProbeDue ? { fanout: 2, probedGateway: this.gateways[1 + Math.floor(Math.random() * (this.gateways.length - 1))] } : { fanout: 1 };
  }

  /**
   * Takes the latency of a verified payment whose first request went to gateway, and reports whether that is the best one and clearly slower alone.
   * A gateway that withholds payments can raise its delay so slowly that the hedge delay follows, and it loses no race.
   */
  detectWithholding(gateway: string, isSolo: boolean, latencyMillis: number): boolean {
    if (gateway !== this.gateways[0]) return false;
    if (gateway !== this.#solo.gateway) this.#solo = { gateway, latencies: [] };
    const { latencies } = this.#solo;
    if (isSolo && latencies.push(latencyMillis) > MIN_LATENCY_COUNT) latencies.shift();
    if (isSolo || latencies.length < MIN_LATENCY_COUNT) return false;
    const isSlower = latencies.reduce((sum, millis) => sum + millis) / MIN_LATENCY_COUNT > latencyMillis + 2 * computeLagMillis(latencyMillis);
    if (isSlower) latencies.length = 0;
    return isSlower;
  }

  /** Reports whether an overload forbids a further request to gateway of a payment that waits for awaitedGateways. */
  isRetryHeld(gateway: string, nowMillis: number, awaitedGateways: string[] = [], paymentId?: string): boolean {
    // The budget and the reserve still pay for leaving the reporters, unless a silence suggests full links.
    const hasBalance = this.#mayCharge(this.#requestBalance, paymentId) || this.#mayTakeReserve(awaitedGateways, nowMillis, paymentId);
    if (hasBalance && this.overload.isReportedOnlyByOthers(gateway) && !this.#suspectsFullLinks(nowMillis)) return false;
    return this.overload.isRetryHeld(nowMillis, () => this.#isAnyGatewaySilent(nowMillis)) && (this.overload.areLinksFull(nowMillis) || !this.mayHaveCapacity(gateway, nowMillis));
  }

  /** Reports whether only other gateways have reported an overload, while gateway has no open request or has just delivered an outcome promptly. */
  mayHaveCapacity(gateway: string, nowMillis: number): boolean {
    const isPrompt = nowMillis - (this.#promptMillis.get(gateway) ?? -Infinity) <= MAX_PROMPT_AGE_MILLIS;
    return this.overload.isReportedOnlyByOthers(gateway) && (isPrompt || !this.#unanswered.get(gateway)?.length);
  }

  /** Returns the gateway for a rejected payment without a budget: the best one, or one of the next two while the best has never answered. */
  chooseTrialGateway(nowMillis: number): string {
    const isSelected = (gateway: string) => this.#answerMillis.has(gateway) || this.overload.hasSlowReport(nowMillis) || this.mayHaveCapacity(gateway, nowMillis);
    return this.gateways.slice(0, 3).find(isSelected) ?? this.gateways[0]!;
  }

  /** Notes a verified outcome of the request that was sent at sendMillis. */
  recordOutcome(gateway: string, sendMillis: number, nowMillis: number): void {
    if (nowMillis - sendMillis <= Math.min(this.getHedgeDelayMillis(), MAX_PROMPT_LATENCY_MILLIS)) this.#promptMillis.set(gateway, nowMillis);
  }

  /** Reports whether the budget allows a hedge or a retry. Without it they would multiply the load during an overload. */
  takeRequest(paymentId?: string): boolean {
    if (!this.#mayCharge(this.#requestBalance, paymentId)) return false;
    this.#requestBalance--;
    this.#recordCharge(paymentId);
    return true;
  }

  #mayCharge(balance: number, paymentId = ""): boolean {
    return balance >= ((this.#chargeCounts.get(paymentId) ?? 0) >= MAX_UNRESTRICTED_CHARGES ? PROTECTED_BALANCE + 1 : 1);
  }

  #recordCharge(paymentId?: string): void {
    if (this.#chargeCounts.size === MAX_CHARGED_PAYMENT_COUNT) this.#chargeCounts.clear();
    if (paymentId) this.#chargeCounts.set(paymentId, (this.#chargeCounts.get(paymentId) ?? 0) + 1);
  }

  /** Notes that the payment has a verified outcome. */
  deleteCharges(paymentId: string): void {
    this.#chargeCounts.delete(paymentId);
  }

  /** Reports whether a payment may be looked up for a rival. The limit is shared by all payments. */
  takeLookup(): boolean {
    const second = Math.floor(performance.now() / 1000);
    if (second !== this.#lookupWindow.second) this.#lookupWindow = { second, count: 0 };
    return ++this.#lookupWindow.count <= MAX_LOOKUPS_PER_SECOND;
  }

  /** Returns a little more than the p95 of recent latencies. */
  getHedgeDelayMillis(): number {
    const sorted = Float64Array.from(this.#latencies).sort();
    if (sorted.length < MIN_LATENCY_COUNT) return Math.min(Math.max(1.5 * (sorted[0] ?? 0), INITIAL_HEDGE_DELAY_MILLIS), MAX_HEDGE_DELAY_MILLIS);
    const newest = Float64Array.from(this.#latencies.slice(-MIN_LATENCY_COUNT)).sort();
    const delayMillis = Math.min(P95_FACTOR * sorted[Math.floor(sorted.length * 0.95)]!, MAX_MEDIAN_FACTOR * newest[MIN_LATENCY_COUNT / 2]!);
    return Math.min(Math.max(delayMillis, 50), MAX_HEDGE_DELAY_MILLIS);
  }

  /** admittedMillis omits a wait for the admission, which would delay the hedges of later payments. */
  recordLatency(latencyMillis: number, admittedMillis = latencyMillis): void {
    if (latencyMillis <= Math.min(ON_TIME_FACTOR * this.getHedgeDelayMillis(), MAX_HEDGE_DELAY_MILLIS)) {
      this.#addCredit(ON_TIME_CREDIT);
      this.#reserveBalance = Math.min(this.#reserveBalance + ON_TIME_CREDIT, MAX_REQUEST_BALANCE);
    }
    this.#lastVerifiedMillis = performance.now();
    if (latencyMillis <= this.getHedgeDelayMillis()) this.#lastPromptStartMillis = Math.max(this.#lastPromptStartMillis, this.#lastVerifiedMillis - latencyMillis);
    if (this.#latencies.push(admittedMillis) > LATENCY_WINDOW_SIZE) this.#latencies.shift();
  }

  recordRequest(gateway: string, sendMillis: number): void {
    if (!this.#unanswered.has(gateway)) this.#unanswered.set(gateway, []);
    this.#unanswered.get(gateway)!.push(sendMillis);
  }

  /** Notes that the request that was sent at sendMillis has ended. */
  recordAnswer(gateway: string, sendMillis: number, nowMillis: number): void {
    this.#answerMillis.set(gateway, nowMillis);
    const unanswered = this.#unanswered.get(gateway) ?? [];
    while (unanswered.length > 0 && unanswered[0]! <= sendMillis) unanswered.shift();
  }

  /** Returns when the gateway becomes silent: a request to it is older than the hedge delay, no later one has an answer, and none has come for half of that delay. */
  getSilenceMillis(gateway: string): number {
    const oldestMillis = this.#unanswered.get(gateway)?.[0];
    if (oldestMillis === undefined) return Infinity;
    const delayMillis = this.getHedgeDelayMillis();
    return Math.max(oldestMillis + delayMillis, (this.#answerMillis.get(gateway) ?? -Infinity) + delayMillis / 2);
  }

  /** Returns when a payment that the gateway got at sendMillis leaves it: at its silence, or after half of the hedge delay if an earlier request is overdue. */
  getLeaveMillis(gateway: string, sendMillis: number): number {
    const delayMillis = this.getHedgeDelayMillis();
    const oldestMillis = this.#unanswered.get(gateway)?.[0] ?? Infinity;
    return Math.min(this.getSilenceMillis(gateway), Math.max(oldestMillis + delayMillis, sendMillis + delayMillis / 2));
  }

  /** Reports whether a payment waits for a silent gateway and for at most one other. */
  #awaitsSilentGateway(awaitedGateways: string[], nowMillis: number): boolean {
    const silentCount = awaitedGateways.filter((gateway) => this.getSilenceMillis(gateway) <= nowMillis).length;
    return silentCount > 0 && awaitedGateways.length - silentCount <= 1;
  }

  #mayTakeReserve(awaitedGateways: string[], nowMillis: number, paymentId?: string): boolean {
    return this.#mayCharge(this.#reserveBalance, paymentId) && this.#awaitsSilentGateway(awaitedGateways, nowMillis);
  }

  /** Reports whether a payment with one request so far gets a second one although both balances are empty. */
  takeFirstFailover(awaitedGateways: string[], nowMillis: number, paymentId = ""): boolean {
    if (this.#chargeCounts.has(paymentId) || nowMillis - this.#firstFailoverMillis < FIRST_FAILOVER_INTERVAL_MILLIS || !this.#awaitsSilentGateway(awaitedGateways, nowMillis)) return false;
    this.#firstFailoverMillis = nowMillis;
    this.#recordCharge(paymentId);
    return true;
  }

  takeReserve(awaitedGateways: string[], nowMillis: number, paymentId?: string): boolean {
    if (!this.#mayTakeReserve(awaitedGateways, nowMillis, paymentId)) return false;
    this.#reserveBalance--;
    this.#recordCharge(paymentId);
    return true;
  }

  /** Demotes a silent gateway if a payment that started after sendMillis has finished within the hedge delay elsewhere. */
  demoteIfFailed(gateway: string, sendMillis: number, nowMillis: number): void {
    if (this.#lastPromptStartMillis > sendMillis && this.getSilenceMillis(gateway) <= nowMillis) this.demoteGateway(gateway);
  }

  /** While no gateway is proven, it also demotes this one, so that the next payments start at others. */
  markOverdue(gateway: string): void {
    if (this.#proven.size === 0) this.demoteGateway(gateway);
    else this.#overdue.add(gateway);
  }

  /** Ranks a gateway that delivered a verified outcome behind the other proven gateways. */
  promoteGateway(gateway: string, isOverdue: boolean): void {
    if (!this.#proven.has(gateway)) this.#moveGateway(gateway, this.#proven.size);
    this.#proven.add(gateway);
    if (!isOverdue) this.#overdue.delete(gateway);
  }

  isProven(gateway: string): boolean {
    return this.#proven.has(gateway);
  }

  /** Moves a proven gateway behind the other proven ones. */
  deferGateway(gateway: string): void {
    this.#moveGateway(gateway, this.#proven.size - 1);
  }

  demoteGateway(gateway: string): void {
    this.#moveGateway(gateway, this.gateways.length);
    this.#proven.delete(gateway);
    this.#overdue.delete(gateway);
  }

  #isAnyGatewaySilent(nowMillis: number): boolean {
    return this.gateways.some((gateway) => this.getSilenceMillis(gateway) <= nowMillis);
  }

  /** Reports whether a gateway is silent. One that has never answered counts only if a report of the overload was slow too. */
  #suspectsFullLinks(nowMillis: number): boolean {
    const hasSlowReport = this.overload.hasSlowReport(nowMillis);
    return this.overload.areLinksFull(nowMillis) || this.gateways.some((gateway) => (hasSlowReport || this.#answerMillis.has(gateway)) && this.getSilenceMillis(gateway) <= nowMillis);
  }

  #addCredit(credit: number): void {
    this.#requestBalance = Math.min(this.#requestBalance + credit, MAX_REQUEST_BALANCE);
  }

  #moveGateway(gateway: string, rank: number): void {
    this.gateways.splice(this.gateways.indexOf(gateway), 1);
    this.gateways.splice(rank, 0, gateway);
  }
}
