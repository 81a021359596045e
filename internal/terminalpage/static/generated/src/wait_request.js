import { decodeAddress, encodeAddress } from "./address.js";
import { decodeHex, encodeHex } from "./bytes.js";
import { InvalidReceiptError } from "./errors.js";
import { sanitizeCode, waitMillis } from "./http.js";
import { computePaymentId } from "./payment.js";
import { RejectionError } from "./polls.js";
import { parseSequenceFields } from "./ranged.js";
import { verifyInclusion } from "./receipt.js";
import { readClaimedRepeat } from "./sale_start.js";
import { parseTime, parseUint64 } from "./values.js";
export const MAX_SALE_PAYMENTS = 16;
const FORGED_PROOF_DELAY_MILLIS = 100;
export const SLICE_MILLIS = 3000;
export class ClaimVerifier {
    context;
    proofQueues;
    sale;
    start;
    constructor(context, proofQueues, sale, start) {
        this.context = context;
        this.proofQueues = proofQueues;
        this.sale = sale;
        this.start = start;
    }
    verifyPacedClaim(claim, attestations, signal) {
        const queues = this.proofQueues;
        const queue = queues.get(claim.gateway);
        if (!queue) {
            return this.#verifyClaim(claim, attestations, signal).catch((error) => {
                if ((attestations.text || error instanceof InvalidReceiptError) && !queues.has(claim.gateway))
                    queues.set(claim.gateway, Promise.resolve());
                throw error;
            });
        }
        const verification = queue.then(() => (signal.throwIfAborted(), this.#verifyClaim(claim, attestations, signal)));
        queues.set(claim.gateway, verification.catch((error) => (error === signal.reason ? undefined : waitMillis(FORGED_PROOF_DELAY_MILLIS))));
        return Promise.race([verification, new Promise((_, reject) => (signal.throwIfAborted(), signal.addEventListener("abort", () => reject(signal.reason))))]);
    }
    async #verifyClaim(claim, attestations, signal) {
        const { network, attestors, updater } = this.context;
        if (await attestors.verifyClaim(claim, attestations, this.start, signal))
            return;
        const body = await updater.fetchCertified(claim.gateway, `/v1/payments/${claim.paymentId}/receipt`, signal).catch((cause) => {
            attestors.checkAttestationPeriod();
            throw new Error("the claim of a final payment failed verification", { cause });
        });
        const receipt = body;
        await verifyInclusion(network, claim.paymentId, receipt, this.sale.lastEpoch);
        claim.epoch = receipt.epoch;
    }
}
export async function findProvenPayment(context, sale, gateway, isSought, signal, requiredEpochs) {
    const reported = await new SaleReader(context, sale).fetchPayments(gateway, { asksForProof: true, maxWaitMillis: 0, hasOtherAmounts: true, requiredEpochs }, signal);
    const found = reported.find(({ payment }) => isSought(payment));
    if (!found)
        return undefined;
    const { attestations, ...claim } = found;
    await new ClaimVerifier(context, new Map(), sale).verifyPacedClaim(claim, attestations, signal);
    return claim;
}
export class SaleReader {
    context;
    sale;
    #startMillis = Date.now();
    constructor(context, sale) {
        this.context = context;
        this.sale = { payee: encodeAddress(decodeAddress(sale.payee)), amount: sale.amount || sale.minAmount, minAmount: sale.minAmount, reference: encodeHex(decodeHex(sale.reference, 16, "reference")) };
        if (typeof this.sale.amount !== "bigint" || this.sale.amount < 1n || /^0+$/.test(sale.reference))
            throw new RangeError("a wait requires a bigint amount and a reference that are not zero");
    }
    selectAmounts() {
        return { hasOtherAmounts: this.sale.minAmount !== undefined, minAmount: this.sale.minAmount };
    }
    async fetchPayments(gateway, query, signal, onSlowStart) {
        const { network, networkCheck, trustGateways, attestors, link } = this.context;
        const { asksForProof, maxWaitMillis, knownIds = [], hasOtherAmounts = false, minEpoch = 0, limit = MAX_SALE_PAYMENTS } = query;
        const { payee, reference, amount } = this.sale;
        let path = `/v1/sales/${payee}/${reference}?amount=${amount}&wait_ms=${maxWaitMillis}&other_amounts=${hasOtherAmounts}&min_epoch=${minEpoch}&limit=${limit}`;
        if (query.minAmount !== undefined)
            path += `&min_amount=${query.minAmount}`;
        if (knownIds.length > 0)
            path += `&known=${knownIds.join(",")}`;
        const response = attestors.requestOutcomes(gateway, asksForProof, signal, (suffix) => link.fetchJson(gateway, path + suffix, signal, undefined, onSlowStart));
        const checkedNetwork = networkCheck.findMismatch(gateway, signal, response).catch(() => undefined).then((mismatch) => {
            if (mismatch)
                throw new Error(mismatch);
        });
        const { status, body, retryAfterMillis, order } = await Promise.race([response, checkedNetwork.then(() => response)]);
        if (body.code === "overloaded" || body.code === "not_ready")
            throw new RejectionError(`HTTP ${status} ${body.code}`, body.code === "overloaded", retryAfterMillis);
        if (status !== 200 || !Array.isArray(body.payments))
            throw new Error(`HTTP ${status} ${sanitizeCode(body.code)}`);
        const [indexed, required] = [body.indexed_epochs, query.requiredEpochs];
        if (body.payments.length === 0 && required && !(indexed && indexed.first <= required.first && indexed.last >= required.last)) {
            throw new Error(`it has not searched all checkpoints from ${required.first} to ${required.last}`);
        }
        if (body.payments.length === 0)
            await checkedNetwork;
        return Promise.all(body.payments.slice(0, limit).map(async (claim) => {
            const { payer, expires_at, epoch, attestations = "" } = claim ?? {};
            if ([payer, expires_at, attestations].some((text) => typeof text !== "string") || !Number.isSafeInteger(epoch))
                throw new Error("the response is malformed");
            if (epoch < minEpoch)
                throw new Error(`the response has a payment of epoch ${epoch}, expected at least ${minEpoch}`);
            const payment = {
                payee, reference, amount: hasOtherAmounts ? parseUint64(claim.amount ?? `${amount}`, "amount") : amount,
                payer: encodeAddress(decodeAddress(payer)), ...parseSequenceFields(claim), expiresAt: parseTime(expires_at),
            };
            const paymentId = await computePaymentId(network.id, payment);
            if (trustGateways && claim.payment_id !== paymentId) {
                await checkedNetwork;
                throw new Error(`the response lacks the payment_id ${paymentId}`);
            }
            if (knownIds.includes(paymentId))
                throw new Error(`the response repeats the known payment ${paymentId}`);
            const repeat = readClaimedRepeat(claim, this.#startMillis);
            return { paymentId, status: "final", epoch, gateway, isVerified: !trustGateways, ...repeat, isRepeatVerified: false, payment, attestations: { text: attestations, order } };
        }));
    }
}
