import { waitMillis } from "./http.js";
import { decideSale } from "./sale_start.js";
const POLL_INTERVAL_MILLIS = 250;
export class RequestPaidError extends Error {
    received;
    name = "RequestPaidError";
    constructor(received) {
        super(`the request is paid: payment ${received.paymentId} of ${received.payment.payer} is final`);
        this.received = received;
    }
}
export async function awaitRequestClosed(reader, expiresAt) {
    const isAfterExpiry = ({ timeMillis }) => Math.floor(timeMillis / 1000) > expiresAt;
    try {
        for (;; await waitMillis(POLL_INTERVAL_MILLIS)) {
            const latest = await reader.getHeader();
            const { number } = latest.checkpoint;
            if (number > 1 && isAfterExpiry(latest) && isAfterExpiry(await reader.getHeader(number - 1)))
                return number;
        }
    }
    catch (cause) {
        throw new Error("no certified checkpoint shows that the request has expired", { cause });
    }
}
export async function checkUnpaid(gateways, reader, verifier, requiredEpochs, signal) {
    let failure;
    await Promise.all(gateways.map(async (gateway) => {
        let paid;
        try {
            for (const { attestations, ...claim } of await reader.fetchPayments(gateway, { asksForProof: true, maxWaitMillis: 0, limit: 1, ...reader.selectAmounts(), requiredEpochs }, signal)) {
                await verifier.verifyPacedClaim(claim, attestations, signal);
                const { result, failure: mismatch } = await decideSale(reader.context, reader.sale, undefined, claim.payment, claim);
                if (mismatch)
                    throw new Error(`it has ignored the selection of the query: ${mismatch.message}`);
                paid = result;
            }
        }
        catch (cause) {
            failure = new Error(`gateway ${gateway} has not listed the payments of the request`, { cause });
        }
        if (paid)
            throw new RequestPaidError(paid);
    }));
    if (failure)
        throw failure;
}
