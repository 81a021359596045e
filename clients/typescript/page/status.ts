// What the page tells the cashier about a sale. It says "Not paid" only after a verified refusal.
import { type Notice, formatAmount } from "../src/index.js";
import { addRefunds, computePaidAmount, computeTip, countFinalPayments } from "./amounts.js";
import { findAmbiguousPayment, isCorrected, isPriceHeld, isUnderpaid, isWithdrawn, listDebts } from "./debts.js";
import type { Status } from "./dom.js";
import type { StoredSale } from "./store.js";

/** What this tab has seen of a payment without an outcome. */
export interface Progress {
  notice?: Notice;
  isOverdue?: boolean;
}

/** What the reads of the shop's balance say about payments that wallets submit themselves. */
export interface BalanceCheck {
  /** When the last successful read started, by the devnet's clock. */
  timeMillis: number;
  durationMillis: number;
  /** The part of that balance that no verified payment accounts for. */
  unverifiedAmount: bigint;
  /** The latest read got no answer. */
  hasFailed: boolean;
}

const MAX_CHECK_AGE_MILLIS = 10_000;
const CAUSE_TEXTS: Record<string, string> = {
  insufficient_funds: "The customer has insufficient funds.",
  amount_too_large: "The customer has insufficient funds.",
  unknown_payer: "The customer has insufficient funds.",
  deposit_too_small: "The amount is below the minimum of the shop's first payment.",
  sequence_too_far: "The customer's wallet is out of step with the network.",
  earlier_payment_pending: "The customer's wallet has an earlier payment that no shop has submitted.",
  conflict: "The customer's wallet spent the same coin elsewhere.",
  cancelled: "The payment was cancelled.",
  expired: "The payment has expired.",
};
const KEEP_GOODS = "Do not hand over the goods.";

/** Reports whether the sale can still take a payment. */
export function isPayable(sale: StoredSale, nowMillis: number): boolean {
  return !sale.payment && !sale.walletCoins && !sale.isCancelled && nowMillis < 1000 * sale.request.expiresAt;
}

export function isUnresolved(sale: StoredSale): boolean {
  return sale.payment !== undefined && !sale.outcome;
}

export function hasPendingRefund({ refunds = [] }: StoredSale): boolean {
  return refunds.some(({ outcome }) => !outcome);
}

export function isRefundOwed(sale: StoredSale): boolean {
  return listDebts(sale).length > 0;
}

/** Returns the end of an address, which tells the payers of one sale apart. */
export function abbreviateAddress(address: string): string {
  return `…${address.slice(-6)}`;
}

function describeCause(cause = ""): string {
  return Object.hasOwn(CAUSE_TEXTS, cause) ? `${CAUSE_TEXTS[cause]} ` : "";
}

function describeNotice(notice: Notice | undefined): string {
  return notice?.kind === "contested" ? "Someone is trying to cancel this payment, or the customer's wallet offered the same coin elsewhere. " : describeCause(notice?.code);
}

export function describeOutcome({ outcome, cause, isCancelled, latencyMillis }: Partial<StoredSale>): Status {
  if (outcome === "final") {
    const headline = latencyMillis === undefined ? "Final" : `Final in ${Math.round(latencyMillis)} ms`;
    return { state: "final", headline, detail: "Verified. The customer has paid, so hand over the goods." };
  }
  if (outcome === "duplicate") {
    return { state: "final", headline: "Paid earlier", detail: "Verified. This customer had paid this sale already, and is not charged again. Hand over the goods once." };
  }
  const causeText = isCancelled && (cause === "conflict" || cause === "cancelled") ? "The sale is cancelled. " : describeCause(cause);
  return { state: "refused", headline: "Not paid", detail: `${causeText}Verified: this payment can never be charged.` };
}

