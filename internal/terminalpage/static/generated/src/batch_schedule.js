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
                payee.credits.push(ordered);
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
            else if (!this.#holdIfBlocked(next))
                group.push(Object.assign(next, { isInGroup: true, knownCreditCount: this.#getPayer(next).settledCreditCount }));
        }
        return { group, behindGap };
    }
    separatePayment(left) {
        left.isInGroup = false;
        if (this.#holdIfBlocked(left))
            return;
        left.isAlone = !this.#awaitsCredit(left);
        if (left.isAlone)
            return;
        const payer = this.#getPayer(left);
        payer.blocker = left;
        payer.held.push(left);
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
    settlePayment(settled, hasGap) {
        settled.isSettled = true;
        this.unsettledCount--;
        const payer = this.#getPayer(settled);
        if (payer.blocker === settled) {
            payer.hasGap = hasGap;
            this.#releaseHeld(payer);
        }
        const payee = this.#getAccount(settled.signed.payee);
        payee.settledCreditCount++;
        this.#releaseIfFunded(payee);
    }
    breakCycles() {
        for (const account of this.#waiting) {
            if (!account.blocker.isAlone && account.blocker.knownCreditCount < account.settledCreditCount)
                this.#releaseHeld(account);
        }
        if (this.hasQueued)
            return;
        const visited = new Set();
        for (const first of this.#waiting) {
            const path = [];
            let account = first;
            for (; this.#waiting.has(account) && !visited.has(account) && findUnsettled(account.credits); account = this.#getPayer(findUnsettled(account.credits))) {
                visited.add(account);
                path.push(account);
            }
            if (!path.includes(account) || this.#awaitsSubmission(account))
                continue;
            for (const member of path.slice(path.indexOf(account))) {
                member.blocker.isOrderStrict = true;
                this.#releaseIfFunded(member);
            }
        }
    }
    #awaitsSubmission(first) {
        const reached = new Set([first]);
        for (const { blocker, credits } of reached) {
            const unsettled = credits.filter(({ isSettled }) => !isSettled);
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
            this.#accounts.set(key, { debits: [], credits: [], settledCreditCount: 0, held: [] });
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
    #awaitsCredit(debit) {
        const credit = findUnsettled(this.#getPayer(debit).credits);
        return credit !== undefined && (credit.order < debit.order || !debit.isOrderStrict);
    }
    #releaseIfFunded(account) {
        const { blocker } = account;
        if (blocker && !blocker.isAlone && !this.#awaitsCredit(blocker))
            this.#releaseHeld(account);
    }
    #releaseHeld(account) {
        for (const held of account.held.sort((first, second) => second.order - first.order))
            this.#queue.push(held);
        [account.blocker, account.held] = [undefined, []];
        this.#waiting.delete(account);
    }
}
