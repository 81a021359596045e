import { CHECKPOINT_TIME_MARGIN_SECONDS, getCaptureTime, getRegisterExpiry, isCapturable } from "./payments.js";
const PRECEDENCE = ["hold", "completion", "single"];
function isPaidBy({ type, amount, tapId }, chosen) {
    if (type === chosen.type && tapId && chosen.tapId && tapId !== chosen.tapId)
        return false;
    return type === "hold" || (amount <= chosen.amount && (chosen.type === "hold" || (type === chosen.type && (type === "single" || tapId === chosen.tapId))));
}
export function mergeTaps(taps, journaled, capturesOpenHolds) {
    const compareTaps = (a, b) => PRECEDENCE.indexOf(a.type) - PRECEDENCE.indexOf(b.type) || Number(a.amount - b.amount);
    const chosen = journaled ?? taps.reduce((best, tap) => (compareTaps(tap, best) > 0 ? tap : best));
    const isDue = journaled || chosen.type === "single" || (chosen.type === "completion" && taps.some(({ type }) => type === "hold"));
    if (!isDue && !capturesOpenHolds)
        return [{ tap: chosen, status: "open" }];
    const secondExits = taps.filter((tap) => !isPaidBy(tap, chosen));
    return [{ tap: chosen, status: "unknown" }, ...secondExits.map((tap) => ({ tap, status: "lost", loss: "second_exit" }))];
}
export const precedesExpiry = (cutoffSeconds, { expiresAt }) => cutoffSeconds + CHECKPOINT_TIME_MARGIN_SECONDS < expiresAt;
export function classifyRefusal(voucher, amount, evidence) {
    const { balance, balanceCutoffSeconds, register, registerCutoffSeconds, nowSeconds, grace } = evidence;
    if (getRegisterExpiry(register) > voucher.expiresAt)
        return { status: "unattributed", ...(precedesExpiry(registerCutoffSeconds, voucher) ? { isOwnerDishonest: true } : { loss: "expired" }) };
    if (!isCapturable(voucher, register))
        return { status: "unattributed" };
    if (getCaptureTime(grace, Math.max(nowSeconds, balanceCutoffSeconds)) >= voucher.expiresAt)
        return { status: "lost", loss: "expired" };
    return balance < amount ? { status: "lost", loss: "unfunded", isOwnerDishonest: precedesExpiry(balanceCutoffSeconds, voucher) } : { status: "unknown" };
}
