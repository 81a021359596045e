// The payments and counters of an open wallet, and what follows from them. internal/walletstate/coins.go states the invariants.
import { type Key, type Payment, computePaymentId, computeRequestKey } from "../payment.js";
import { MAX_LIFETIME_EPOCHS } from "../ranged.js";
import { type AccountProof, type AccountRead, type Actions, type AmountSearch, NO_READ, type PaymentTaskKind, type Reply } from "./events.js";
import { type Content, type Counters, INITIAL_COUNTERS, type PaymentRecord, UNDATED_MILLIS, getRecordKey, isBeingCancelled, isUnresolved, withdrawTrust } from "./record.js";

export interface WalletConfig {
  networkId: string;
  key: Key;
  retentionMillis: number;
  keepsSigned: boolean;
  trustsGateways: boolean;
}

export const DEFAULT_LIFETIME_MILLIS = 60_000;
/** Limits a task that only asks for existing evidence or claims. */
export const QUERY_TIMEOUT_MILLIS = 2000;
/** Covers the checkpoints between a final payment and the certificate of its account. */
export const CERTIFICATION_TIMEOUT_MILLIS = 4 * QUERY_TIMEOUT_MILLIS;
/** Covers the distance from a current checkpoint to the open epoch. */
export const MAX_EPOCH_LAG = 32;

/** A record with the volatile state of its tasks. */
export class Entry {
  taskCount = 0;
  callTaskCount = 0;
  /** Calls wait for its latest background task until then. */
  awaitedUntilMillis = 0;
  isForgotten = false;
  /** It is refused, and so is its void. */
  isDisplaced = false;
  readonly minSequence: number;
  readonly expiresAt: number;
  /** It is 0 for an exact payment. */
  readonly lastEpoch: number;

  constructor(public record: PaymentRecord) {
    [this.minSequence, this.expiresAt, this.lastEpoch] = [Number(record.signed.sequence), record.signed.expiresAt, record.signed.ranged?.lastEpoch ?? 0];
  }

  get isRanged(): boolean { return this.lastEpoch !== 0; }
  get isPending(): boolean { return this.record.state === "pending"; }
  get isHandedOver(): boolean { return this.record.handedOverAtMillis !== 0; }

  isPrematureAt(epoch: number): boolean {
    return this.isPending && this.lastEpoch - epoch > MAX_LIFETIME_EPOCHS + MAX_EPOCH_LAG;
  }
}

export class WalletState {
  readonly counters: Counters;
  #storedCounters: Counters;
  /** Ordered by minSequence, and then by age. */
  readonly unresolved: Entry[] = [];
  /** The latest payment of each request with a key. */
  readonly sales = new Map<string, Entry>();
  readonly tasks = new Map<number, { entry: Entry; kind: PaymentTaskKind; call: number }>();
  /** The receivers of the results of the running searches, by task. */
  readonly searches = new Map<number, (search: AmountSearch) => void>();
  readonly account = {
    isReading: false, isProving: false, hasCheckedLowRead: false, latestRead: NO_READ as AccountRead, readDueMillis: 0, currentProofCount: 0,
    currentProof: undefined as AccountProof | undefined, comparisonDueMillis: 0, headerNumber: 0,
  };
  /** internal/walletstate/pipeline.go says when an exact payment may follow an unresolved one. */
  readonly pipeline = { state: "closed" as "closed" | "ready" | "fencing" | "open", fence: undefined as Entry | undefined, inFlight: new Set<Entry>(), waitingCalls: new Set<number>(), fenceCount: 0, unfundedFenceNumber: 0 };
  /** The lower bound before a restore of the network has lowered it. */
  lostSpentCount = 0;
  refusedFillerExpiry = 0;
  hasWriteFailed = false;
  lastTaskId = 0;
  /** These belong to the current step. */
  nowMillis = 0;
  actions: Actions = { writes: [], tasks: [], reply: {} };

