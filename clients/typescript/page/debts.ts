// What the shop owes for each payment of a sale. No refund of one payment reduces the debt for another.
import { addRefunds, countFinalPayments, getPaymentKey, listOtherAmounts, listPaidPayments } from "./amounts.js";
import type { StoredRefund, StoredSale } from "./store.js";

/** A verified payment. A sale that was stored without walletPayments has no payer for it. */
interface PaidEntry {
  key: string;
  payer?: string;
  amount: bigint;
  /** The amount is the price, or the price and an allowed tip. */
  isMatching: boolean;
}

export interface Debt extends Pick<PaidEntry, "key" | "payer"> {
  amount: bigint;
  /** The part of amount whose refund was refused. */
  refusedAmount: bigint;
}

const selectMinimum = (left: bigint, right: bigint) => (left < right ? left : right);
const listRefunds = ({ refunds = [] }: StoredSale, key: string) => refunds.filter(({ paymentKey }) => paymentKey === key);
const computeHeldAmount = (sale: StoredSale, { key, amount }: PaidEntry) => amount - addRefunds(sale, ({ paymentKey, outcome }) => paymentKey === key && outcome === "final");

function listPaidEntries(sale: StoredSale): PaidEntry[] {
  const { amount: price, minAmount } = sale.request;
  const entries = listPaidPayments(sale).map((paid) => ({ key: getPaymentKey(paid), payer: paid.payer, amount: paid.amount, isMatching: minAmount === undefined ? paid.amount === price : paid.amount >= minAmount }));
  const addMissingEntries = (amounts: bigint[], isMatching: boolean) => {
    const known = entries.filter((entry) => entry.isMatching === isMatching);
    return [...amounts.slice(0, Math.max(amounts.length - known.length, 0)).map((amount, index) => ({ key: `${isMatching}/${index}`, amount, isMatching })), ...known];
  };
  return [...addMissingEntries(Array(countFinalPayments(sale)).fill(price), true), ...addMissingEntries(listOtherAmounts(sale), false)];
}

function listSettledKeys(sale: StoredSale, entries: PaidEntry[]): string[] {
  const listFirstKeys = (isMatching: boolean, count = 0) => entries.filter((entry) => entry.isMatching === isMatching).slice(0, count).map(({ key }) => key);
  return sale.settledKeys ?? [...listFirstKeys(true, sale.settledCount), ...listFirstKeys(false, sale.settledOtherCount)];
}

/** Returns the change that cancels shown, which is the version that the cashier has seen. */
export function cancelSale(shown: StoredSale, nowMillis: number): Partial<StoredSale> {
  return { isCancelled: true, cancelledAtMillis: nowMillis, wasPaidBeforeCancellation: isPriceHeld(shown) };
}

/** Reports whether the cashier has cancelled the sale itself. */
export function isWithdrawn(sale: StoredSale): boolean {
  return sale.isCancelled === true && !sale.wasPaidBeforeCancellation;
}

/** Reports whether a payment that covers the price is not refunded in full. */
export function isPriceHeld(sale: StoredSale): boolean {
  return listPurchaseCandidates(sale, listPaidEntries(sale)).length > 0;
}

/** Returns the payments that can still be the one for the goods. */
function listPurchaseCandidates(sale: StoredSale, entries: PaidEntry[]): PaidEntry[] {
  return entries.filter((entry) => entry.amount >= sale.request.amount && computeHeldAmount(sale, entry) > 0n);
}

/** Reports whether the refunds of a payment of another amount, refused ones included, cover all of it, and none of them is its excess over the price. */
function isRejected(sale: StoredSale, { key, amount, isMatching }: PaidEntry): boolean {
  if (isMatching || listRefunds(sale, key).some(({ payment }) => payment.amount === amount - sale.request.amount)) return false;
  return addRefunds(sale, ({ paymentKey, outcome }) => paymentKey === key && outcome !== "refused") + computeRefusedAmount(sale, key) >= amount;
}

/** Returns the payment that was the only candidate at the time of one of its refunds. */
function findReturnedPurchase(sale: StoredSale, entries: PaidEntry[]): PaidEntry | undefined {
  return entries.find((entry, index) => entry.amount >= sale.request.amount && !isRejected(sale, entry) && listRefunds(sale, entry.key).some(({ isOfPurchase = index === 0 }) => isOfPurchase));
}

