// Tells the payments of one sale from earlier payments of the same request. client/sale_start.go does the same.
import type { Attestation } from "./attestation.js";
import { CheckpointReader } from "./checkpoint.js";
import { RepeatError } from "./errors.js";
import { type Payment, type Sale, checkSale } from "./payment.js";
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

/** Returns the mark of a payment that the gateway dates before sinceMillis, or cannot date. decideSale overrides it in a begun sale. */
export function readClaimedRepeat(claim: { age_ms?: unknown; repeat?: unknown }, sinceMillis: number): Pick<Result, "isRepeat" | "paidAtMillis"> {
  const paidAtMillis = Math.max(Date.now() - Number(claim.age_ms), 0);
  return paidAtMillis < sinceMillis - 1 ? { isRepeat: true, paidAtMillis } : { isRepeat: claim.repeat === true };
}

/**
 * Is the only decision whether a paid request pays sale. The evidence of claimed must have passed selectAttestations.
 * With a start, the proven epoch replaces a gateway's claim of a repeat. failure is absent if the sale is paid.
 */
export async function decideSale<T extends Result>(
  { roots, ranking }: SubmissionContext, sale: Sale, start: SaleStart | undefined, payment: Payment, claimed: T, signal?: AbortSignal,
): Promise<{ result: T; failure?: Error }> {
  const result = { ...claimed };
  if (start) {
    result.isRepeat = result.epoch < getFirstEpoch(start);
    result.isRepeatVerified = result.isRepeat && result.isVerified;
    delete result.paidAtMillis;
    if (result.isRepeat) {
      const reader = new CheckpointReader(roots, ranking.gateways, TIME_TIMEOUT_MILLIS, signal);
      // An epoch is open until the checkpoint before it is applied.
      result.paidAtMillis = (await reader.getHeader(Math.max(Math.min(result.epoch - 1, start.checkpoint), 0)).catch(() => undefined))?.timeMillis;
      return { result, failure: new RepeatError(result) };
    }
  }
  try {
    checkStart(start, sale);
    checkSale(payment, sale);
    return { result };
  } catch (failure) {
    return { result, failure: failure as Error };
  }
}
