import { formatAttestorsParameter } from "./attestation.js";
import { type CheckpointReader, isRecent } from "./checkpoint.js";
import { fetchJson, sanitizeCode } from "./http.js";
import { type Payment, computePaymentId, formatPayment } from "./payment.js";
import { QUERY_HEDGE_DELAY_MILLIS } from "./query.js";
import { type SaleStart, computeSaleKey, getFirstEpoch } from "./sale_start.js";
import type { SubmissionContext } from "./submission.js";
import { ZERO_SIGNATURE } from "./void.js";
import { type ClaimVerifier, type ReportedPayment, SLICE_MILLIS } from "./wait_request.js";

/** Returns the earlier payments that gateway claims. It can omit those before minEpoch. */
export type ClaimSource = (gateway: string, minEpoch: number, signal: AbortSignal) => Promise<ReportedPayment[]>;

/** Returns the claim of gateway that payment is paid, if it makes one. Only the attestations of that claim get a wait. */
export async function fetchPaidClaim(context: SubmissionContext, gateway: string, payment: Payment, signal: AbortSignal): Promise<ReportedPayment[]> {
  const paymentId = await computePaymentId(context.network.id, payment);
  const fetchClaim = async (parameters: string): Promise<ReportedPayment[]> => {
    const response = await fetchJson(`${gateway}/v1/outcomes?${parameters}`, signal, formatPayment({ ...payment, signature: ZERO_SIGNATURE }));
    const { status, epoch, attestations = "", code } = response.body;
    if (response.status !== 200 && response.status !== 202) throw new Error(`HTTP ${response.status} ${sanitizeCode(code)}`);
    if (status !== "final" && status !== "duplicate") return [];
    return [{ paymentId, status, epoch: Number(epoch), gateway, isVerified: false, isRepeat: true, isRepeatVerified: false, payment, attestations: `${attestations}` }];
  };
  return (await fetchClaim("wait_ms=0")).length === 0 ? [] : fetchClaim(`wait_ms=${SLICE_MILLIS}${formatAttestorsParameter(context)}`);
}

/** Returns the newest certified checkpoint, and the later payments that two gateways can prove already. */
export async function beginSale(reader: CheckpointReader, verifier: ClaimVerifier, fetchClaims: ClaimSource): Promise<SaleStart> {
  const header = await reader.getHeader();
  if (!isRecent(header)) {
    throw new Error(`the newest certified checkpoint is ${Math.round(Math.abs(Date.now() - header.timeMillis) / 1000)} s away from the clock of this device, so it cannot begin a sale`);
  }
  const start: SaleStart = { checkpoint: header.checkpoint.number, earlierKeys: [], beganAtMillis: Date.now() };
  const earlierKeys = new Set<string>();
  let answerCount = 0;
  await reader.queryGateways(async (gateway, signal) => {
    for (const { attestations, ...claim } of await fetchClaims(gateway, getFirstEpoch(start), signal)) {
      await verifier.verifyPacedClaim(claim, attestations, signal);
      earlierKeys.add(await computeSaleKey(reader.roots.network.id, claim.payment));
    }
    return { value: undefined, rank: ++answerCount > 1 ? Infinity : 0 };
  }, QUERY_HEDGE_DELAY_MILLIS);
  return { ...start, earlierKeys: [...earlierKeys] };
}
