import { concatenateBytes, decodeHex, encodeUint64 } from "./bytes.js";
import { parseUint64 } from "./values.js";
export const TRANSFER_KIND = 1;
export const MAX_REPLACED_COUNT = 4;
export const RANGED_FIELD_NAMES = ["kind", "min_sequence", "last_epoch", "nonce", "replaces"];
export const MAX_RANGED_LIFETIME_SECONDS = 360;
const TRANSFER_NAME = "transfer";
const KIND_NAMES = [TRANSFER_NAME, "lock", "capture", "release"];
const REQUEST_KEY_SIZE = 24;
export const MAX_LIFETIME_EPOCHS = 256;
const MAX_EPOCHS_PER_SECOND = 2;
const CHECKPOINT_LAG = 8;
export function computeLastEpoch(checkpointNumber, lifetimeSeconds) {
    return checkpointNumber + Math.min(CHECKPOINT_LAG + Math.floor(lifetimeSeconds * MAX_EPOCHS_PER_SECOND), MAX_LIFETIME_EPOCHS);
}
export function checkLastEpoch(lastEpoch) {
    if (!Number.isSafeInteger(lastEpoch) || lastEpoch < 1)
        throw new RangeError(`last_epoch must be an integer from 1 to ${Number.MAX_SAFE_INTEGER}`);
    return lastEpoch;
}
export function parseLastEpoch(text) {
    return checkLastEpoch(Number(parseUint64(text, "last_epoch")));
}
export function encodeRangedFields({ lastEpoch, nonce, replaces, kind }) {
    if (nonce !== (nonce & 0xffff))
        throw new RangeError("nonce must be an integer from 0 to 65535");
    const size = REQUEST_KEY_SIZE * Math.min(Math.ceil(replaces.length / (2 * REQUEST_KEY_SIZE)), MAX_REPLACED_COUNT);
    const keys = size > 0 ? decodeHex(replaces, size, "replaces") : [];
    for (let end = 2 * REQUEST_KEY_SIZE; end <= replaces.length; end += 2 * REQUEST_KEY_SIZE)
        checkLastEpoch(Number(`0x${replaces.slice(end - 16, end)}`));
    return concatenateBytes([TRANSFER_KIND + KIND_NAMES.indexOf(kind ?? TRANSFER_NAME)], encodeUint64(BigInt(checkLastEpoch(lastEpoch))), [nonce >> 8, nonce & 255, size], keys);
}
export function formatSequenceFields({ sequence, ranged }) {
    if (!ranged)
        return { sequence: `${sequence}` };
    return { kind: ranged.kind ?? TRANSFER_NAME, min_sequence: `${sequence}`, last_epoch: `${ranged.lastEpoch}`, nonce: `${ranged.nonce}`, replaces: ranged.replaces || undefined };
}
export function parseSequenceFields({ kind, sequence, min_sequence, last_epoch, nonce, replaces = "" }) {
    if (kind === undefined)
        return { sequence: parseUint64(sequence, "sequence") };
    if (!KIND_NAMES.includes(kind))
        throw new RangeError(`kind must be one of ${KIND_NAMES.join(", ")}`);
    const ranged = { lastEpoch: parseLastEpoch(last_epoch), nonce: Number(parseUint64(nonce, "nonce")), replaces: `${replaces}`.toLowerCase() };
    if (kind !== TRANSFER_NAME)
        ranged.kind = kind;
    return { sequence: parseUint64(min_sequence, "min_sequence"), ranged };
}
