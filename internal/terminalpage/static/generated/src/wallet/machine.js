import { failCall } from "./events.js";
import { applyRefutation, createComparison } from "./comparison.js";
import { Purchase } from "./purchase.js";
import { isExpired } from "./record.js";
import { CERTIFICATION_TIMEOUT_MILLIS, WalletState } from "./state.js";
import { applyAccountProof, applyAccountRead, applyTaskEnd, discardEntry, fillGaps, needsAmountCheck, proveAssumedCoins, proveClosed, startBackgroundTask, startCallTask, startProof } from "./tasks.js";
export class Machine extends WalletState {
    #calls = new Map();
    async applyEvent(nowMillis, event) {
        [this.nowMillis, this.actions] = [nowMillis, { writes: [], tasks: [], reply: {} }];
        await this.#dispatchEvent(event);
        this.writeChangedCounters();
        return this.actions;
    }
    async #dispatchEvent(event) {
        switch (event.type) {
            case "purchase": {
                const purchase = new Purchase(this, event);
                return this.#startCall(event.call, (isInterrupted) => purchase.advanceCall(isInterrupted));
            }
            case "resume":
                for (const pending of this.listPending()) {
                    if (this.hasReplacedSigner(pending.record))
                        this.storeFlag(pending, "isSuperseded", true);
                    startCallTask(this, event.call, pending, needsAmountCheck(pending));
                }
                return this.#resolveCoins(event.call);
            case "cancel":
                if (!this.#requirePending(event.ids))
                    return;
                for (const pending of this.listPending().filter(({ record }) => event.ids.includes(record.paymentId))) {
                    this.storeRecord(pending, { isCancelledByPayer: true });
                    startCallTask(this, event.call, pending);
                }
                return this.#resolveCoins(event.call);
            case "discard": {
                if (!this.#requirePending([event.id]))
                    return;
                const pending = this.listPending().find(({ record }) => record.paymentId === event.id);
                proveClosed(this, pending, CERTIFICATION_TIMEOUT_MILLIS);
                return this.#startCall(event.call, (isInterrupted) => this.#advanceDiscard(pending, isInterrupted));
            }
            case "comparison": return this.#startCall(event.call, createComparison(this, event.record));
            case "idleWait": return this.#startIdleWait(event.call);
            case "poll": return this.#pollCall(event.call, event.isInterrupted);
            case "paymentTaskEnded": return applyTaskEnd(this, event);
            case "accountReadEnded": return applyAccountRead(this, event);
            case "accountProofEnded": return applyAccountProof(this, event);
            case "amountSearchEnded":
                this.searches.get(event.task)(event);
                return void this.searches.delete(event.task);
            case "gapClaimed":
                return (this.tasks.get(event.task)?.entry.minSequence ?? Infinity) <= this.counters.spentCount ? startProof(this) : undefined;
            case "saleRefuted": return applyRefutation(this, event.record);
            case "writeFailed": this.hasWriteFailed = true;
        }
    }
    #requirePending(ids) {
        const pendingIds = new Set(this.listPending().map(({ record }) => record.paymentId));
        const paymentId = ids.find((id) => !pendingIds.has(id));
        if (paymentId !== undefined)
            this.actions.reply = failCall("notPending", { paymentId });
        return paymentId === undefined;
    }
    async #startCall(call, advanceCall) {
        this.#calls.set(call, advanceCall);
        if (!this.actions.tasks.some((task) => "call" in task && task.call === call))
            await this.#pollCall(call, false);
    }
    async #pollCall(call, isInterrupted) {
        this.actions.reply = await this.#calls.get(call)(isInterrupted);
        if (this.actions.reply.isDone)
            this.#calls.delete(call);
    }
    async #resolveCoins(call) {
        for (const open of this.unresolved)
            if (open.taskCount === 0 && (open.record.isVoidUnknown || open.record.isFiller))
                startBackgroundTask(this, open);
        proveAssumedCoins(this);
        await fillGaps(this);
        return this.#startIdleWait(call);
    }
    #startIdleWait(call) {
        return this.#startCall(call, (isInterrupted) => (!isInterrupted && (this.findWait(() => true) ?? (this.account.isProving && this.awaitTask()))) || { isDone: true });
    }
    #advanceDiscard(entry, isInterrupted) {
        const { record } = entry;
        if (record.state === "discarded")
            return { isDone: true };
        if (!entry.isPending)
            return failCall("notPending", { paymentId: record.paymentId });
        if (this.isClosed(entry) || (record.isPremature && isExpired(this.nowMillis, entry.expiresAt))) {
            discardEntry(this, entry);
            return { isDone: true };
        }
        return this.account.isProving && !isInterrupted ? this.awaitTask() : failCall("stillPayable", { record });
    }
}