export function describeProgress({ notice, isOverdue }: Progress, isCancelled = false): Status {
  if (isOverdue) {
    const advice = isCancelled ? "The terminal keeps trying to cancel it" : "Wait, or press Cancel";
    const detail = `${describeNotice(notice)}${KEEP_GOODS} The customer may still be charged, so take no second payment. ${advice}. The result appears under Sales by itself.`;
    return { state: "unknown", headline: "Not confirmed yet", detail };
  }
  if (isCancelled) return { state: "pending", headline: "Cancelling", detail: `${KEEP_GOODS} Wait for the result.` };
  if (notice) {
    const headline = notice.kind === "contested" ? "Contested" : "Probably declined";
    return { state: "pending", headline, detail: `${describeNotice(notice)}${KEEP_GOODS} Wait for the result.` };
  }
  return { state: "pending", headline: "Pending", detail: "Wait for the result." };
}

function describePaidSale(sale: StoredSale): Status {
  const [paidCount, state] = [countFinalPayments(sale), isRefundOwed(sale) ? "refund" : "final"] as const;
  const remark = isUnresolved(sale) ? " A second payment is not confirmed yet, and may be charged as well." : "";
  if (paidCount === 1 && !isWithdrawn(sale)) {
    const status = describeOutcome(sale.walletCoins && sale.outcome !== "duplicate" ? { outcome: "final" } : sale);
    const tipText = computeTip(sale) > 0n ? ` The payment includes a tip of ${formatAmount(computeTip(sale))}.` : "";
    return { ...status, detail: status.detail + tipText + remark };
  }
  const [headline, advice] = paidCount > 1
    ? [`Paid ${paidCount} times`, "Hand over the goods once, and refund the other payments."]
    : ["Paid but cancelled", "Hand over the goods, or refund the payment."];
  return { state, headline, detail: `Verified. ${state === "refund" ? advice : "You have marked it as settled."}${remark}` };
}

function describeFurtherPayment(sale: StoredSale): string {
  if (isUnresolved(sale)) return " A further payment is not confirmed yet, and may be charged as well.";
  return sale.otherAmounts && sale.outcome === "refused" ? " A further payment is refused, and can never be charged." : "";
}

function describeOtherAmounts(sale: StoredSale): Status {
  const total = computePaidAmount(sale);
  const headline = `Paid ${formatAmount(total)} for ${formatAmount(sale.request.amount)}`;
  const advice = isRefundOwed(sale) ? "Do not charge the whole price again. Settle any difference with the customer." : "You have marked it as settled.";
  const remark = describeFurtherPayment(sale);
  return { state: isRefundOwed(sale) ? "refund" : "final", headline, detail: `Verified: a payment for this sale has another amount. ${advice}${remark}` };
}

/** Describes a sale of which the page has seen no payment. A wallet can still have sent one. */
function describeRequest(sale: StoredSale, check: BalanceCheck, nowMillis: number): Status {
  const caution = `${KEEP_GOODS} The customer may have paid or may still be charged, so take no second payment.`;
  if (check.hasFailed) return { state: "unknown", headline: "Cannot check", detail: `${caution} The result appears under Sales by itself.` };
  if (isPayable(sale, nowMillis)) return { state: "idle", headline: "Waiting for the customer", detail: "" };
  const expiryMillis = 1000 * sale.request.expiresAt;
  const changedAtMillis = nowMillis < expiryMillis ? (sale.cancelledAtMillis ?? 0) : expiryMillis;
  if (check.timeMillis < Math.max(changedAtMillis, nowMillis - MAX_CHECK_AGE_MILLIS)) return { state: "pending", headline: "Checking", detail: caution };
  if (check.unverifiedAmount >= sale.request.amount) {
    return { state: "unknown", headline: "Cannot check", detail: "Part of the balance matches no verified payment, and may be for this sale. Ask the customer for the receipt before you charge again." };
  }
  const remark = nowMillis < expiryMillis ? "A customer who has its code can still pay until it expires" : "One that a wallet sent in time can still arrive";
  return { state: "closed", headline: sale.isCancelled ? "Withdrawn" : "Request expired", detail: `The balance shows no payment for it so far. ${remark}, and Sales then shows that.` };
}

