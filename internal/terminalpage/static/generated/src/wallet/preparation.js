import { MAX_LIFETIME_EPOCHS, MAX_REPLACED_COUNT } from "../ranged.js";
import { failCall } from "./events.js";
import { getSaleKey, isExpired } from "./record.js";
import { CERTIFICATION_TIMEOUT_MILLIS, MAX_EPOCH_LAG, QUERY_TIMEOUT_MILLIS } from "./state.js";
import { CANCELLATION_TIMEOUT_MILLIS, HAND_OVER_GRACE_MILLIS, chooseBackgroundTask, fillGaps, getGraceMillis, proveAssumedCoins, proveSkippedTime, startAccountRead, startBackgroundTask, startProof, startTask, } from "./tasks.js";
const MAX_OBSERVATION_COUNT = 256;
const CHECKPOINT_TIMEOUT_MILLIS = 3 * QUERY_TIMEOUT_MILLIS;
export class Preparation {
    m;
    start;
    stage = "start";
    existing;
    isOnline = false;
    earlierDeadlineMillis = 0;
    saleKey;
    lastEpoch;
    isRanged;
    isHandOver;
    reliesOnWallet;
    #initialProofCount;
    #hasRead = false;
    constructor(m, start) {
        this.m = m;
        this.start = start;
        [this.saleKey, this.lastEpoch, this.isHandOver, this.#initialProofCount] = [getSaleKey(start.request), start.request.lastEpoch ?? 0, start.isHandOver, m.account.currentProofCount];
        this.isRanged = this.lastEpoch !== 0;
        this.reliesOnWallet = !this.isRanged && !start.isConfirmedUnpaid && this.saleKey !== "";
    }
    get isRequestExpired() { return isExpired(this.m.nowMillis, this.start.request.expiresAt); }
    get hasCurrentProof() { return this.m.account.currentProofCount > this.#initialProofCount; }
    get lacksCheckpoint() { return this.#needsCheckpoint && (this.hasCurrentProof || this.#hasAccountClaim || this.#isPremature); }
    get #isPremature() { return this.isOnline && this.m.account.headerNumber > 0 && this.#paymentLastEpoch > this.m.account.headerNumber + MAX_LIFETIME_EPOCHS + MAX_EPOCH_LAG; }
    get #hasAccountClaim() { return this.#hasRead && this.m.account.latestRead.hasClaim; }
    get #needsSequence() { return !this.existing && !this.isRanged; }
    get #needsProof() { return this.#needsSequence || this.#needsCheckpoint; }
    get #paymentLastEpoch() { return this.existing?.lastEpoch ?? this.lastEpoch; }
    get #needsCheckpoint() {
        const isFirstHandOver = this.isHandOver && (!this.existing || (!this.existing.isHandedOver && this.isUsableByShop(this.existing)));
        return isFirstHandOver && this.#paymentLastEpoch > this.m.counters.provenCheckpoint + MAX_LIFETIME_EPOCHS;
    }
    get passesClaimedSpend() {
        const { m } = this;
        return this.isHandOver && this.reliesOnWallet && Math.min(m.account.latestRead.nextSequence, m.findFreeSequence().sequence) > m.counters.spentCount;
    }
    isUsableByShop(sale) { return !sale.record.isCancelledByPayer && !isExpired(this.m.nowMillis, sale.expiresAt); }
    async advanceStages() {
        const { m } = this;
        if (this.stage === "start" && this.start.confirmedSubmitted.length > 0) {
            [this.stage, this.isOnline] = ["proof", false];
        }
        else if (this.stage === "start") {
            [this.stage, this.#hasRead] = ["read", this.#isReadDue()];
            if (this.#hasRead)
                startAccountRead(m);
        }
        const reply = (this.stage === "read" && (await this.#endRead())) || (this.stage === "earlier" && this.#endEarlierTasks());
        if (reply)
            return reply;
        const [blocker, failure] = this.#findBlocker() ?? [];
        if (m.account.isProving && this.isOnline && (this.#needsProof || blocker || (this.isHandOver && this.existing)))
            return m.awaitTask();
        if (failure === "earlierUncancelled" && blocker.taskCount > 0 && blocker.awaitedUntilMillis > m.nowMillis)
            return { waitUntilMillis: blocker.awaitedUntilMillis };
        if (blocker)
            return failCall(failure, { record: blocker.record });
        this.stage = "prepared";
        return undefined;
    }
    #isReadDue() {
        const { m } = this;
        if (this.existing)
            return this.#needsCheckpoint;
        if ((m.counters.spentCount + m.counters.assumedCount === 0 && m.unresolved.length === 0) || this.isRequestExpired)
            return true;
        if (this.isRanged)
            return this.#needsCheckpoint;
        return this.isHandOver || m.nowMillis >= m.account.readDueMillis || m.mayCountBeTooLow || m.unresolved.some((open) => open.taskCount === 0 && m.canSpendCoin(open));
    }
    async #endRead() {
        const [{ m }, read, isFirst] = [this, this.m.account.latestRead, this.#hasRead && !this.existing];
        if (this.#hasRead && m.account.isReading)
            return m.awaitTask();
        if (isFirst && read.isWrongNetwork)
            return failCall("wrongNetwork");
        if (!this.existing && this.isRequestExpired)
            return failCall("requestExpired");
        if (isFirst && read.isUnfunded && m.counters.spentCount === 0)
            return failCall("unfunded");
        [this.stage, this.isOnline] = ["earlier", !this.#hasRead || read.isConnected];
        this.earlierDeadlineMillis = m.nowMillis + this.#getEarlierTimeoutMillis();
        if (m.unattended.length > 0 && (this.isOnline || !this.isHandOver))
            await this.#startEarlierTasks();
        return undefined;
    }
    #getEarlierTimeoutMillis() {
        if (this.isHandOver ? !this.isOnline : this.existing)
            return 0;
        if (this.#needsSequence)
            return HAND_OVER_GRACE_MILLIS + CANCELLATION_TIMEOUT_MILLIS;
        if (!this.isHandOver || this.existing)
            return QUERY_TIMEOUT_MILLIS;
        return Math.max(0, ...this.m.unresolved.map((open) => getGraceMillis(this.m, open)));
    }
    async #startEarlierTasks() {
        const { m, existing } = this;
        for (const open of m.unresolved)
            m.storeFlag(open, "isPremature", m.isStillPremature(open));
        const replaced = !this.isHandOver && !m.hasExactPayment ? this.listReplaceable() : [];
        let observationCount = 0;
        for (const open of [...m.unresolved].reverse()) {
            if (open.taskCount > 0 || (open.isForgotten && m.isClosed(open)) || open.record.isPremature)
                continue;
            if (open === existing) {
                if (this.isHandOver)
                    this.#checkExisting(open);
            }
            else if (existing && open.minSequence >= existing.minSequence) {
                continue;
            }
            else if (replaced.includes(open)) {
                if (getGraceMillis(m, open) > 0)
                    startBackgroundTask(m, open, "observe");
            }
            else if (chooseBackgroundTask(m, open) !== "observe" || (this.#isObservationDue(open) && observationCount++ < MAX_OBSERVATION_COUNT)) {
                startBackgroundTask(m, open);
            }
        }
        await fillGaps(m);
    }
    #checkExisting(existing) {
        const { m } = this;
        const isCancelled = existing.record.isCancelledByPayer || (m.isAbandoned(existing) && isExpired(m.nowMillis, existing.expiresAt));
        existing.awaitedUntilMillis = m.nowMillis + QUERY_TIMEOUT_MILLIS;
        startTask(m, existing, isCancelled ? "cancel" : "observe", { timeoutMillis: QUERY_TIMEOUT_MILLIS });
    }
    #isObservationDue(kept) {
        const { m } = this;
        const mayHideSpend = this.reliesOnWallet && kept.minSequence < Math.max(m.account.latestRead.nextSequence, m.counters.spentCount);
        return mayHideSpend || this.#isBlockedByKept(kept) || m.isClosed(kept) || isExpired(m.nowMillis, kept.expiresAt) || m.unresolved.length % MAX_OBSERVATION_COUNT === 0;
    }
    #isBlockedByKept(kept) {
        return this.isHandOver ? !this.isRanged && !kept.isHandedOver : !this.isRanged || !kept.isRanged;
    }
    #endEarlierTasks() {
        const { m } = this;
        const wait = m.findWait((open) => open === this.existing || m.canSpendCoin(open));
        if (wait && this.earlierDeadlineMillis > m.nowMillis)
            return { waitUntilMillis: Math.min(wait.waitUntilMillis, this.earlierDeadlineMillis) };
        if (this.#needsProof && this.isOnline && m.account.isProving)
            return m.awaitTask();
        this.stage = "proof";
        if (!this.isOnline)
            return undefined;
        if (this.#needsSequence && this.#hasRead)
            this.#proveDoubtfulSequence();
        if (this.#needsCheckpoint)
            startProof(m, { minCheckpoint: this.#paymentLastEpoch - MAX_LIFETIME_EPOCHS, ...(this.#hasAccountClaim ? { timeoutMillis: CHECKPOINT_TIMEOUT_MILLIS } : { needsHeader: true }) });
        if (this.existing)
            return undefined;
        const epoch = Math.max(m.counters.provenCheckpoint, m.hasExactPayment ? 0 : this.lastEpoch);
        if (m.unattended.some((open) => !open.record.isPremature && open.isPrematureAt(epoch)))
            startProof(m);
        proveAssumedCoins(m);
        if (this.reliesOnWallet)
            proveSkippedTime(m);
        return undefined;
    }
    #proveDoubtfulSequence() {
        const [{ m }, read] = [this, this.m.account.latestRead];
        const sequence = this.passesClaimedSpend ? m.counters.spentCount : m.findFreeSequence().sequence;
        if (read.nextSequence <= sequence && !m.mayCountBeTooLow && (read.isAgreed || (read.hasClaim && !m.isEmpty))) {
            if (read.isAgreed && read.nextSequence < m.counters.spentCount && !m.account.hasCheckedLowRead) {
                m.account.hasCheckedLowRead = true;
                startProof(m);
            }
            return;
        }
        startProof(m, { minSequence: read.nextSequence, timeoutMillis: read.isAgreed ? CERTIFICATION_TIMEOUT_MILLIS : QUERY_TIMEOUT_MILLIS });
    }
    #findBlocker() {
        const { m } = this;
        if (m.unattended.length === 0 || this.existing || this.stage === "prepared" || (this.isHandOver && !this.isOnline))
            return undefined;
        for (const open of m.findFreeSequence().beforeGap.filter((open) => m.canSpendCoin(open))) {
            if (m.isKept(open) && open.callTaskCount === 0 && this.#isBlockedByKept(open))
                return [open, "earlierKept"];
            const mayHaveFreedCoin = open.record.isVoidUnknown && !open.isRanged && isExpired(m.nowMillis, open.expiresAt);
            if (!this.isRanged && ((m.isAbandoned(open) && open.callTaskCount === 0) || mayHaveFreedCoin))
                return [open, "earlierUncancelled"];
        }
        return undefined;
    }
    chooseMinSequence() {
        const { m } = this;
        const keepsCoin = (open) => (m.isKept(open) && open.isHandedOver) || open.callTaskCount > 0 || (!this.isHandOver && !m.isAbandoned(open) && !isExpired(m.nowMillis, open.expiresAt));
        return Math.max(m.counters.spentCount, ...m.findFreeSequence().beforeGap.filter((open) => !open.isRanged && open.isPending && keepsCoin(open)).map((open) => open.minSequence + 1));
    }
    listReplaceable() {
        const { m, lastEpoch } = this;
        if (!this.isRanged || this.existing)
            return [];
        const maxLastEpoch = Math.max(lastEpoch, Math.min(Math.max(m.counters.highestEpoch, m.counters.provenCheckpoint), lastEpoch) + MAX_LIFETIME_EPOCHS);
        const isReplaceable = (open) => m.isAbandoned(open) && open.isRanged && open.lastEpoch <= maxLastEpoch && open.lastEpoch + MAX_LIFETIME_EPOCHS >= lastEpoch;
        return m.unattended.filter(isReplaceable).reverse().slice(0, MAX_REPLACED_COUNT);
    }
}
