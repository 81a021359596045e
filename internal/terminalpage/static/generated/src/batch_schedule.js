function findUnsettled(payments) {
    while (payments.at(-1)?.isSettled)
        payments.pop();
    return payments.at(-1);
}
export class BatchSchedule {
    unsettledCount;
    #queue;
    #accounts = new Map();
    #waiting = new Set();
    constructor(payments) {
        this.unsettledCount = payments.length;
        this.#queue = [...payments].sort((first, second) => Number(first.signed.sequence - second.signed.sequence)).reverse();
        for (const queued of this.#queue)
            this.#getPayer(queued).debits.push(queued);
        const orderedCounts = new Map();
        for (let index = payments.length - 1; index >= 0; index--) {
            const payer = this.#getPayer(payments[index]);
            const count = orderedCounts.get(payer) ?? 0;
            const [ordered, payee] = [payer.debits[count], this.#getAccount(payer.debits[count].signed.payee)];
            orderedCounts.set(payer, count + 1);
            ordered.order = index;
            if (payee !== payer)
                for (const list of [payee.credits, payee.allCredits, payee.deposits])
                    list.push(ordered);
        }
    }
    get hasQueued() {
        return this.#queue.length > 0;
    }
    takeGroup(size) {
        const [group, behindGap] = [[], []];
        while (this.hasQueued && group.length < size) {
            const next = this.#queue.pop();
            if (this.#getPayer(next).hasGap)
                behindGap.push(next);
            else if (!this.#holdIfBlocked(next) && !this.#deferPayment(next))
                group.push(Object.assign(next, { isInGroup: true, knownCreditCount: this.#getPayer(next).settledCreditCount, knownDepositCount: this.#getPayee(next).settledCreditCount }));
        }
        return { group, behindGap };
    }
    separatePayment(left) {
        left.isInGroup = false;
        if (this.#holdIfBlocked(left))
            return;
        left.isAlone = !this.#findAwaited(left);
        if (!left.isAlone)
            this.#holdForCredits(left);
    }
    #deferPayment(next) {
        const payer = this.#getPayer(next);
        const first = findUnsettled(payer.debits);
        const canOvertake = next.signed.ranged !== undefined && !payer.defersNothing && first !== next;
        next.isDeferred = canOvertake && (findUnsettled(payer.credits)?.order ?? Infinity) < next.order;
        if (next.isDeferred)
            this.#holdForCredits(next);
        if (next.isDeferred || !canOvertake || !payer.hasUnknownCredit)
            return next.isDeferred;
        payer.blocker = first;
        return this.#holdIfBlocked(next);
    }
    async findFundedPayers(maxCount, readBalance) {
        const payers = [...this.#accounts].filter(([, { credits, debits }]) => credits.length > 0 && debits.slice(0, -1).some(({ signed }) => signed.ranged)).values();
        await Promise.all(Array.from({ length: maxCount }, async () => {
            for (const [address, payer] of payers)
                payer.defersNothing = payer.debits.reduce((sum, { signed }) => sum + signed.amount, 0n) <= (await readBalance(address).catch(() => 0n));
        }));
    }
    listCreditsIfWaiting(debit) {
        const payer = this.#getPayer(debit);
        return payer.blocker === debit && this.#waiting.has(payer) ? payer.allCredits : undefined;
    }
    ignoreCredits(debit) {
        debit.ignoresCredits = true;
        this.#releaseIfFunded(this.#getPayer(debit));
    }
    #holdForCredits(debit) {
        const payer = this.#getPayer(debit);
        payer.blocker = debit;
        payer.held.push(debit);
        this.#waiting.add(payer);
    }
    recordGap(blocked) {
        const payer = this.#getPayer(blocked);
        const first = findUnsettled(payer.debits);
        if (first === blocked)
            this.separatePayment(blocked);
        if (!first.isInGroup)
            payer.blocker = first;
        return first === blocked || this.#holdIfBlocked(blocked);
    }
    settlePayment(settled, isUnknown, hasGap) {
        settled.isSettled = true;
        this.unsettledCount--;
        const payer = this.#getPayer(settled);
        if (payer.blocker === settled) {
            payer.hasGap = hasGap;
            this.#releaseHeld(payer);
        }
        const payee = this.#getPayee(settled);
        payee.settledCreditCount++;
        payee.hasUnknownCredit ||= isUnknown && payee !== payer;
        this.#releaseIfFunded(payee);
    }
    hasUnknownCredit(debit) {
        return Boolean((this.#getPayer(debit).hasUnknownCredit && !debit.ignoresCredits) || (debit.isTooSmall && this.#getPayee(debit).hasUnknownCredit));
    }
    breakCycles() {
        for (const account of this.#waiting) {
            if (!account.blocker.isAlone && !account.blocker.isDeferred && this.#canSucceed(account.blocker))
                this.#releaseHeld(account);
            this.#releaseIfFunded(account);
        }
        if (this.hasQueued)
            return;
        const visited = new Set();
        for (const first of this.#waiting) {
            const path = [];
            let account = first;
            for (; this.#waiting.has(account) && !visited.has(account) && this.#findAwaited(account.blocker); account = this.#getPayer(this.#findAwaited(account.blocker))) {
                visited.add(account);
                path.push(account);
            }
            if (!path.includes(account) || this.#awaitsSubmission(account))
                continue;
            const cycle = path.slice(path.indexOf(account));
            const deferring = cycle.find(({ blocker }) => blocker.isDeferred);
            if (deferring)
                this.#releaseHeld(Object.assign(deferring, { defersNothing: true }));
            else
                this.#releaseFirstMember(cycle);
        }
    }
    #releaseFirstMember(cycle) {
        for (const member of cycle.sort((first, second) => first.blocker.order - second.blocker.order)) {
            member.blocker.isOrderStrict = true;
            this.#releaseIfFunded(member);
            if (!this.#waiting.has(member))
                return;
        }
    }
    #awaitsSubmission(first) {
        const reached = new Set([first]);
        for (const { blocker, credits } of reached) {
            const unsettled = credits.concat(blocker?.isTooSmall ? this.#getPayee(blocker).deposits : []).filter(({ isSettled }) => !isSettled);
            if (!blocker || blocker.isAlone || unsettled.some(({ isAlone }) => isAlone))
                return true;
            for (const credit of unsettled)
                reached.add(this.#getPayer(credit));
        }
        return false;
    }
    #getAccount(address) {
        const key = address.toLowerCase();
        if (!this.#accounts.has(key))
            this.#accounts.set(key, { debits: [], credits: [], allCredits: [], settledCreditCount: 0, deposits: [], held: [] });
        return this.#accounts.get(key);
    }
    #getPayer(debit) {
        return this.#getAccount(debit.signed.payer);
    }
    #holdIfBlocked(debit) {
        const { blocker, held } = this.#getPayer(debit);
        if (!blocker || blocker.order >= debit.order)
            return false;
        debit.isInGroup = false;
        held.push(debit);
        return true;
    }
    #getPayee(debit) {
        return this.#getAccount(debit.signed.payee);
    }
    #findAwaited(debit) {
        const { deposits } = this.#getPayee(debit);
        while (deposits.at(-1)?.isSettled || deposits.at(-1)?.isTooSmall)
            deposits.pop();
        const awaitsCredits = !debit.ignoresCredits || debit.isDeferred;
        return [awaitsCredits ? findUnsettled(this.#getPayer(debit).credits) : undefined, debit.isTooSmall ? deposits.at(-1) : undefined].find((credit) => credit && (credit.order < debit.order || (!debit.isOrderStrict && !debit.isDeferred)));
    }
    #canSucceed(debit) {
        return debit.knownCreditCount < this.#getPayer(debit).settledCreditCount || (debit.isTooSmall === true && debit.knownDepositCount < this.#getPayee(debit).settledCreditCount);
    }
    #releaseIfFunded(account) {
        const { blocker } = account;
        if (blocker && !blocker.isAlone && !this.#findAwaited(blocker))
            this.#releaseHeld(account);
    }
    #releaseHeld(account) {
        for (const held of account.held.sort((first, second) => second.order - first.order))
            this.#queue.push(held);
        [account.blocker, account.held] = [undefined, []];
        this.#waiting.delete(account);
    }
}
