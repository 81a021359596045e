// The sums of a stored sale: what is paid, what of that is a tip, and what is refunded.
import type { Payment } from "../src/index.js";
import type { StoredRefund, StoredSale } from "./store.js";

const addAmounts = (amounts: bigint[]) => amounts.reduce((sum, amount) => sum + amount, 0n);

export function countFinalPayments(sale: StoredSale): number {
  return Math.max((sale.walletCoins?.length ?? 0) + (sale.outcome === "final" ? 1 : 0), sale.outcome === "duplicate" ? 1 : 0);
}

export function listOtherAmounts(sale: StoredSale): bigint[] {
  return Object.values(sale.otherAmounts ?? {});
}

/** Is equal for all signatures of one request by one payer, of which one moves money. */
export function getPaymentKey({ payer, amount, expiresAt, sequence, ranged }: Payment): string {
  return `${payer}/${amount}/${expiresAt}/${ranged ? `epoch ${ranged.lastEpoch}` : sequence}`;
}

/** Returns the verified payments with the reference of the sale, each once. */
export function listPaidPayments({ payment, outcome, walletPayments = {} }: StoredSale): Payment[] {
  const own = payment && (outcome === "final" || outcome === "duplicate") ? { [getPaymentKey(payment)]: payment } : {};
  return Object.values({ ...own, ...walletPayments });
}

export function computeTip(sale: StoredSale): bigint {
  const { minAmount } = sale.request;
  return minAmount === undefined ? 0n : addAmounts(listPaidPayments(sale).map(({ amount }) => (amount > minAmount ? amount - minAmount : 0n)));
}

/** Returns the part of computePaidAmount that the balance in checkpoint lacks. A payment without a stored epoch counts as included. */
export function computeUncertifiedAmount(sale: StoredSale, checkpoint: number): bigint {
  const epochs = { ...(sale.payment && { [getPaymentKey(sale.payment)]: sale.epoch }), ...sale.walletEpochs };
  return addAmounts(listPaidPayments(sale).filter((payment) => (epochs[getPaymentKey(payment)] ?? 0) > checkpoint).map(({ amount }) => amount));
}

export function computePaidAmount(sale: StoredSale): bigint {
  return addAmounts([...listOtherAmounts(sale), BigInt(countFinalPayments(sale)) * sale.request.amount, computeTip(sale)]);
}

export function addRefunds({ refunds = [] }: StoredSale, isSelected: (refund: StoredRefund) => boolean): bigint {
  return addAmounts(refunds.filter(isSelected).map(({ payment }) => payment.amount));
}

/** A refund without an outcome counts, because it can become final. */
export function computeRefundableAmount(sale: StoredSale, paid: Payment): bigint {
  return paid.amount - addRefunds(sale, ({ paymentKey, outcome }) => paymentKey === getPaymentKey(paid) && outcome !== "refused");
}
