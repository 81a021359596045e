// Begins a sale after a position that validators attest with a nonce (R24). client/sale_start.go does the same.
import { encodeAddress } from "./address.js";
import { encodeText } from "./bytes.js";
import { type CheckpointReader, POLL_INTERVAL_MILLIS } from "./checkpoint.js";
import { decodeHeader } from "./header.js";
import { fetchJson, sanitizeCode, waitMillis } from "./http.js";
import { type Payment, computePaymentId, createReference, formatPayment } from "./payment.js";
import { requireThat } from "./reader.js";
import type { SaleStart } from "./sale_start.js";
import type { SubmissionContext } from "./submission.js";
import { ZERO_SIGNATURE } from "./void.js";
import { SLICE_MILLIS } from "./wait_request.js";

/** Nobody has the private key of this text. */
const PROBE_PAYER = encodeAddress(encodeText("voltra/position-probe/1/no-payer"));
const LIVE_EPOCH_COUNT = 2;

/** Returns the attested epoch of the refusal of probe. */
async function fetchPosition({ network, attestors }: SubmissionContext, gateway: string, probe: Payment, signal: AbortSignal): Promise<number> {
  const [paymentId, request] = [await computePaymentId(network.id, probe), formatPayment({ ...probe, signature: ZERO_SIGNATURE })];
  for (; ; await waitMillis(POLL_INTERVAL_MILLIS, signal)) {
    const { status, body, order } = await attestors.requestOutcomes(gateway, true, signal, (suffix) => fetchJson(`${gateway}/v1/outcomes?wait_ms=${SLICE_MILLIS}${suffix}`, signal, request));
    if (status !== 200 && status !== 202) throw new Error(`HTTP ${status} ${sanitizeCode(body.code)}`);
    if (body.status !== "refused") continue;
    const epoch = Number(body.epoch ?? 0);
    requireThat(Number.isSafeInteger(epoch), "epoch is not an integer");
    if (await attestors.verifyClaim({ paymentId, status: "refused", epoch }, { text: `${body.attestations ?? ""}`, order }, undefined, signal)) return epoch;
    attestors.checkAttestationPeriod();
    requireThat(!body.attestations, "the attestations do not prove the position");
  }
}

/** A gateway can claim any later position, so each one must also prove its own checkpoint. */
export function beginSale(context: SubmissionContext, reader: CheckpointReader): Promise<SaleStart> {
  const probe = { payer: PROBE_PAYER, sequence: 0n, payee: PROBE_PAYER, amount: 1n, expiresAt: 0, reference: createReference() };
  return reader.queryGateways(async (gateway, signal) => {
    const checkpoint = (await fetchPosition(context, gateway, probe, signal)) + LIVE_EPOCH_COUNT;
    const body = await reader.awaitCertified(gateway, `/v1/checkpoints/${checkpoint}/proof?header_only=true`, signal);
    const header = await decodeHeader(context.network, `${body.header}`);
    requireThat(header.checkpoint.number === checkpoint, `header has the number ${header.checkpoint.number}, expected ${checkpoint}`);
    await reader.certifyHeader(gateway, header, signal);
    return { value: { checkpoint, beganAtMillis: Date.now() }, rank: Infinity };
  });
}
