import { ZERO_REFERENCE } from "../payment.js";
export const UNDATED_MILLIS = Number.MAX_SAFE_INTEGER;
export const INITIAL_COUNTERS = {
    spentCount: 0,
    baseCount: 0,
    explainedCount: 0,
    assumedCount: 0,
    provenCheckpoint: 0,
    provenAtMillis: 0,
    highestEpoch: 0,
    skippedAtMillis: 0,
    trustedSpendCount: 0,
    trustedCheckpointCount: 0,
};
export const isUnresolved = (record) => record.state === "pending" || record.isVoidUnknown === true;
export const isBeingCancelled = (record) => Boolean(record.isCancelledByPayer || record.isSuperseded);
export const getStatus = (record) => (record.state === "discarded" || record.state === "lost" ? "pending" : record.state);
export const isExpired = (nowMillis, expiresAt) => expiresAt !== 0 && expiresAt <= Math.floor(nowMillis / 1000);
export function getSaleKey({ payee, amount, minAmount, reference, expiresAt, lastEpoch, isReusable }) {
    const key = `${payee}/${minAmount ? 0 : amount}/${reference}`;
    if (!isReusable && reference !== ZERO_REFERENCE)
        return key;
    return lastEpoch ? `${key}/${expiresAt}/${lastEpoch}` : "";
}
export function getRecordRequest({ signed, hasChosenAmount, isReusable }) {
    return { ...signed, lastEpoch: signed.ranged?.lastEpoch, minAmount: hasChosenAmount ? 1n : undefined, isReusable };
}
export const getRecordKey = (record) => getSaleKey(getRecordRequest(record));
export const isSearchable = ({ minAmount, lastEpoch, isReusable, reference }) => Boolean(minAmount && lastEpoch && !isReusable && reference !== ZERO_REFERENCE);
export function withdrawTrust(counters) {
    const spentCount = counters.spentCount - counters.trustedSpendCount;
    return {
        ...counters, ...(counters.trustedSpendCount > 0 && { assumedCount: Math.max(counters.assumedCount, counters.spentCount), spentCount, baseCount: spentCount }),
        ...(counters.trustedCheckpointCount > 0 && counters.skippedAtMillis !== 0 && { skippedAtMillis: UNDATED_MILLIS }),
        provenCheckpoint: counters.provenCheckpoint - counters.trustedCheckpointCount, trustedSpendCount: 0, trustedCheckpointCount: 0,
    };
}
export const isVerifiedPaid = ({ state, isVerified }) => isVerified === true && (state === "final" || state === "duplicate");
