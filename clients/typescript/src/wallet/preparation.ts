// The stages of a purchase before its payment: the account read, the tasks of earlier payments, and the account proof.
import { MAX_LIFETIME_EPOCHS, MAX_REPLACED_COUNT } from "../ranged.js";
import { type Failure, type Reply, type StartPurchase, failCall } from "./events.js";
import { getSaleKey, isExpired } from "./record.js";
import { CERTIFICATION_TIMEOUT_MILLIS, type Entry, MAX_EPOCH_LAG, QUERY_TIMEOUT_MILLIS, type WalletState } from "./state.js";
import {
  CANCELLATION_TIMEOUT_MILLIS, HAND_OVER_GRACE_MILLIS, chooseBackgroundTask, fillGaps, getGraceMillis, proveAssumedCoins, proveSkippedTime, startAccountRead, startBackgroundTask, startProof, startTask,
} from "./tasks.js";

const MAX_OBSERVATION_COUNT = 256;
/** Covers a slow account proof. With the account read before it, it is below the default timeout of a call. */
const CHECKPOINT_TIMEOUT_MILLIS = 3 * QUERY_TIMEOUT_MILLIS;

export class Preparation {
  stage: "start" | "read" | "earlier" | "proof" | "prepared" = "start";
  /** The pending payment of the request for which the stages have run, or none for a new one. */
  existing: Entry | undefined;
  isOnline = false;
  earlierDeadlineMillis = 0;
  readonly saleKey: string;
  readonly lastEpoch: number;
  readonly isRanged: boolean;
  readonly isHandOver: boolean;
  /** Only this wallet can show that the request is unpaid. */
  readonly reliesOnWallet: boolean;
  readonly #initialProofCount: number;
  #hasRead = false;

