// Decides when each payment of a batch is sent. client/batch_schedule.go does the same, and states the rules.
import type { SignedPayment } from "./payment.js";

export interface ScheduledPayment {
  signed: SignedPayment;
  /** Its index in the batch, after the payments of each payer have been sorted among their own indexes. */
  order?: number;
  isInGroup?: boolean;
  /** It has a submission of its own. */
  isAlone?: boolean;
  /** It has its result. */
  isSettled?: boolean;
  /** It was in a cycle of waits, so it now waits only for the credits that precede it. */
  isOrderStrict?: boolean;
  /** The settledCreditCount of its payer when it was last sent. */
  knownCreditCount?: number;
}

/** What a batch does with one account. */
interface Account<T> {
  /** These two are sorted by descending order. findUnsettled removes their settled ends. */
  debits: T[];
  credits: T[];
  settledCreditCount: number;
  /** The debit for which the later ones wait in held. It can wait there for credits itself. */
  blocker?: T;
  held: T[];
  /** A debit has waited for an earlier sequence number until its timeout. */
  hasGap?: boolean;
}

function findUnsettled<T extends ScheduledPayment>(payments: T[]): T | undefined {
  while (payments.at(-1)?.isSettled) payments.pop();
  return payments.at(-1);
}

export class BatchSchedule<T extends ScheduledPayment> {
  unsettledCount: number;
  /** The next one is last. */
  readonly #queue: T[];
  readonly #accounts = new Map<string, Account<T>>();
  /** The accounts with a debit that waits for credits. */
  readonly #waiting = new Set<Account<T>>();

  constructor(payments: readonly T[]) {
    this.unsettledCount = payments.length;
    this.#queue = [...payments].sort((first, second) => Number(first.signed.sequence - second.signed.sequence)).reverse();
    for (const queued of this.#queue) this.#getPayer(queued).debits.push(queued);
    const orderedCounts = new Map<Account<T>, number>();
    for (let index = payments.length - 1; index >= 0; index--) {
      const payer = this.#getPayer(payments[index]!);
      const count = orderedCounts.get(payer) ?? 0;
      const [ordered, payee] = [payer.debits[count]!, this.#getAccount(payer.debits[count]!.signed.payee)];
      orderedCounts.set(payer, count + 1);
      ordered.order = index;
      if (payee !== payer) payee.credits.push(ordered);
    }
  }

  get hasQueued(): boolean {
    return this.#queue.length > 0;
  }

  /** Removes up to size payments that can be sent from the queue, and those that are behind a gap. */
  takeGroup(size: number): { group: T[]; behindGap: T[] } {
    const [group, behindGap]: [T[], T[]] = [[], []];
    while (this.hasQueued && group.length < size) {
      const next = this.#queue.pop()!;
      if (this.#getPayer(next).hasGap) behindGap.push(next);
      else if (!this.#holdIfBlocked(next)) group.push(Object.assign(next, { isInGroup: true, knownCreditCount: this.#getPayer(next).settledCreditCount }));
    }
    return { group, behindGap };
  }

  /** Takes a payment out of its group. It sets isAlone unless it holds the payment. */
  separatePayment(left: T): void {
    left.isInGroup = false;
    if (this.#holdIfBlocked(left)) return;
    left.isAlone = !this.#awaitsCredit(left);
    if (left.isAlone) return;
    const payer = this.#getPayer(left);
    payer.blocker = left;
    payer.held.push(left);
    this.#waiting.add(payer);
  }

  /** Takes a payment that a gateway reports behind a gap, and reports whether it leaves its group. It stays while its predecessor is in a group too. */
  recordGap(blocked: T): boolean {
    const payer = this.#getPayer(blocked);
    const first = findUnsettled(payer.debits)!;
    if (first === blocked) this.separatePayment(blocked);
    if (!first.isInGroup) payer.blocker = first;
    return first === blocked || this.#holdIfBlocked(blocked);
  }

  /** Records that a payment has its result. hasGap means that this is unknown because of a gap. */
  settlePayment(settled: T, hasGap: boolean): void {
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

  /** Ends the waits for later credits in each cycle of waiting accounts that no running submission can fund. The caller has nothing left to send, and no open group. */
  breakCycles(): void {
    for (const account of this.#waiting) {
      // A credit can have funded this debit since its decline.
      if (!account.blocker!.isAlone && account.blocker!.knownCreditCount! < account.settledCreditCount) this.#releaseHeld(account);
    }
    if (this.hasQueued) return;
    const visited = new Set<Account<T>>();
    for (const first of this.#waiting) {
      const path: Account<T>[] = [];
      let account = first;
      for (; this.#waiting.has(account) && !visited.has(account) && findUnsettled(account.credits); account = this.#getPayer(findUnsettled(account.credits)!)) {
        visited.add(account);
        path.push(account);
      }
      if (!path.includes(account) || this.#awaitsSubmission(account)) continue;
      for (const member of path.slice(path.indexOf(account))) {
        member.blocker!.isOrderStrict = true;
        this.#releaseIfFunded(member);
      }
    }
  }

  /** Reports whether an unsettled credit depends, through any accounts, on a payment with a submission of its own. */
  #awaitsSubmission(first: Account<T>): boolean {
    const reached = new Set([first]);
    for (const { blocker, credits } of reached) {
      const unsettled = credits.filter(({ isSettled }) => !isSettled);
      if (!blocker || blocker.isAlone || unsettled.some(({ isAlone }) => isAlone)) return true;
      for (const credit of unsettled) reached.add(this.#getPayer(credit));
    }
    return false;
  }

  #getAccount(address: string): Account<T> {
    const key = address.toLowerCase();
    if (!this.#accounts.has(key)) this.#accounts.set(key, { debits: [], credits: [], settledCreditCount: 0, held: [] });
    return this.#accounts.get(key)!;
  }

  #getPayer(debit: T): Account<T> {
    return this.#getAccount(debit.signed.payer);
  }

  #holdIfBlocked(debit: T): boolean {
    const { blocker, held } = this.#getPayer(debit);
    if (!blocker || blocker.order! >= debit.order!) return false;
    debit.isInGroup = false;
    held.push(debit);
    return true;
  }

  #awaitsCredit(debit: T): boolean {
    const credit = findUnsettled(this.#getPayer(debit).credits);
    return credit !== undefined && (credit.order! < debit.order! || !debit.isOrderStrict);
  }

  #releaseIfFunded(account: Account<T>): void {
    const { blocker } = account;
    if (blocker && !blocker.isAlone && !this.#awaitsCredit(blocker)) this.#releaseHeld(account);
  }

  /** Queues the held payments ahead of their payer's later ones. */
  #releaseHeld(account: Account<T>): void {
    for (const held of account.held.sort((first, second) => second.order! - first.order!)) this.#queue.push(held);
    [account.blocker, account.held] = [undefined, []];
    this.#waiting.delete(account);
  }
}
