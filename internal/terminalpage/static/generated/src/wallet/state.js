import { computePaymentId, computeRequestKey } from "../payment.js";
import { MAX_LIFETIME_EPOCHS } from "../ranged.js";
import { NO_READ } from "./events.js";
import { INITIAL_COUNTERS, UNDATED_MILLIS, getRecordKey, isBeingCancelled, isUnresolved, withdrawTrust } from "./record.js";
export const DEFAULT_LIFETIME_MILLIS = 60_000;
export const QUERY_TIMEOUT_MILLIS = 2000;
export const CERTIFICATION_TIMEOUT_MILLIS = 4 * QUERY_TIMEOUT_MILLIS;
export const MAX_EPOCH_LAG = 32;
export class Entry {
    record;
    taskCount = 0;
    callTaskCount = 0;
    awaitedUntilMillis = 0;
    isForgotten = false;
    isDisplaced = false;
    minSequence;
    expiresAt;
    lastEpoch;
    constructor(record) {
        this.record = record;
        [this.minSequence, this.expiresAt, this.lastEpoch] = [Number(record.signed.sequence), record.signed.expiresAt, record.signed.ranged?.lastEpoch ?? 0];
    }
    get isRanged() { return this.lastEpoch !== 0; }
    get isPending() { return this.record.state === "pending"; }
    get isHandedOver() { return this.record.handedOverAtMillis !== 0; }
    isPrematureAt(epoch) {
        return this.isPending && this.lastEpoch - epoch > MAX_LIFETIME_EPOCHS + MAX_EPOCH_LAG;
    }
}
export class WalletState {
    config;
    counters;
    #storedCounters;
    unresolved = [];
    sales = new Map();
    tasks = new Map();
    searches = new Map();
    account = {
        isReading: false, isProving: false, hasCheckedLowRead: false, latestRead: NO_READ, readDueMillis: 0, currentProofCount: 0,
        currentProof: undefined, comparisonDueMillis: 0, headerNumber: 0,
    };
    pipeline = { state: "closed", fence: undefined, inFlight: new Set(), waitingCalls: new Set(), fenceCount: 0, unfundedFenceNumber: 0 };
    lostSpentCount = 0;
    refusedFillerExpiry = 0;
    hasWriteFailed = false;
    lastTaskId = 0;
    nowMillis = 0;
    actions = { writes: [], tasks: [], reply: {} };
    constructor(config, { counters, records }) {
        this.config = config;
        this.counters = config.trustsGateways ? { ...counters } : withdrawTrust(counters);
        this.#storedCounters = { ...this.counters };
        const entries = new Map();
        for (const record of records) {
            if (!entries.has(record.paymentId))
                entries.set(record.paymentId, this.#addEntry(record));
            this.setRecord(entries.get(record.paymentId), this.hasReplacedSigner(record) && record.handedOverAtMillis === 0 ? { ...record, isSuperseded: true } : record);
        }
    }
    hasReplacedSigner({ state, signed }) {
        return state === "pending" && this.config.key.signer !== undefined && signed.signer !== this.config.key.signer;
    }
    #addEntry(record) {
        const [added, key] = [new Entry({ ...record, state: "discarded", isVoidUnknown: false }), getRecordKey(record)];
        if (key)
            this.sales.set(key, added);
        return added;
    }
    setRecord(entry, changes) {
        const wasUnresolved = isUnresolved(entry.record);
        entry.record = { ...entry.record, ...changes };
        if (wasUnresolved === isUnresolved(entry.record))
            return;
        if (wasUnresolved)
            this.unresolved.splice(this.unresolved.indexOf(entry), 1);
        else
            this.unresolved.splice(this.listUnresolvedUpTo(entry.minSequence).length, 0, entry);
    }
    addWrite(record) {
        const { counters } = this;
        if (this.config.trustsGateways) {
            counters.trustedSpendCount += counters.spentCount - this.#storedCounters.spentCount;
            counters.trustedCheckpointCount += counters.provenCheckpoint - this.#storedCounters.provenCheckpoint;
            if (counters.skippedAtMillis !== this.#storedCounters.skippedAtMillis && counters.provenCheckpoint > 0)
                counters.trustedCheckpointCount ||= 1;
        }
        this.#storedCounters = { ...counters };
        this.actions.writes.push({ counters: this.#storedCounters, record });
    }
    writeChangedCounters() {
        if (!areEqual(this.counters, this.#storedCounters))
            this.addWrite();
    }
    storeRecord(entry, changes) {
        this.setRecord(entry, changes);
        this.addWrite(entry.record);
    }
    storeFlag(entry, flag, value) {
        if (Boolean(entry.record[flag]) !== value)
            this.storeRecord(entry, { [flag]: value });
    }
    async signPayment(fields, flags) {
        const { key, networkId } = this.config;
        const signed = await key.signFields(networkId, fields);
        const [paymentId, requestKey] = [await computePaymentId(networkId, signed), signed.ranged ? await computeRequestKey(signed, signed.ranged) : ""];
        const record = { state: "pending", signed, paymentId, requestKey, handedOverAtMillis: 0, ...flags };
        const entry = this.#addEntry(record);
        this.storeRecord(entry, record);
        return entry;
    }
    get unattended() { return this.unresolved.filter((open) => open.callTaskCount === 0); }
    get hasExactPayment() { return this.unresolved.some((open) => !open.isRanged); }
    get isEmpty() { return areEqual(this.counters, INITIAL_COUNTERS) && this.unresolved.length === 0; }
    get mayCountBeTooLow() { return Math.max(this.counters.explainedCount, this.counters.assumedCount) > this.counters.spentCount; }
    listPending() { return this.unresolved.filter((open) => open.isPending); }
    listUnresolvedUpTo(sequence) { return this.unresolved.filter((open) => open.minSequence <= sequence); }
    hasTaskUpTo(sequence) { return this.unresolved.some((open) => open.minSequence <= sequence && open.taskCount > 0); }
    acceptsOutcome(sale) { return sale.record.isVerified === true || this.config.trustsGateways; }
    isAbandoned(entry) {
        return entry.isPending && (isBeingCancelled(entry.record) || (entry.isHandedOver && !this.config.keepsSigned));
    }
    isKept(entry) {
        return entry.isPending && (entry.isHandedOver || entry.record.isSuspended === true) && !this.isAbandoned(entry);
    }
    isClosed(entry) {
        return entry.isRanged ? entry.lastEpoch <= this.counters.provenCheckpoint : entry.minSequence < this.counters.spentCount;
    }
    canSpendCoin(open) { return !this.isClosed(open) && !open.record.isPremature; }
    isStillPremature(open) {
        return open.record.isPremature === true && open.isPrematureAt(Math.max(this.counters.provenCheckpoint, this.counters.highestEpoch));
    }
    raiseSpentCount(count) {
        if (count > this.counters.spentCount)
            this.counters.spentCount = this.counters.baseCount = count;
    }
    countOwnSpend(minSequence) {
        this.raiseSpentCount(minSequence);
        if (minSequence >= this.counters.baseCount)
            this.counters.spentCount++;
        this.counters.explainedCount++;
    }
    recordSkippedCoins() {
        const { counters } = this;
        const openCount = this.listUnresolvedUpTo(counters.spentCount - 1).filter((open) => open.callTaskCount > 0 || !this.isStillPremature(open)).length;
        if (counters.spentCount <= counters.explainedCount + openCount)
            return;
        [counters.explainedCount, counters.skippedAtMillis] = [counters.spentCount - openCount, UNDATED_MILLIS];
    }
    hasRetentionEnded(nowMillis) {
        return this.counters.skippedAtMillis > 0 && nowMillis >= this.counters.skippedAtMillis + this.config.retentionMillis;
    }
    findFreeSequence() {
        const { spentCount, assumedCount, baseCount } = this.counters;
        let [sequence, count] = [Math.max(spentCount, assumedCount), 0];
        for (const open of this.unresolved) {
            if (open.minSequence > sequence)
                break;
            const isProbablyReplaced = open.record.isVoidUnknown && open.isRanged;
            if (open.minSequence >= Math.max(baseCount, assumedCount) && this.canSpendCoin(open) && !isProbablyReplaced)
                sequence++;
            count++;
        }
        return { sequence, beforeGap: this.unresolved.slice(0, count), behindGap: this.unresolved.slice(count) };
    }
    findWait(isSelected) {
        const waitUntilMillis = Math.max(0, ...this.unattended.filter((open) => open.taskCount > 0 && isSelected(open)).map((open) => open.awaitedUntilMillis));
        return waitUntilMillis > this.nowMillis ? { waitUntilMillis } : undefined;
    }
    awaitTask() { return { waitUntilMillis: this.nowMillis + CERTIFICATION_TIMEOUT_MILLIS }; }
}
function areEqual(first, second) {
    return Object.keys(first).every((name) => first[name] === second[name]);
}