  constructor(readonly config: WalletConfig, { counters, records }: Content) {
    this.counters = config.trustsGateways ? { ...counters } : withdrawTrust(counters);
    this.#storedCounters = { ...this.counters };
    const entries = new Map<string, Entry>();
    for (const record of records) {
      if (!entries.has(record.paymentId)) entries.set(record.paymentId, this.#addEntry(record));
      this.setRecord(entries.get(record.paymentId)!, this.hasReplacedSigner(record) && record.handedOverAtMillis === 0 ? { ...record, isSuperseded: true } : record);
    }
  }

  /** Reports whether a payment is pending with the signature of an earlier key. It can only block the later ones, so the wallet cancels it. */
  hasReplacedSigner({ state, signed }: PaymentRecord): boolean {
    return state === "pending" && this.config.key.signer !== undefined && signed.signer !== this.config.key.signer;
  }

  #addEntry(record: PaymentRecord): Entry {
    const [added, key] = [new Entry({ ...record, state: "discarded", isVoidUnknown: false }), getRecordKey(record)];
    if (key) this.sales.set(key, added);
    return added;
  }

  setRecord(entry: Entry, changes: Partial<PaymentRecord>): void {
    const wasUnresolved = isUnresolved(entry.record);
    entry.record = { ...entry.record, ...changes };
    if (wasUnresolved === isUnresolved(entry.record)) return;
    if (wasUnresolved) this.unresolved.splice(this.unresolved.indexOf(entry), 1);
    else this.unresolved.splice(this.listUnresolvedUpTo(entry.minSequence).length, 0, entry);
  }

