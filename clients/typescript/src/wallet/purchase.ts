// One call that pays a request, or signs its payment for a shop.
import { type Reply, type StartPurchase, failCall } from "./events.js";
import { Preparation } from "./preparation.js";
import { getStatus, isExpired, isSearchable } from "./record.js";
import { CERTIFICATION_TIMEOUT_MILLIS, DEFAULT_LIFETIME_MILLIS, type Entry, QUERY_TIMEOUT_MILLIS, type WalletState } from "./state.js";
import { needsAmountCheck, proveClosed, startBackgroundTask, startCallTask, startTask } from "./tasks.js";

/** The most payments of one payer that a gateway admits at once. */
export const MAX_PENDING_COUNT = 1 << 14;
/** The number of waiting calls from which a fence takes fewer round trips than one payment at a time. */
const MIN_FENCE_CALL_COUNT = 3;

export class Purchase {
  readonly #preparation: Preparation;
  /** The payment of the request that was refused or had expired when the call began, or that has lost its coin. */
  #replaceable: Entry | undefined;
  readonly #initialFenceCount: number;
  #submitted: Entry | undefined;
  /** What the call waits for after its preparation: the tasks of #submitted, and then the proof that another payment has spent its coin. */
  #awaited: "outcome" | "conflict" | undefined;
  #isNew = false;
  #isRepeat = false;
  #hasRepeatedStages = false;
  /** The state of the search for a chosen amount. With "paid", the amount of the request is that of a proven payment. */
  #search: "running" | "unanswered" | "unpaid" | "paid" | "otherExpiry" | undefined;
  #isSearchStrict = false;

