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
  /** It is ranged, and is not sent before the credits that precede it are settled. */
  isDeferred?: boolean;
  /** Its payer's account has shown it to be funded without the open credits, or unfunded with them. */
  ignoresCredits?: boolean;
  /** Its last decline was for the first deposit of its payee. */
  isTooSmall?: boolean;
  /** These are the settledCreditCount of its payer and of its payee when it was last sent. */
  knownCreditCount?: number;
  knownDepositCount?: number;
}

/** What a batch does with one account. */
interface Account<T> {
  /** These two are sorted by descending order. findUnsettled removes their settled ends. */
  debits: T[];
  credits: T[];
  settledCreditCount: number;
  /** Keeps the settled ones. */
  allCredits: T[];
  /** credits without an end of those that are settled or too small. */
  deposits: T[];
  /** The debit for which the later ones wait in held. It can wait there for credits itself. */
  blocker?: T;
  held: T[];
  /** A debit has waited for an earlier sequence number until its timeout. */
  hasGap?: boolean;
  /** A credit has ended without an outcome, so a repeat of the batch can still apply it. */
  hasUnknownCredit?: boolean;
  /** Its balance covers all debits, or the batch has stalled behind a deferred one, which can fund the credits. */
  defersNothing?: boolean;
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
      if (payee !== payer) for (const list of [payee.credits, payee.allCredits, payee.deposits]) list.push(ordered);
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
      else if (!this.#holdIfBlocked(next) && !this.#deferPayment(next)) group.push(Object.assign(next, { isInGroup: true, knownCreditCount: this.#getPayer(next).settledCreditCount, knownDepositCount: this.#getPayee(next).settledCreditCount }));
    }
    return { group, behindGap };
  }

  /** Takes a payment out of its group. It sets isAlone unless it holds the payment. */
  separatePayment(left: T): void {
    left.isInGroup = false;
    if (this.#holdIfBlocked(left)) return;
    left.isAlone = !this.#findAwaited(left);
    if (!left.isAlone) this.#holdForCredits(left);
  }

  #deferPayment(next: T): boolean {
    const payer = this.#getPayer(next);
    const first = findUnsettled(payer.debits)!;
    const canOvertake = next.signed.ranged !== undefined && !payer.defersNothing && first !== next;
    next.isDeferred = canOvertake && (findUnsettled(payer.credits)?.order ?? Infinity) < next.order!;
    if (next.isDeferred) this.#holdForCredits(next);
    if (next.isDeferred || !canOvertake || !payer.hasUnknownCredit) return next.isDeferred;
    payer.blocker = first;
    return this.#holdIfBlocked(next);
  }

  /** Reads the balance of each payer whose debits can be deferred, maxCount at a time. */
  async findFundedPayers(maxCount: number, readBalance: (address: string) => Promise<bigint>): Promise<void> {
    const payers = [...this.#accounts].filter(([, { credits, debits }]) => credits.length > 0 && debits.slice(0, -1).some(({ signed }) => signed.ranged)).values();
    await Promise.all(Array.from({ length: maxCount }, async () => {
      for (const [address, payer] of payers) payer.defersNothing = payer.debits.reduce((sum, { signed }) => sum + signed.amount, 0n) <= (await readBalance(address).catch(() => 0n));
    }));
  }

  /** Returns all credits of the payer if debit waits for some, and undefined otherwise. */
  listCreditsIfWaiting(debit: T): readonly T[] | undefined {
    const payer = this.#getPayer(debit);
    return payer.blocker === debit && this.#waiting.has(payer) ? payer.allCredits : undefined;
  }

  /** Ends the wait of debit for the credits of its payer. */
  ignoreCredits(debit: T): void {
    debit.ignoresCredits = true;
    this.#releaseIfFunded(this.#getPayer(debit));
  }

  #holdForCredits(debit: T): void {
    const payer = this.#getPayer(debit);
    payer.blocker = debit;
    payer.held.push(debit);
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
  settlePayment(settled: T, isUnknown: boolean, hasGap: boolean): void {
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

  /** Reports whether an entry without an outcome can still make debit payable. */
  hasUnknownCredit(debit: T): boolean {
    return Boolean((this.#getPayer(debit).hasUnknownCredit && !debit.ignoresCredits) || (debit.isTooSmall && this.#getPayee(debit).hasUnknownCredit));
  }

  /** Ends the waits for later credits in each cycle of waiting accounts that no running submission can fund. The caller has nothing left to send, and no open group. */
  breakCycles(): void {
    for (const account of this.#waiting) {
      if (!account.blocker!.isAlone && !account.blocker!.isDeferred && this.#canSucceed(account.blocker!)) this.#releaseHeld(account);
      this.#releaseIfFunded(account);
    }
    if (this.hasQueued) return;
    const visited = new Set<Account<T>>();
    for (const first of this.#waiting) {
      const path: Account<T>[] = [];
      let account = first;
      for (; this.#waiting.has(account) && !visited.has(account) && this.#findAwaited(account.blocker!); account = this.#getPayer(this.#findAwaited(account.blocker!)!)) {
        visited.add(account);
        path.push(account);
      }
      if (!path.includes(account) || this.#awaitsSubmission(account)) continue;
      const cycle = path.slice(path.indexOf(account));
      const deferring = cycle.find(({ blocker }) => blocker!.isDeferred);
      if (deferring) this.#releaseHeld(Object.assign(deferring, { defersNothing: true }));
      else this.#releaseFirstMember(cycle);
    }
  }

  /** Ends the wait of only one debit of cycle, because its outcome can let later entries fund the others. */
  #releaseFirstMember(cycle: Account<T>[]): void {
    for (const member of cycle.sort((first, second) => first.blocker!.order! - second.blocker!.order!)) {
      member.blocker!.isOrderStrict = true;
      this.#releaseIfFunded(member);
      if (!this.#waiting.has(member)) return;
    }
  }

  /** Reports whether an unsettled credit depends, through any accounts, on a payment with a submission of its own. */
  #awaitsSubmission(first: Account<T>): boolean {
    const reached = new Set([first]);
    for (const { blocker, credits } of reached) {
      const unsettled = credits.concat(blocker?.isTooSmall ? this.#getPayee(blocker).deposits : []).filter(({ isSettled }) => !isSettled);
      if (!blocker || blocker.isAlone || unsettled.some(({ isAlone }) => isAlone)) return true;
      for (const credit of unsettled) reached.add(this.#getPayer(credit));
    }
    return false;
  }

  #getAccount(address: string): Account<T> {
    const key = address.toLowerCase();
    if (!this.#accounts.has(key)) this.#accounts.set(key, { debits: [], credits: [], allCredits: [], settledCreditCount: 0, deposits: [], held: [] });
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

  #getPayee(debit: T): Account<T> {
    return this.#getAccount(debit.signed.payee);
  }

  /** Returns the entry whose result debit needs before its void. */
  #findAwaited(debit: T): T | undefined {
    const { deposits } = this.#getPayee(debit);
    while (deposits.at(-1)?.isSettled || deposits.at(-1)?.isTooSmall) deposits.pop();
    const awaitsCredits = !debit.ignoresCredits || debit.isDeferred;
    return [awaitsCredits ? findUnsettled(this.#getPayer(debit).credits) : undefined, debit.isTooSmall ? deposits.at(-1) : undefined].find((credit) => credit && (credit.order! < debit.order! || (!debit.isOrderStrict && !debit.isDeferred)));
  }

  /** Reports whether an entry that was settled after the last sending of debit can have removed the cause of its decline. */
  #canSucceed(debit: T): boolean {
    return debit.knownCreditCount! < this.#getPayer(debit).settledCreditCount || (debit.isTooSmall === true && debit.knownDepositCount! < this.#getPayee(debit).settledCreditCount);
  }

  #releaseIfFunded(account: Account<T>): void {
    const { blocker } = account;
    if (blocker && !blocker.isAlone && !this.#findAwaited(blocker)) this.#releaseHeld(account);
  }

  /** Queues the held payments ahead of their payer's later ones. */
  #releaseHeld(account: Account<T>): void {
    for (const held of account.held.sort((first, second) => second.order! - first.order!)) this.#queue.push(held);
    [account.blocker, account.held] = [undefined, []];
    this.#waiting.delete(account);
  }
}
