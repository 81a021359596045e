// The fields that version 2 adds to a payment. docs/formats/payment.md has the bytes.
import { type Bytes, concatenateBytes, decodeHex, encodeUint64 } from "./bytes.js";
import { parseUint64 } from "./values.js";

export interface RangedFields {
  /** The last epoch in which the payment can apply. */
  lastEpoch: number;
  /** It gives each signing of one request its own ID. */
  nonce: number;
  /** The keys of the replaced requests, in hex. */
  replaces: string;
  /** It is present in a payment of a reserve, as in a history. */
  kind?: "lock" | "capture" | "release";
}

type SequenceFields = { sequence: bigint; ranged?: RangedFields };

export const TRANSFER_KIND = 1;
export const MAX_REPLACED_COUNT = 4;
export const RANGED_FIELD_NAMES = ["kind", "min_sequence", "last_epoch", "nonce", "replaces"];
/** The longest lifetime for which a request should have a lastEpoch. */
export const MAX_RANGED_LIFETIME_SECONDS = 360;
const TRANSFER_NAME = "transfer";
/** The names of the kinds from TRANSFER_KIND on. */
const KIND_NAMES: unknown[] = [TRANSFER_NAME, "lock", "capture", "release"];
const REQUEST_KEY_SIZE = 24;
export const MAX_LIFETIME_EPOCHS = 256;
/** Checkpoints run back to back at this rate while the rounds stall. */
const MAX_EPOCHS_PER_SECOND = 2;
/** Covers the two live epochs, and the age of the newest checkpoint that a terminal knows. */
const CHECKPOINT_LAG = 8;

/** Returns the lastEpoch of a request that is made now, given the number of a checkpoint of the last seconds. */
export function computeLastEpoch(checkpointNumber: number, lifetimeSeconds: number): number {
  return checkpointNumber + Math.min(CHECKPOINT_LAG + Math.floor(lifetimeSeconds * MAX_EPOCHS_PER_SECOND), MAX_LIFETIME_EPOCHS);
}

export function checkLastEpoch(lastEpoch: number): number {
  if (!Number.isSafeInteger(lastEpoch) || lastEpoch < 1) throw new RangeError(`last_epoch must be an integer from 1 to ${Number.MAX_SAFE_INTEGER}`);
  return lastEpoch;
}

export function parseLastEpoch(text: unknown): number {
  return checkLastEpoch(Number(parseUint64(text, "last_epoch")));
}

/** Returns the signed bytes that follow the reference. It throws a RangeError if a field is invalid. */
export function encodeRangedFields({ lastEpoch, nonce, replaces, kind }: RangedFields): Bytes {
  if (nonce !== (nonce & 0xffff)) throw new RangeError("nonce must be an integer from 0 to 65535");
  const size = REQUEST_KEY_SIZE * Math.min(Math.ceil(replaces.length / (2 * REQUEST_KEY_SIZE)), MAX_REPLACED_COUNT);
  const keys = size > 0 ? decodeHex(replaces, size, "replaces") : [];
  for (let end = 2 * REQUEST_KEY_SIZE; end <= replaces.length; end += 2 * REQUEST_KEY_SIZE) checkLastEpoch(Number(`0x${replaces.slice(end - 16, end)}`));
  return concatenateBytes([TRANSFER_KIND + KIND_NAMES.indexOf(kind ?? TRANSFER_NAME)], encodeUint64(BigInt(checkLastEpoch(lastEpoch))), [nonce >> 8, nonce & 255, size], keys);
}

/** Returns the JSON fields that differ between the versions. */
export function formatSequenceFields({ sequence, ranged }: SequenceFields): Record<string, string | undefined> {
  if (!ranged) return { sequence: `${sequence}` };
  return { kind: ranged.kind ?? TRANSFER_NAME, min_sequence: `${sequence}`, last_epoch: `${ranged.lastEpoch}`, nonce: `${ranged.nonce}`, replaces: ranged.replaces || undefined };
}

/** The inverse of formatSequenceFields. It ignores the unsigned sequence that a gateway adds to a ranged payment. */
export function parseSequenceFields({ kind, sequence, min_sequence, last_epoch, nonce, replaces = "" }: Record<string, unknown>): SequenceFields {
  if (kind === undefined) return { sequence: parseUint64(sequence, "sequence") };
  if (!KIND_NAMES.includes(kind)) throw new RangeError(`kind must be one of ${KIND_NAMES.join(", ")}`);
  const ranged: RangedFields = { lastEpoch: parseLastEpoch(last_epoch), nonce: Number(parseUint64(nonce, "nonce")), replaces: `${replaces}`.toLowerCase() };
  if (kind !== TRANSFER_NAME) ranged.kind = kind as RangedFields["kind"];
  return { sequence: parseUint64(min_sequence, "min_sequence"), ranged };
}
