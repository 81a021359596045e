import { addRefunds, countFinalPayments, getPaymentKey, listOtherAmounts, listPaidPayments } from "./amounts.js";
const selectMinimum = (left, right) => (left < right ? left : right);
const listRefunds = ({ refunds = [] }, key) => refunds.filter(({ paymentKey }) => paymentKey === key);
const computeHeldAmount = (sale, { key, amount }) => amount - addRefunds(sale, ({ paymentKey, outcome }) => paymentKey === key && outcome === "final");
function listPaidEntries(sale) {
    const { amount: price, minAmount } = sale.request;
    const entries = listPaidPayments(sale).map((paid) => ({ key: getPaymentKey(paid), payer: paid.payer, amount: paid.amount, isMatching: minAmount === undefined ? paid.amount === price : paid.amount >= minAmount }));
    const addMissingEntries = (amounts, isMatching) => {
        const known = entries.filter((entry) => entry.isMatching === isMatching);
        return [...amounts.slice(0, Math.max(amounts.length - known.length, 0)).map((amount, index) => ({ key: `${isMatching}/${index}`, amount, isMatching })), ...known];
    };
    return [...addMissingEntries(Array(countFinalPayments(sale)).fill(price), true), ...addMissingEntries(listOtherAmounts(sale), false)];
}
function listSettledKeys(sale, entries) {
    const listFirstKeys = (isMatching, count = 0) => entries.filter((entry) => entry.isMatching === isMatching).slice(0, count).map(({ key }) => key);
    return sale.settledKeys ?? [...listFirstKeys(true, sale.settledCount), ...listFirstKeys(false, sale.settledOtherCount)];
}
export function cancelSale(shown, nowMillis) {
    return { isCancelled: true, cancelledAtMillis: nowMillis, wasPaidBeforeCancellation: isPriceHeld(shown) };
}
export function isWithdrawn(sale) {
    return sale.isCancelled === true && !sale.wasPaidBeforeCancellation;
}
export function isPriceHeld(sale) {
    return listPurchaseCandidates(sale, listPaidEntries(sale)).length > 0;
}
function listPurchaseCandidates(sale, entries) {
    return entries.filter((entry) => entry.amount >= sale.request.amount && computeHeldAmount(sale, entry) > 0n);
}
function isRejected(sale, { key, amount, isMatching }) {
    if (isMatching || listRefunds(sale, key).some(({ payment }) => payment.amount === amount - sale.request.amount))
        return false;
    return addRefunds(sale, ({ paymentKey, outcome }) => paymentKey === key && outcome !== "refused") + computeRefusedAmount(sale, key) >= amount;
}
function findReturnedPurchase(sale, entries) {
    return entries.find((entry, index) => entry.amount >= sale.request.amount && !isRejected(sale, entry) && listRefunds(sale, entry.key).some(({ isOfPurchase = index === 0 }) => isOfPurchase));
}
function findPurchase(sale, entries) {
    if (isWithdrawn(sale))
        return undefined;
    const isExcess = ({ amount, isMatching }, refundedAmount) => !isMatching && refundedAmount === amount - sale.request.amount;
    const addAttempts = (entry) => {
        const total = addRefunds(sale, ({ paymentKey }) => paymentKey === entry.key);
        return isExcess(entry, total) ? 0n : total;
    };
    return findReturnedPurchase(sale, entries) ?? listPurchaseCandidates(sale, entries).sort((left, right) => Number(addAttempts(left) - addAttempts(right)))[0];
}
function computeRefusedAmount(sale, key) {
    const addRefund = (sum, { payment: { amount }, outcome, retriedAmount = selectMinimum(sum, amount) }) => sum - retriedAmount + (outcome === "refused" ? amount : 0n);
    return listRefunds(sale, key).reduce(addRefund, 0n) - (sale.settledRefusedAmounts?.[key] ?? 0n);
}
export function listDebts(sale) {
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
export function isCorrected(sale) {
    const entries = listPaidEntries(sale);
    return countFinalPayments(sale) === 1 && entries.every((entry) => computeHeldAmount(sale, entry) === (entry.isMatching ? entry.amount : 0n));
}
export function findAmbiguousPayment(sale) {
    const entries = listPaidEntries(sale);
    const settledKeys = listSettledKeys(sale, entries);
    const entry = findPurchase(sale, entries.filter(({ key }) => !settledKeys.includes(key)));
    if (!entry)
        return undefined;
    if (settledKeys.length > 0)
        return entries.some(({ key, isMatching }) => isMatching && settledKeys.includes(key)) ? undefined : { entry };
    if (findReturnedPurchase(sale, entries))
        return undefined;
    const isPartlyRefunded = (other) => other !== entry && computeHeldAmount(sale, other) < other.amount;
    const partlyRefunded = listPurchaseCandidates(sale, entries).find(isPartlyRefunded);
    return partlyRefunded && { entry, partlyRefunded };
}
export function isUnderpaid(sale) {
    return !isWithdrawn(sale) && listPaidEntries(sale).every(({ amount }) => amount < sale.request.amount);
}
export function classifyRefund(sale, key, amount) {
    const isOfPurchase = listPurchaseCandidates(sale, listPaidEntries(sale)).every((entry) => entry.key === key);
    return { isOfPurchase, retriedAmount: selectMinimum(computeRefusedAmount(sale, key), amount) };
}
export function settleDebts(current, shown) {
    const settledKeys = [...new Set([...listSettledKeys(current, listPaidEntries(current)), ...listPaidEntries(shown).map(({ key }) => key)])];
    const settledRefusedAmounts = { ...current.settledRefusedAmounts };
    for (const { key, refusedAmount } of listDebts(shown)) {
        settledRefusedAmounts[key] = (settledRefusedAmounts[key] ?? 0n) + selectMinimum(refusedAmount, computeRefusedAmount(current, key));
    }
    return { settledKeys, settledRefusedAmounts };
}