  constructor(private readonly m: WalletState, private readonly start: StartPurchase) {
    [this.saleKey, this.lastEpoch, this.isHandOver, this.#initialProofCount] = [getSaleKey(start.request), start.request.lastEpoch ?? 0, start.isHandOver, m.account.currentProofCount];
    this.isRanged = this.lastEpoch !== 0;
    this.reliesOnWallet = !this.isRanged && !start.isConfirmedUnpaid && this.saleKey !== "";
  }

  get isRequestExpired(): boolean { return isExpired(this.m.nowMillis, this.start.request.expiresAt); }
  get hasCurrentProof(): boolean { return this.m.account.currentProofCount > this.#initialProofCount; }
  /** A shop would get a payment that no checkpoint shows as cancellable, although a gateway reports or proves the account, or a current header shows it as premature. */
  get lacksCheckpoint(): boolean { return this.#needsCheckpoint && (this.hasCurrentProof || this.#hasAccountClaim || this.#isPremature); }
  get #isPremature(): boolean { return this.isOnline && this.m.account.headerNumber > 0 && this.#paymentLastEpoch > this.m.account.headerNumber + MAX_LIFETIME_EPOCHS + MAX_EPOCH_LAG; }
  get #hasAccountClaim(): boolean { return this.#hasRead && this.m.account.latestRead.hasClaim; }
  get #needsSequence(): boolean { return !this.existing && !this.isRanged; }
  get #needsProof(): boolean { return this.#needsSequence || this.#needsCheckpoint; }
  get #paymentLastEpoch(): number { return this.existing?.lastEpoch ?? this.lastEpoch; }

  get #needsCheckpoint(): boolean {
    const isFirstHandOver = this.isHandOver && (!this.existing || (!this.existing.isHandedOver && this.isUsableByShop(this.existing)));
    return isFirstHandOver && this.#paymentLastEpoch > this.m.counters.provenCheckpoint + MAX_LIFETIME_EPOCHS;
  }

  /** A payment for a shop would follow a coin that only the account read shows as spent. */
  get passesClaimedSpend(): boolean {
    const { m } = this;
    return this.isHandOver && this.reliesOnWallet && Math.min(m.account.latestRead.nextSequence, m.findFreeSequence().sequence) > m.counters.spentCount;
  }

  isUsableByShop(sale: Entry): boolean { return !sale.record.isCancelledByPayer && !isExpired(this.m.nowMillis, sale.expiresAt); }

  /** Returns a wait or a failure, or nothing once the purchase is prepared. */
  async advanceStages(): Promise<Reply | undefined> {
    const { m } = this;
    if (this.stage === "start" && this.start.confirmedSubmitted.length > 0) {
      [this.stage, this.isOnline] = ["proof", false];
    } else if (this.stage === "start") {
      [this.stage, this.#hasRead] = ["read", this.#isReadDue()];
      if (this.#hasRead) startAccountRead(m);
    }
    const reply = (this.stage === "read" && (await this.#endRead())) || (this.stage === "earlier" && this.#endEarlierTasks());
    if (reply) return reply;
    const [blocker, failure] = this.#findBlocker() ?? [];
    if (m.account.isProving && this.isOnline && (this.#needsProof || blocker || (this.isHandOver && this.existing))) return m.awaitTask();
    if (failure === "earlierUncancelled" && blocker!.taskCount > 0 && blocker!.awaitedUntilMillis > m.nowMillis) return { waitUntilMillis: blocker!.awaitedUntilMillis };
    if (blocker) return failCall(failure!, { record: blocker.record });
    this.stage = "prepared";
    return undefined;
  }

  #isReadDue(): boolean {
    const { m } = this;
    if (this.existing) return this.#needsCheckpoint;
    if ((m.counters.spentCount + m.counters.assumedCount === 0 && m.unresolved.length === 0) || this.isRequestExpired) return true;
    if (this.isRanged) return this.#needsCheckpoint;
    return this.isHandOver || m.nowMillis >= m.account.readDueMillis || m.mayCountBeTooLow || m.unresolved.some((open) => open.taskCount === 0 && m.canSpendCoin(open));
  }

  async #endRead(): Promise<Reply | undefined> {
    const [{ m }, read, isFirst] = [this, this.m.account.latestRead, this.#hasRead && !this.existing];
    if (this.#hasRead && m.account.isReading) return m.awaitTask();
    if (isFirst && read.isWrongNetwork) return failCall("wrongNetwork");
    if (!this.existing && this.isRequestExpired) return failCall("requestExpired");
    if (isFirst && read.isUnfunded && m.counters.spentCount === 0) return failCall("unfunded");
    [this.stage, this.isOnline] = ["earlier", !this.#hasRead || read.isConnected];
    this.earlierDeadlineMillis = m.nowMillis + this.#getEarlierTimeoutMillis();
    if (m.unattended.length > 0 && (this.isOnline || !this.isHandOver)) await this.#startEarlierTasks();
    return undefined;
  }

  #getEarlierTimeoutMillis(): number {
    if (this.isHandOver ? !this.isOnline : this.existing) return 0;
    if (this.#needsSequence) return HAND_OVER_GRACE_MILLIS + CANCELLATION_TIMEOUT_MILLIS;
    if (!this.isHandOver || this.existing) return QUERY_TIMEOUT_MILLIS;
    return Math.max(0, ...this.m.unresolved.map((open) => getGraceMillis(this.m, open)));
  }

  async #startEarlierTasks(): Promise<void> {
    const { m, existing } = this;
    for (const open of m.unresolved) m.storeFlag(open, "isPremature", m.isStillPremature(open));
    const replaced = !this.isHandOver && !m.hasExactPayment ? this.listReplaceable() : [];
    let observationCount = 0;
    for (const open of [...m.unresolved].reverse()) {
      if (open.taskCount > 0 || (open.isForgotten && m.isClosed(open)) || open.record.isPremature) continue;
      if (open === existing) {
        if (this.isHandOver) this.#checkExisting(open);
      } else if (existing && open.minSequence >= existing.minSequence) {
        continue;
      } else if (replaced.includes(open)) {
        if (getGraceMillis(m, open) > 0) startBackgroundTask(m, open, "observe");
      } else if (chooseBackgroundTask(m, open) !== "observe" || (this.#isObservationDue(open) && observationCount++ < MAX_OBSERVATION_COUNT)) {
        startBackgroundTask(m, open);
      }
    }
    await fillGaps(m);
  }

  /** The call must not return a payment that the shop has had refused. */
  #checkExisting(existing: Entry): void {
    const { m } = this;
    const isCancelled = existing.record.isCancelledByPayer || (m.isAbandoned(existing) && isExpired(m.nowMillis, existing.expiresAt));
    existing.awaitedUntilMillis = m.nowMillis + QUERY_TIMEOUT_MILLIS;
    startTask(m, existing, isCancelled ? "cancel" : "observe", { timeoutMillis: QUERY_TIMEOUT_MILLIS });
  }

  #isObservationDue(kept: Entry): boolean {
    const { m } = this;
    const mayHideSpend = this.reliesOnWallet && kept.minSequence < Math.max(m.account.latestRead.nextSequence, m.counters.spentCount);
    return mayHideSpend || this.#isBlockedByKept(kept) || m.isClosed(kept) || isExpired(m.nowMillis, kept.expiresAt) || m.unresolved.length % MAX_OBSERVATION_COUNT === 0;
  }

  #isBlockedByKept(kept: Entry): boolean {
    return this.isHandOver ? !this.isRanged && !kept.isHandedOver : !this.isRanged || !kept.isRanged;
  }

  #endEarlierTasks(): Reply | undefined {
    const { m } = this;
    const wait = m.findWait((open) => open === this.existing || m.canSpendCoin(open));
    if (wait && this.earlierDeadlineMillis > m.nowMillis) return { waitUntilMillis: Math.min(wait.waitUntilMillis!, this.earlierDeadlineMillis) };
    if (this.#needsProof && this.isOnline && m.account.isProving) return m.awaitTask();
    this.stage = "proof";
    if (!this.isOnline) return undefined;
    if (this.#needsSequence && this.#hasRead) this.#proveDoubtfulSequence();
    if (this.#needsCheckpoint) startProof(m, { minCheckpoint: this.#paymentLastEpoch - MAX_LIFETIME_EPOCHS, ...(this.#hasAccountClaim ? { timeoutMillis: CHECKPOINT_TIMEOUT_MILLIS } : { needsHeader: true }) });
    if (this.existing) return undefined;
    const epoch = Math.max(m.counters.provenCheckpoint, m.hasExactPayment ? 0 : this.lastEpoch);
    if (m.unattended.some((open) => !open.record.isPremature && open.isPrematureAt(epoch))) startProof(m);
    proveAssumedCoins(m);
    if (this.reliesOnWallet) proveSkippedTime(m);
    return undefined;
  }

  /** Asks for a certified account if a gateway or an uncounted spend contradicts the lower bound, or if the read does not support it. */
  #proveDoubtfulSequence(): void {
    const [{ m }, read] = [this, this.m.account.latestRead];
    const sequence = this.passesClaimedSpend ? m.counters.spentCount : m.findFreeSequence().sequence;
    if (read.nextSequence <= sequence && !m.mayCountBeTooLow && (read.isAgreed || (read.hasClaim && !m.isEmpty))) {
      if (read.isAgreed && read.nextSequence < m.counters.spentCount && !m.account.hasCheckedLowRead) { // The gateways lag, or the network has lost spends.
        m.account.hasCheckedLowRead = true; // Any number of purchases can share that read.
        startProof(m);
      }
      return;
    }
    startProof(m, { minSequence: read.nextSequence, timeoutMillis: read.isAgreed ? CERTIFICATION_TIMEOUT_MILLIS : QUERY_TIMEOUT_MILLIS });
  }

  /** Returns an earlier payment behind which a new one could not become final. */
  #findBlocker(): [Entry, Failure] | undefined {
    const { m } = this;
    if (m.unattended.length === 0 || this.existing || this.stage === "prepared" || (this.isHandOver && !this.isOnline)) return undefined;
    for (const open of m.findFreeSequence().beforeGap.filter((open) => m.canSpendCoin(open))) {
      if (m.isKept(open) && open.callTaskCount === 0 && this.#isBlockedByKept(open)) return [open, "earlierKept"];
      const mayHaveFreedCoin = open.record.isVoidUnknown && !open.isRanged && isExpired(m.nowMillis, open.expiresAt);
      if (!this.isRanged && ((m.isAbandoned(open) && open.callTaskCount === 0) || mayHaveFreedCoin)) return [open, "earlierUncancelled"];
    }
    return undefined;
  }

  /** Leaves their coins to the exact payments that are kept or being submitted. */
  chooseMinSequence(): number {
    const { m } = this;
    const keepsCoin = (open: Entry) => (m.isKept(open) && open.isHandedOver) || open.callTaskCount > 0 || (!this.isHandOver && !m.isAbandoned(open) && !isExpired(m.nowMillis, open.expiresAt));
    return Math.max(m.counters.spentCount, ...m.findFreeSequence().beforeGap.filter((open) => !open.isRanged && open.isPending && keepsCoin(open)).map((open) => open.minSequence + 1));
  }

  /** Returns the newest abandoned ranged payments that a new ranged payment cancels when it applies. */
  listReplaceable(): Entry[] {
    const { m, lastEpoch } = this;
    if (!this.isRanged || this.existing) return [];
    const maxLastEpoch = Math.max(lastEpoch, Math.min(Math.max(m.counters.highestEpoch, m.counters.provenCheckpoint), lastEpoch) + MAX_LIFETIME_EPOCHS);
    const isReplaceable = (open: Entry) => m.isAbandoned(open) && open.isRanged && open.lastEpoch <= maxLastEpoch && open.lastEpoch + MAX_LIFETIME_EPOCHS >= lastEpoch;
    return m.unattended.filter(isReplaceable).reverse().slice(0, MAX_REPLACED_COUNT);
  }
}
