const addAmounts = (amounts) => amounts.reduce((sum, amount) => sum + amount, 0n);
export function countFinalPayments(sale) {
    return Math.max((sale.walletCoins?.length ?? 0) + (sale.outcome === "final" ? 1 : 0), sale.outcome === "duplicate" ? 1 : 0);
}
export function listOtherAmounts(sale) {
    return Object.values(sale.otherAmounts ?? {});
}
export function getPaymentKey({ payer, amount, expiresAt, sequence, ranged }) {
    return `${payer}/${amount}/${expiresAt}/${ranged ? `epoch ${ranged.lastEpoch}` : sequence}`;
}
export function listPaidPayments({ payment, outcome, walletPayments = {} }) {
    const own = payment && (outcome === "final" || outcome === "duplicate") ? { [getPaymentKey(payment)]: payment } : {};
    return Object.values({ ...own, ...walletPayments });
}
export function computeTip(sale) {
    const { minAmount } = sale.request;
    return minAmount === undefined ? 0n : addAmounts(listPaidPayments(sale).map(({ amount }) => (amount > minAmount ? amount - minAmount : 0n)));
}
export function computeUncertifiedAmount(sale, checkpoint) {
    const epochs = { ...(sale.payment && { [getPaymentKey(sale.payment)]: sale.epoch }), ...sale.walletEpochs };
    return addAmounts(listPaidPayments(sale).filter((payment) => (epochs[getPaymentKey(payment)] ?? 0) > checkpoint).map(({ amount }) => amount));
}
export function computePaidAmount(sale) {
    return addAmounts([...listOtherAmounts(sale), BigInt(countFinalPayments(sale)) * sale.request.amount, computeTip(sale)]);
}
export function addRefunds({ refunds = [] }, isSelected) {
    return addAmounts(refunds.filter(isSelected).map(({ payment }) => payment.amount));
}
export function computeRefundableAmount(sale, paid) {
    return paid.amount - addRefunds(sale, ({ paymentKey, outcome }) => paymentKey === getPaymentKey(paid) && outcome !== "refused");
}
