import { CheckpointReader } from "./checkpoint.js";
const TIME_TIMEOUT_MILLIS = 3000;
export function checkStart(start, sale) {
    if (start === undefined && sale?.isReusable)
        throw new RangeError("the request is reusable, so any earlier payment would pay it; pass a result of beginSale as the option start");
    if (start !== undefined && !Number.isSafeInteger(start?.checkpoint))
        throw new RangeError("start must be a result of beginSale");
}
export function getFirstEpoch(start) {
    return start.checkpoint + 2;
}
export function selectAttestations(start, claimedEpoch, attestations) {
    if (!start)
        return attestations;
    const minEpoch = claimedEpoch >= getFirstEpoch(start) ? getFirstEpoch(start) : claimedEpoch - 1;
    return attestations.filter(({ epoch }) => epoch >= minEpoch);
}
export function findClaimedRepeat(ageMillis, sinceMillis) {
    const paidAtMillis = Math.max(Date.now() - Number(ageMillis), 0);
    return paidAtMillis < sinceMillis - 1 ? paidAtMillis : undefined;
}
export async function findRepeat({ roots, ranking }, start, result, signal) {
    if (!start || result.epoch >= getFirstEpoch(start))
        return undefined;
    const reader = new CheckpointReader(roots, ranking.gateways, TIME_TIMEOUT_MILLIS, signal);
    const header = await reader.getHeader(Math.max(Math.min(result.epoch - 1, start.checkpoint), 0)).catch(() => undefined);
    return { ...result, isRepeat: true, isRepeatVerified: result.isVerified, paidAtMillis: header?.timeMillis };
}
