// Tells the payments of one sale from earlier payments of the same request. client/sale_start.go does the same.
import type { Attestation } from "./attestation.js";
import { CheckpointReader } from "./checkpoint.js";
import type { Result, SubmissionContext } from "./submission.js";

/** The result of Client.beginSale. Store it, for example as JSON, to resume the sale. */
export interface SaleStart {
  /** It was certified at the start. Its certificate has closed the next epoch too. */
  checkpoint: number;
  /** By the device's clock. It decides nothing that is verified. */
  beganAtMillis: number;
}

/** A repeat has no time if no gateway proves one within a slice of a wait. */
const TIME_TIMEOUT_MILLIS = 3000;

export function checkStart(start: SaleStart | undefined, sale?: { isReusable?: boolean }): void {
  if (start === undefined && sale?.isReusable) throw new RangeError("the request is reusable, so any earlier payment would pay it; pass a result of beginSale as the option start");
  if (start !== undefined && !Number.isSafeInteger(start?.checkpoint)) throw new RangeError("start must be a result of beginSale");
}

export function getFirstEpoch(start: SaleStart): number {
  return start.checkpoint + 2;
}

/** Attestations bound an epoch only from above. The selected ones also prove on which side of start it is. */
export function selectAttestations(start: SaleStart | undefined, claimedEpoch: number, attestations: Attestation[]): Attestation[] {
  if (!start) return attestations;
  const minEpoch = claimedEpoch >= getFirstEpoch(start) ? getFirstEpoch(start) : claimedEpoch - 1;
  return attestations.filter(({ epoch }) => epoch >= minEpoch);
}

/** Returns the time at which a gateway claims that a payment became final, if that precedes sinceMillis. */
export function findClaimedRepeat(ageMillis: unknown, sinceMillis: number): number | undefined {
  const paidAtMillis = Math.max(Date.now() - Number(ageMillis), 0);
  return paidAtMillis < sinceMillis - 1 ? paidAtMillis : undefined;
}

/** Returns result as a verified repeat if its payment precedes start. The evidence of result must have passed selectAttestations. */
export async function findRepeat<T extends Result>({ roots, ranking }: SubmissionContext, start: SaleStart | undefined, result: T, signal?: AbortSignal): Promise<T | undefined> {
  if (!start || result.epoch >= getFirstEpoch(start)) return undefined;
  const reader = new CheckpointReader(roots, ranking.gateways, TIME_TIMEOUT_MILLIS, signal);
  // An epoch is open until the checkpoint before it is applied.
  const header = await reader.getHeader(Math.max(Math.min(result.epoch - 1, start.checkpoint), 0)).catch(() => undefined);
  return { ...result, isRepeat: true, isRepeatVerified: result.isVerified, paidAtMillis: header?.timeMillis };
}