  constructor(private readonly m: WalletState, private readonly start: StartPurchase) {
    [this.#preparation, this.#initialFenceCount] = [new Preparation(m, start), m.pipeline.fenceCount];
    const [sale, { pipeline }] = [m.sales.get(this.#preparation.saleKey), m];
    if (sale && (sale.record.state === "refused" || isExpired(m.nowMillis, sale.expiresAt))) this.#replaceable = sale;
    if (sale?.record.state === "lost") { // It is superseded, because another wallet can have paid its request since.
      this.#replaceable = sale;
      m.storeRecord(sale, { state: "pending", isSuperseded: true, epoch: 0, paidAtMillis: 0 });
    }
    if (pipeline.inFlight.size + pipeline.waitingCalls.size === 0) pipeline.state = "closed";
  }

  /** Reports whether the ledger settles sale and a new payment of the call as one request. */
  #hasLedgerRequest(sale: Entry): boolean {
    const [{ request }, { signed }] = [this.start, sale.record];
    return sale.isRanged && sale.lastEpoch === request.lastEpoch && (["payee", "amount", "reference", "expiresAt"] as const).every((name) => signed[name] === request[name]);
  }

  #canReplace(sale: Entry): boolean {
    return sale.record.state === "refused" && !sale.record.isCancelledByPayer && !this.#hasLedgerRequest(sale) && (this.start.isHandOver || this.#replaceable === sale);
  }

  async advanceCall(isInterrupted: boolean): Promise<Reply> {
    const [{ m, start: { call, isHandOver } }, preparation] = [this, this.#preparation];
    const wasWaiting = m.pipeline.waitingCalls.delete(call);
    if (this.#awaited) {
      const reply = this.#awaitOutcome(this.#submitted!, isInterrupted);
      if (reply) return reply;
      [this.#awaited, preparation.stage, this.#replaceable, this.#isNew] = [undefined, "start", this.#submitted, false];
    }
    let sale = m.sales.get(preparation.saleKey);
    if (sale && this.#canReplace(sale) && (m.acceptsOutcome(sale) || sale === this.#submitted)) sale = undefined;
    if (isInterrupted) return sale && !isHandOver ? { isDone: true, record: sale.record, isRepeat: true } : failCall(wasWaiting ? "earlierUnknown" : "interrupted");
    if (sale?.record.state === "refused" && this.#advanceSearch()) return m.awaitTask();
    if (sale && !sale.isPending) return this.#repeatOutcome(sale);
    if (m.hasWriteFailed && !sale) return failCall("write");
    if (sale !== preparation.existing) [preparation.stage, preparation.existing] = ["start", sale];
    if (sale && !isHandOver && !this.#mayRepeatSkippedCoin) m.storeFlag(sale, "isSuperseded", false);
    const isSearching = this.#advanceSearch();
    const reply = (await preparation.advanceStages()) ?? (isSearching ? m.awaitTask() : undefined);
    if (!reply && !sale && this.#needsOtherWalletSearch()) return this.#startSearch(isSearchable(this.start.request)), m.awaitTask();
    if (reply || !sale) return reply ?? this.#signNewPayment();
    if ((this.#search === "paid" && !this.#hasLedgerRequest(sale)) || this.#search === "otherExpiry" || m.hasReplacedSigner(sale.record) || (sale.record.isSuperseded && this.#mayRepeatSkippedCoin)) return this.#cancelPayment(sale);
    if (isHandOver && !preparation.isUsableByShop(sale)) return failCall("outcomeUnknown", { record: sale.record });
    if (preparation.lacksCheckpoint) return failCall("distantLastEpoch", { record: sale.record });
    if (isHandOver && this.#search === "unanswered") return failCall("amountUnconfirmed", { record: sale.record });
    if (isHandOver) {
      m.storeRecord(sale, { handedOverAtMillis: m.nowMillis, isSuspended: false, isSuperseded: false });
      return { isDone: true, record: sale.record };
    }
    [this.#awaited, this.#submitted, this.#isRepeat] = ["outcome", sale, sale.callTaskCount > 0];
    startCallTask(m, call, sale, this.#search === "unanswered");
    return {};
  }

  /** Starts the search if the call needs one, and reports whether it is running. */
  #advanceSearch(): boolean {
    if (!this.#search && !this.start.isConfirmedUnpaid && isSearchable(this.start.request)) this.#startSearch(false);
    return this.#search === "running";
  }

  #startSearch(isStrict: boolean): void {
    const [{ m, start }, isChosen] = [this, isSearchable(this.start.request)];
    [this.#search, this.#isSearchStrict] = ["running", isStrict];
    m.actions.tasks.push({ kind: "searchAmount", id: ++m.lastTaskId, timeoutMillis: QUERY_TIMEOUT_MILLIS, request: start.request, isStrict });
    m.searches.set(m.lastTaskId, ({ paidAmount, hasOtherExpiry, isAnswered }) => {
      this.#search = hasOtherExpiry ? "otherExpiry" : isChosen && paidAmount ? "paid" : isAnswered || !isChosen ? "unpaid" : "unanswered";
      if (this.#search === "paid") start.request = { ...start.request, amount: paidAmount! };
    });
  }

  /**
   * Reports whether the account shows another wallet, which can have paid the request with another expiry or amount.
   * For a fixed amount, that search needs no answer. For a chosen one it is strict, and follows a first search that has found no payment.
   */
  #needsOtherWalletSearch(): boolean {
    const { m, start } = this;
    const hasOtherWallet = m.counters.skippedAtMillis > 0 || m.account.latestRead.nextSequence > m.counters.spentCount + m.unresolved.length;
    const needsStrictSearch = isSearchable(start.request) && this.#search === "unpaid" && !this.#isSearchStrict;
    return hasOtherWallet && ((this.#preparation.isOnline && !this.#search) || needsStrictSearch) && !start.isConfirmedUnpaid && isSearchable({ ...start.request, minAmount: 1n });
  }

  /** Cancels a pending payment that the ledger could apply beside another one of its request, or that has an earlier key. Its refusal restarts the call. */
  #cancelPayment(sale: Entry): Reply {
    this.m.storeFlag(sale, "isSuperseded", true);
    [this.#awaited, this.#submitted, this.#replaceable, this.#isRepeat] = ["outcome", sale, sale, false];
    startTask(this.m, sale, "cancel", { call: this.start.call });
    return {};
  }

  /** Answers from the record, because validators forget a payment long before the wallet does. */
  #repeatOutcome(sale: Entry): Reply {
    const { record } = sale;
    if (getStatus(record) !== "pending" && this.m.acceptsOutcome(sale)) return { isDone: true, record, isRepeat: true };
    const kind = record.state === "final" && !this.start.isHandOver && !record.isCancelledByPayer ? "submit" : "observe";
    [this.#awaited, this.#submitted, this.#isRepeat] = ["outcome", sale, kind !== "submit"];
    startTask(this.m, sale, kind, { call: this.start.call, checksAmount: kind === "submit" && needsAmountCheck(sale) });
    return {};
  }

  /** Returns nothing if the payment is verified as refused and may be replaced. */
  #awaitOutcome(submitted: Entry, isInterrupted: boolean): Reply | undefined {
    const [{ m }, { record }] = [this, submitted];
    const done: Reply = { isDone: true, record, isRepeat: this.#isRepeat };
    if (isInterrupted || submitted.isPending) return this.start.isHandOver && submitted.isPending ? failCall("outcomeUnknown", done) : done;
    const wait = m.findWait((open) => open === submitted || open.record.isFiller === true);
    if (wait) return wait;
    for (const key of record.signed.ranged?.replaces.match(/.{48}/g) ?? []) {
      for (const open of m.unresolved) if (open.taskCount === 0 && m.isAbandoned(open) && open.record.requestKey === key) startBackgroundTask(m, open, "cancel");
    }
    if (this.#preparation.isRequestExpired || record.isCancelledByPayer) return done;
    if (!this.#isNew || !submitted.isDisplaced || submitted.isRanged) return !this.#isNew && this.#canReplace(submitted) ? undefined : done;
    if (this.#awaited === "outcome" && record.reason === "conflict") {
      this.#awaited = "conflict";
      proveClosed(m, submitted, CERTIFICATION_TIMEOUT_MILLIS);
    }
    if (m.account.isProving) return m.awaitTask();
    return m.isClosed(submitted) && !isExpired(m.nowMillis, submitted.expiresAt) ? undefined : done;
  }

  /** Reports whether a payment that this wallet does not hold as final can have paid the request, and the ledger would not notice. */
  #needsConfirmation(): boolean {
    const [{ m }, refused] = [this, this.m.sales.get(this.#preparation.saleKey)];
    return this.#mayRepeatSkippedCoin || (this.#preparation.reliesOnWallet && refused !== undefined && !m.acceptsOutcome(refused));
  }

  get #mayRepeatSkippedCoin(): boolean { return this.#preparation.reliesOnWallet && this.m.counters.skippedAtMillis > 0; }

  /** Returns the abandoned payments that a new payment for a shop would wait for, or would leave chargeable. */
  #listUncancelled(): Entry[] {
    const [{ m }, preparation] = [this, this.#preparation];
    if (!preparation.isHandOver) return [];
    const [replaced, minSequence] = [preparation.listReplaceable(), preparation.chooseMinSequence()];
    const isEnded = (open: Entry) => isExpired(m.nowMillis, open.expiresAt) || replaced.includes(open) || (!open.isRanged && open.minSequence <= minSequence);
    return m.unattended.filter((open) => m.isAbandoned(open) && m.canSpendCoin(open) && !(preparation.isRanged && isEnded(open)) && !this.start.confirmedSubmitted.includes(open.record.paymentId));
  }

  /** Returns the reply that keeps the call from signing now, if there is one. */
  async #findObstacle(sequence: number): Promise<Reply | undefined> {
    const [{ m }, preparation, { pipeline, counters }] = [this, this.#preparation, this.m];
    const { isRanged, isHandOver, reliesOnWallet } = preparation;
    if (preparation.isRequestExpired) return failCall("requestExpired");
    if (!isRanged && m.isEmpty && !m.account.latestRead.hasClaim) return failCall("sequenceUnknown");
    if (preparation.lacksCheckpoint) return failCall("distantLastEpoch");
    if (this.#search === "unanswered") return failCall("amountUnconfirmed");
    if (this.#search === "otherExpiry") return failCall("renewalUnconfirmed");
    if (this.#needsConfirmation()) return failCall("unconfirmed");
    const hasUnexplainedSpend = counters.spentCount > counters.explainedCount;
    const unchecked = reliesOnWallet && preparation.isOnline && hasUnexplainedSpend ? m.unattended.filter((open) => open.minSequence < counters.spentCount && open.taskCount === 0) : [];
    const isUnanswered = (open: Entry) => (m.isClosed(open) ? !open.isForgotten : m.isKept(open) && open.isRanged && !open.record.isPremature);
    if (!this.#hasRepeatedStages && unchecked.some((open) => isUnanswered(open) || (open.record.isPremature && !m.isStillPremature(open)))) {
      [preparation.stage, this.#hasRepeatedStages] = ["start", true];
      return this.advanceCall(false);
    }
    if (unchecked.some(isUnanswered) || (preparation.passesClaimedSpend && !preparation.hasCurrentProof)) return failCall("earlierUnknown");
    const [uncancelled, reservedCount] = [this.#listUncancelled(), sequence - Math.max(counters.spentCount, counters.assumedCount)];
    if (uncancelled.length > 0) return m.findWait((open) => uncancelled.includes(open)) ?? failCall("submissionUnconfirmed", { uncancelled: uncancelled.map(({ record }) => record) });
    if (reservedCount >= MAX_PENDING_COUNT) return failCall("full");
    if (reliesOnWallet && !isHandOver && pipeline.unfundedFenceNumber > this.#initialFenceCount) return failCall("unfunded"); // No amount is below that of a fence.
    if (pipeline.state === "ready" && reliesOnWallet && !isHandOver && (reservedCount > 0 || pipeline.waitingCalls.size + 1 >= MIN_FENCE_CALL_COUNT)) return this.#sendFence(sequence);
    if (pipeline.state !== "open" && reliesOnWallet && ((reservedCount > 0 && !isHandOver) || (hasUnexplainedSpend && m.hasTaskUpTo(counters.spentCount - 1)))) return this.#awaitPipeline();
    const yieldsToPipeline = isRanged && !isHandOver && pipeline.waitingCalls.size > 0 && pipeline.inFlight.size === 0 && preparation.earlierDeadlineMillis > m.nowMillis;
    return yieldsToPipeline ? { waitUntilMillis: preparation.earlierDeadlineMillis } : undefined;
  }

  #awaitPipeline(): Reply {
    if (this.m.tasks.size === 0) return failCall("earlierUnknown");
    this.m.pipeline.waitingCalls.add(this.start.call);
    return this.m.awaitTask();
  }

  /** Sends a filler that no other wallet signs. internal/walletstate/pipeline.go has the argument. */
  async #sendFence(sequence: number): Promise<Reply> {
    const [{ m }, { pipeline }] = [this, this.m];
    const fields = { sequence: BigInt(sequence), payee: m.config.key.address, amount: 1n, reference: this.start.fenceReference, expiresAt: Math.max(this.start.request.expiresAt ?? 0, this.#defaultExpiry) };
    try {
      pipeline.fence = await m.signPayment(fields, { isFiller: true });
    } catch (signerError) {
      return failCall("signer", { signerError });
    }
    pipeline.state = "fencing";
    pipeline.fenceCount++;
    pipeline.inFlight.add(pipeline.fence);
    startBackgroundTask(m, pipeline.fence, "submit");
    return this.#awaitPipeline();
  }

  get #defaultExpiry(): number { return Math.floor((this.m.nowMillis + DEFAULT_LIFETIME_MILLIS) / 1000); }

  async #signNewPayment(): Promise<Reply> {
    const [{ m, start: { call, request, isHandOver, nonce } }, preparation] = [this, this.#preparation];
    const { sequence } = m.findFreeSequence();
    const obstacle = await this.#findObstacle(sequence);
    if (obstacle) return obstacle;
    const [{ payee, amount, reference }, replaced] = [request, preparation.listReplaceable()];
    const fields = {
      payee, amount, reference, expiresAt: request.expiresAt || this.#defaultExpiry,
      sequence: BigInt(preparation.isRanged ? preparation.chooseMinSequence() : sequence),
      ...(preparation.isRanged && { ranged: { lastEpoch: preparation.lastEpoch, nonce, replaces: replaced.map(({ record }) => record.requestKey).join("") } }),
    };
    for (const abandoned of replaced) m.storeFlag(abandoned, "isSuperseded", true);
    let signed: Entry;
    try {
      signed = await m.signPayment(fields, { hasChosenAmount: Boolean(request.minAmount), isReusable: request.isReusable, handedOverAtMillis: isHandOver ? m.nowMillis : 0 });
    } catch (signerError) {
      return failCall("signer", { signerError });
    }
    if (isHandOver) return { isDone: true, record: signed.record };
    [this.#awaited, this.#submitted, this.#isNew, this.#isRepeat] = ["outcome", signed, true, false];
    startCallTask(m, call, signed);
    if (!preparation.isRanged) m.pipeline.inFlight.add(signed);
    if (m.pipeline.state !== "open" && preparation.reliesOnWallet) m.pipeline.state = "closed";
    return {};
  }
}