/** Returns the payment for the goods. Among several, the cashier selects it by refunding the others. */
function findPurchase(sale: StoredSale, entries: PaidEntry[]): PaidEntry | undefined {
  if (isWithdrawn(sale)) return undefined;
  const isExcess = ({ amount, isMatching }: PaidEntry, refundedAmount: bigint) => !isMatching && refundedAmount === amount - sale.request.amount;
  const addAttempts = (entry: PaidEntry) => {
    const total = addRefunds(sale, ({ paymentKey }) => paymentKey === entry.key);
    return isExcess(entry, total) ? 0n : total;
  };
  return findReturnedPurchase(sale, entries) ?? listPurchaseCandidates(sale, entries).sort((left, right) => Number(addAttempts(left) - addAttempts(right)))[0];
}

/** Returns the amount of the refused refunds of a payment that the cashier has neither sent again nor settled. */
function computeRefusedAmount(sale: StoredSale, key: string): bigint {
  const addRefund = (sum: bigint, { payment: { amount }, outcome, retriedAmount = selectMinimum(sum, amount) }: StoredRefund) => sum - retriedAmount + (outcome === "refused" ? amount : 0n);
  return listRefunds(sale, key).reduce(addRefund, 0n) - (sale.settledRefusedAmounts?.[key] ?? 0n);
}

/** A refund reduces a debt only once it is final. */
export function listDebts(sale: StoredSale): Debt[] {
  const entries = listPaidEntries(sale);
  const settledKeys = listSettledKeys(sale, entries);
  const purchase = settledKeys.length > 0 ? undefined : findPurchase(sale, entries);
  return entries.flatMap((entry) => {
    const { key, payer } = entry;
    const heldAmount = computeHeldAmount(sale, entry);
    const keptAmount = settledKeys.includes(key) ? entry.amount : entry !== purchase ? 0n : entry.isMatching ? entry.amount : sale.request.amount;
    const refusedAmount = selectMinimum(computeRefusedAmount(sale, key), heldAmount);
    const amount = heldAmount - keptAmount > refusedAmount ? heldAmount - keptAmount : refusedAmount;
    return amount > 0n ? [{ key, payer, amount, refusedAmount }] : [];
  });
}

/** Reports whether a payment of the price has no refund, and every other payment has another amount and is refunded in full. */
export function isCorrected(sale: StoredSale): boolean {
  const entries = listPaidEntries(sale);
  return countFinalPayments(sale) === 1 && entries.every((entry) => computeHeldAmount(sale, entry) === (entry.isMatching ? entry.amount : 0n));
}

/**
 * The store has neither the purpose of a partial refund nor the method by which a debt was settled, so listDebts can select the wrong purchase.
 * This returns the payment whose debt depends on that, and the partly refunded payment, if that is the cause.
 */
export function findAmbiguousPayment(sale: StoredSale): { entry: PaidEntry; partlyRefunded?: PaidEntry } | undefined {
  const entries = listPaidEntries(sale);
  const settledKeys = listSettledKeys(sale, entries);
  const entry = findPurchase(sale, entries.filter(({ key }) => !settledKeys.includes(key)));
  if (!entry) return undefined;
  if (settledKeys.length > 0) return entries.some(({ key, isMatching }) => isMatching && settledKeys.includes(key)) ? undefined : { entry };
  if (findReturnedPurchase(sale, entries)) return undefined;
  const isPartlyRefunded = (other: PaidEntry) => other !== entry && computeHeldAmount(sale, other) < other.amount;
  const partlyRefunded = listPurchaseCandidates(sale, entries).find(isPartlyRefunded);
  return partlyRefunded && { entry, partlyRefunded };
}

/** Reports whether no single payment covers the price of a sale that is not cancelled. */
export function isUnderpaid(sale: StoredSale): boolean {
  return !isWithdrawn(sale) && listPaidEntries(sale).every(({ amount }) => amount < sale.request.amount);
}

/** Returns the fields of a new refund of amount that depend on what is known of sale at that time. */
export function classifyRefund(sale: StoredSale, key: string, amount: bigint): Pick<StoredRefund, "isOfPurchase" | "retriedAmount"> {
  const isOfPurchase = listPurchaseCandidates(sale, listPaidEntries(sale)).every((entry) => entry.key === key);
  return { isOfPurchase, retriedAmount: selectMinimum(computeRefusedAmount(sale, key), amount) };
}

/** Returns the change of current that settles the debts of shown, which is the version that the cashier has seen. */
export function settleDebts(current: StoredSale, shown: StoredSale): Partial<StoredSale> {
  const settledKeys = [...new Set([...listSettledKeys(current, listPaidEntries(current)), ...listPaidEntries(shown).map(({ key }) => key)])];
  const settledRefusedAmounts = { ...current.settledRefusedAmounts };
  for (const { key, refusedAmount } of listDebts(shown)) {
    settledRefusedAmounts[key] = (settledRefusedAmounts[key] ?? 0n) + selectMinimum(refusedAmount, computeRefusedAmount(current, key));
  }
  return { settledKeys, settledRefusedAmounts };
}
