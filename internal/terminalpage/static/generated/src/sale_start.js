import { CheckpointReader } from "./checkpoint.js";
import { RepeatError } from "./errors.js";
import { checkSale } from "./payment.js";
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
export function readClaimedRepeat(claim, sinceMillis) {
    const paidAtMillis = Math.max(Date.now() - Number(claim.age_ms), 0);
    return paidAtMillis < sinceMillis - 1 ? { isRepeat: true, paidAtMillis } : { isRepeat: claim.repeat === true };
}
export async function decideSale({ roots, ranking }, sale, start, payment, claimed, signal) {
    const result = { ...claimed };
    if (start) {
        result.isRepeat = result.epoch < getFirstEpoch(start);
        result.isRepeatVerified = result.isRepeat && result.isVerified;
        delete result.paidAtMillis;
        if (result.isRepeat) {
            const reader = new CheckpointReader(roots, ranking.gateways, TIME_TIMEOUT_MILLIS, signal);
            result.paidAtMillis = (await reader.getHeader(Math.max(Math.min(result.epoch - 1, start.checkpoint), 0)).catch(() => undefined))?.timeMillis;
            return { result, failure: new RepeatError(result) };
        }
    }
    try {
        checkStart(start, sale);
        checkSale(payment, sale);
        return { result };
    }
    catch (failure) {
        return { result, failure: failure };
    }
}
