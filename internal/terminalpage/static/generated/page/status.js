const CAUSE_TEXTS = {
    insufficient_funds: "The customer has insufficient funds.",
    amount_too_large: "The customer has insufficient funds.",
    unknown_payer: "The customer has insufficient funds.",
    deposit_too_small: "The amount is below the minimum of the shop's first payment.",
    sequence_too_far: "The customer's wallet is out of step with the network.",
    earlier_payment_pending: "The customer's wallet has an earlier payment that no shop has submitted.",
    conflict: "The customer's wallet spent the same coin elsewhere.",
    expired: "The payment has expired.",
};
const KEEP_GOODS = "Do not hand over the goods.";
export function isPayable(sale, nowMillis) {
    return !sale.payment && !sale.walletCoins && !sale.isCancelled && nowMillis < 1000 * sale.request.expiresAt;
}
export function isUnresolved(sale) {
    return sale.payment !== undefined && !sale.outcome;
}
function describeCause(cause = "") {
    return Object.hasOwn(CAUSE_TEXTS, cause) ? `${CAUSE_TEXTS[cause]} ` : "";
}
function describeNotice(notice) {
    return notice?.kind === "contested" ? "The customer's wallet offered the same coin elsewhere. " : describeCause(notice?.code);
}
export function describeOutcome({ outcome, cause, isCancelled, latencyMillis }) {
    if (outcome === "final") {
        const headline = latencyMillis === undefined ? "Final" : `Final in ${Math.round(latencyMillis)} ms`;
        return { state: "final", headline, detail: `Verified. ${isCancelled ? "The customer paid before the cancellation" : "The customer has paid"}, so hand over the goods.` };
    }
    const causeText = isCancelled && cause === "conflict" ? "The sale is cancelled. " : describeCause(cause);
    return { state: "refused", headline: "Not paid", detail: `${causeText}Verified: this payment can never be charged.` };
}
export function describeProgress({ notice, isOverdue }, isCancelled = false) {
    if (isOverdue) {
        const advice = isCancelled ? "The terminal keeps trying to cancel it" : "Wait, or press Cancel";
        const detail = `${describeNotice(notice)}${KEEP_GOODS} The customer may still be charged, so take no second payment. ${advice}. The result appears under Sales by itself.`;
        return { state: "unknown", headline: "Not confirmed yet", detail };
    }
    if (isCancelled)
        return { state: "pending", headline: "Cancelling", detail: `${KEEP_GOODS} Wait for the result.` };
    if (notice) {
        const headline = notice.kind === "contested" ? "Contested" : "Probably declined";
        return { state: "pending", headline, detail: `${describeNotice(notice)}${KEEP_GOODS} Wait for the result.` };
    }
    return { state: "pending", headline: "Pending", detail: "Wait for the result." };
}
function describeWalletPayments(sale, walletCount) {
    const paidCount = walletCount + (sale.outcome === "final" ? 1 : 0);
    const remark = isUnresolved(sale) ? " A second payment is not confirmed yet, and may be charged as well." : "";
    if (paidCount > 1)
        return { state: "final", headline: `Paid ${paidCount} times`, detail: `Verified. Hand over the goods once, and refund the other payments.${remark}` };
    const status = describeOutcome({ outcome: "final" });
    return { ...status, detail: sale.isCancelled ? `Verified. The customer paid although the sale was cancelled, so hand over the goods or refund it.${remark}` : status.detail + remark };
}
export function describeSale(sale, progress, nowMillis) {
    if (sale.walletCoins)
        return describeWalletPayments(sale, sale.walletCoins.length);
    if (sale.outcome)
        return describeOutcome(sale);
    if (sale.payment)
        return describeProgress(progress, sale.isCancelled);
    if (isPayable(sale, nowMillis))
        return { state: "idle", headline: "Waiting for the customer", detail: "" };
    return { state: "closed", headline: sale.isCancelled ? "Withdrawn" : "Request expired", detail: "This terminal received no payment for it. Press New sale." };
}