function describeAlternativeDebt(sale: StoredSale): string {
  const ambiguous = findAmbiguousPayment(sale);
  if (!ambiguous) return "";
  const formatPayer = ({ payer }: { payer?: string }) => (payer ? `wallet ${abbreviateAddress(payer)}` : "a customer");
  const { entry, partlyRefunded } = ambiguous;
  return partlyRefunded
    ? ` But if the refund to ${formatPayer(partlyRefunded)} was for returned goods, refund the payment of ${formatPayer(entry)} instead.`
    : ` But if you have returned the settled payment, keep ${formatAmount(sale.request.amount)} of the payment of ${formatPayer(entry)} for the goods.`;
}

/** Names each payer to whom a refund is owed. The cashier decides whether an underpayment is completed or returned. */
function describeDebts(sale: StoredSale): string {
  const text = listDebts(sale).map(({ payer, amount, refusedAmount }) => {
    const [name, owedAmount] = [payer ? `Wallet ${abbreviateAddress(payer)}` : "A customer", isUnderpaid(sale) ? refusedAmount : amount];
    return owedAmount > 0n ? ` ${name} is owed ${formatAmount(owedAmount)}.` : ` ${name} has paid less than the price, and the shop holds ${formatAmount(amount)} of that.`;
  }).join("");
  return text && text + describeAlternativeDebt(sale);
}

/** Adds the refunds and the debts of a sale to the status of its payments. */
function describeRefunds(sale: StoredSale, paid: Status): Status {
  const [pendingAmount, refundedAmount] = [addRefunds(sale, ({ outcome }) => !outcome), addRefunds(sale, ({ outcome }) => outcome === "final")];
  const [refusedAmount, debtText] = [listDebts(sale).reduce((sum, debt) => sum + debt.refusedAmount, 0n), describeDebts(sale)];
  const remark = debtText + describeFurtherPayment(sale);
  if (pendingAmount > 0n) {
    return { state: "pending", headline: `Refunding ${formatAmount(pendingAmount)}`, detail: `Not confirmed yet. Do not refund it in another way. The result appears by itself.${debtText && ` Until then:${debtText}`}` };
  }
  if (refusedAmount > 0n) {
    return { state: "refund", headline: `Refund of ${formatAmount(refusedAmount)} refused`, detail: `Verified: the customer has not received it, and never will. Refund it again, or in another way.${remark}` };
  }
  if (refundedAmount === 0n) return { ...paid, state: debtText ? "refund" : paid.state, detail: paid.detail + debtText };
  const headline = `Refunded ${formatAmount(refundedAmount)} of ${formatAmount(computePaidAmount(sale))}`;
  if (!debtText && !isWithdrawn(sale) && isCorrected(sale)) {
    return { state: "final", headline, detail: `Verified. The other amount is refunded and the price is paid, so hand over the goods once.${remark}` };
  }
  return { state: debtText ? "refund" : "closed", headline, detail: `Verified.${debtText ? "" : " The customer has received the refund."}${remark}` };
}

export function describeSale(sale: StoredSale, progress: Progress, check: BalanceCheck, nowMillis: number): Status {
  // The other amounts need nothing more, and do not pay the sale.
  const isDecidedByPayment = sale.payment && countFinalPayments(sale) === 0 && !isPriceHeld(sale) && !isRefundOwed(sale) && !hasPendingRefund(sale);
  if (sale.otherAmounts && !isDecidedByPayment) return describeRefunds(sale, describeOtherAmounts(sale));
  if (countFinalPayments(sale) > 0) return describeRefunds(sale, describePaidSale(sale));
  if (sale.outcome && (check.hasFailed || check.unverifiedAmount >= sale.request.amount)) {
    return { state: "unknown", headline: "Cannot check", detail: `${describeOutcome(sale).detail} But the customer's wallet may have sent another. Ask for its receipt before you charge again.` };
  }
  if (sale.outcome) return describeOutcome(sale);
  if (sale.payment) return describeProgress(progress, sale.isCancelled);
  return describeRequest(sale, check, nowMillis);
}