  addWrite(record?: PaymentRecord): void {
    const { counters } = this;
    if (this.config.trustsGateways) {
      counters.trustedSpendCount += counters.spentCount - this.#storedCounters.spentCount;
      counters.trustedCheckpointCount += counters.provenCheckpoint - this.#storedCounters.provenCheckpoint;
      if (counters.skippedAtMillis !== this.#storedCounters.skippedAtMillis && counters.provenCheckpoint > 0) counters.trustedCheckpointCount ||= 1; // A claimed time needs no new checkpoint.
    }
    this.#storedCounters = { ...counters };
    this.actions.writes.push({ counters: this.#storedCounters, record });
  }

  writeChangedCounters(): void {
    if (!areEqual(this.counters, this.#storedCounters)) this.addWrite();
  }

  storeRecord(entry: Entry, changes: Partial<PaymentRecord>): void {
    this.setRecord(entry, changes);
    this.addWrite(entry.record);
  }

  storeFlag(entry: Entry, flag: "isSuperseded" | "isPremature" | "isSuspended", value: boolean): void {
    if (Boolean(entry.record[flag]) !== value) this.storeRecord(entry, { [flag]: value });
  }

  /** It changes nothing if the signer fails. */
  async signPayment(fields: Omit<Payment, "payer">, flags: Partial<PaymentRecord>): Promise<Entry> {
    const { key, networkId } = this.config;
    const signed = await key.signFields(networkId, fields);
    const [paymentId, requestKey] = [await computePaymentId(networkId, signed), signed.ranged ? await computeRequestKey(signed, signed.ranged) : ""];
    const record = { state: "pending", signed, paymentId, requestKey, handedOverAtMillis: 0, ...flags } as const;
    const entry = this.#addEntry(record);
    this.storeRecord(entry, record);
    return entry;
  }

  /** The unresolved entries without a task of a call. */
  get unattended(): Entry[] { return this.unresolved.filter((open) => open.callTaskCount === 0); }
  get hasExactPayment(): boolean { return this.unresolved.some((open) => !open.isRanged); }
  get isEmpty(): boolean { return areEqual(this.counters, INITIAL_COUNTERS) && this.unresolved.length === 0; }
  get mayCountBeTooLow(): boolean { return Math.max(this.counters.explainedCount, this.counters.assumedCount) > this.counters.spentCount; }

  listPending(): Entry[] { return this.unresolved.filter((open) => open.isPending); }
  listUnresolvedUpTo(sequence: number): Entry[] { return this.unresolved.filter((open) => open.minSequence <= sequence); }
  hasTaskUpTo(sequence: number): boolean { return this.unresolved.some((open) => open.minSequence <= sequence && open.taskCount > 0); }
  acceptsOutcome(sale: Entry): boolean { return sale.record.isVerified === true || this.config.trustsGateways; }

  /** Reports whether the next purchase ends the shop's right to submit the payment. */
  isAbandoned(entry: Entry): boolean {
    return entry.isPending && (isBeingCancelled(entry.record) || (entry.isHandedOver && !this.config.keepsSigned));
  }

  /** Reports whether a purchase neither submits nor cancels the payment. */
  isKept(entry: Entry): boolean {
    return entry.isPending && (entry.isHandedOver || entry.record.isSuspended === true) && !this.isAbandoned(entry);
  }

  /** Reports whether evidence shows that neither the payment nor its void can spend a further coin. */
  isClosed(entry: Entry): boolean {
    return entry.isRanged ? entry.lastEpoch <= this.counters.provenCheckpoint : entry.minSequence < this.counters.spentCount;
  }

  canSpendCoin(open: Entry): boolean { return !this.isClosed(open) && !open.record.isPremature; }

  isStillPremature(open: Entry): boolean {
    return open.record.isPremature === true && open.isPrematureAt(Math.max(this.counters.provenCheckpoint, this.counters.highestEpoch));
  }

  /** Requires evidence that every coin below count is spent. */
  raiseSpentCount(count: number): void {
    if (count > this.counters.spentCount) this.counters.spentCount = this.counters.baseCount = count;
  }

  /** Requires evidence that a payment or a void has spent a coin from minSequence on. */
  countOwnSpend(minSequence: number): void {
    this.raiseSpentCount(minSequence);
    if (minSequence >= this.counters.baseCount) this.counters.spentCount++;
    this.counters.explainedCount++;
  }

  recordSkippedCoins(): void {
    const { counters } = this;
    const openCount = this.listUnresolvedUpTo(counters.spentCount - 1).filter((open) => open.callTaskCount > 0 || !this.isStillPremature(open)).length;
    if (counters.spentCount <= counters.explainedCount + openCount) return;
    [counters.explainedCount, counters.skippedAtMillis] = [counters.spentCount - openCount, UNDATED_MILLIS];
  }

  hasRetentionEnded(nowMillis: number): boolean {
    return this.counters.skippedAtMillis > 0 && nowMillis >= this.counters.skippedAtMillis + this.config.retentionMillis;
  }

  /** Returns the first coin that stays unspent if each unresolved payment spends one, and the payments before and behind it. */
  findFreeSequence(): { sequence: number; beforeGap: Entry[]; behindGap: Entry[] } {
    const { spentCount, assumedCount, baseCount } = this.counters;
    let [sequence, count] = [Math.max(spentCount, assumedCount), 0];
    for (const open of this.unresolved) {
      if (open.minSequence > sequence) break;
      const isProbablyReplaced = open.record.isVoidUnknown && open.isRanged;
      if (open.minSequence >= Math.max(baseCount, assumedCount) && this.canSpendCoin(open) && !isProbablyReplaced) sequence++;
      count++;
    }
    return { sequence, beforeGap: this.unresolved.slice(0, count), behindGap: this.unresolved.slice(count) };
  }

  /** Returns the reply of a call that waits for the background tasks of the selected entries, if it does. */
  findWait(isSelected: (open: Entry) => boolean): Reply | undefined {
    const waitUntilMillis = Math.max(0, ...this.unattended.filter((open) => open.taskCount > 0 && isSelected(open)).map((open) => open.awaitedUntilMillis));
    return waitUntilMillis > this.nowMillis ? { waitUntilMillis } : undefined;
  }

  /** Returns the reply of a call that waits for a task which has its own timeout. */
  awaitTask(): Reply { return { waitUntilMillis: this.nowMillis + CERTIFICATION_TIMEOUT_MILLIS }; }
}

function areEqual(first: Counters, second: Counters): boolean {
  return (Object.keys(first) as (keyof Counters)[]).every((name) => first[name] === second[name]);
}
