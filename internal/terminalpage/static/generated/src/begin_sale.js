import { isRecent } from "./checkpoint.js";
import { fetchJson, sanitizeCode } from "./http.js";
import { computePaymentId, formatPayment } from "./payment.js";
import { computeSaleKey, getFirstEpoch } from "./sale_start.js";
import { ZERO_SIGNATURE } from "./void.js";
import { MAX_SALE_PAYMENTS, SLICE_MILLIS } from "./wait_request.js";
const MAX_CLOCK_OFFSET_MILLIS = 3000;
export async function fetchPaidClaim(context, gateway, payment, signal) {
    const paymentId = await computePaymentId(context.network.id, payment);
    const body = formatPayment({ ...payment, signature: ZERO_SIGNATURE });
    const fetchClaim = async (waitMillis) => {
        const response = await context.attestors.requestOutcomes(gateway, waitMillis > 0, signal, (suffix) => fetchJson(`${gateway}/v1/outcomes?wait_ms=${waitMillis}${suffix}`, signal, body));
        const { status, epoch, attestations = "", code } = response.body;
        if (response.status !== 200 && response.status !== 202)
            throw new Error(`HTTP ${response.status} ${sanitizeCode(code)}`);
        if (status !== "final" && status !== "duplicate")
            return [];
        return [{ paymentId, status, epoch: Number(epoch), gateway, isVerified: false, isRepeat: true, isRepeatVerified: false, payment, attestations: { text: `${attestations}`, order: response.order } }];
    };
    return (await fetchClaim(0)).length === 0 ? [] : fetchClaim(SLICE_MILLIS);
}
export async function beginSale(createReader, verifier, fetchClaims) {
    const [reader, minTimeMillis] = [createReader(), Date.now() + MAX_CLOCK_OFFSET_MILLIS];
    const header = await reader.getHeader();
    if (!isRecent(header)) {
        throw new Error(`the newest certified checkpoint is ${Math.round(Math.abs(Date.now() - header.timeMillis) / 1000)} s away from the clock of this device, so it cannot begin a sale`);
    }
    const start = { checkpoint: header.checkpoint.number, earlierKeys: [], beganAtMillis: Date.now() };
    const earlierKeys = new Set();
    const isComplete = await reader.checkAllGateways(MAX_CLOCK_OFFSET_MILLIS, async (gateway, signal) => {
        const claims = await fetchClaims(gateway, getFirstEpoch(start), signal);
        for (const { attestations, ...claim } of claims) {
            await verifier.verifyPacedClaim(claim, attestations, signal);
            earlierKeys.add(await computeSaleKey(reader.roots.network.id, claim.payment));
        }
        return claims.length < MAX_SALE_PAYMENTS;
    });
    if (!isComplete) {
        start.checkpoint = await createReader().awaitCheckpointAfter(start.checkpoint, minTimeMillis).catch((cause) => {
            throw new Error(`a gateway has not listed all earlier payments, and no later checkpoint is certified: ${cause.message}`, { cause });
        });
    }
    return { ...start, earlierKeys: [...earlierKeys], beganAtMillis: Date.now() };
}
