// The check before a request is renewed. client/renewal.go does the same.
import type { CheckpointReader } from "./checkpoint.js";
import { waitMillis } from "./http.js";
import { decideSale } from "./sale_start.js";
import type { ClaimVerifier, ReceivedPayment, SaleQuery, SaleReader } from "./wait_request.js";

const POLL_INTERVAL_MILLIS = 250;

/** The request has a verified final payment, so a renewal could be paid a second time. */
export class RequestPaidError extends Error {
  override readonly name = "RequestPaidError";

  constructor(readonly received: ReceivedPayment) {
    super(`the request is paid: payment ${received.paymentId} of ${received.payment.payer} is final`);
  }
}

/** Returns the newest certified checkpoint once the time of its predecessor is after expiresAt. By R11, no later one has such a payment. */
export async function awaitRequestClosed(reader: CheckpointReader, expiresAt: number): Promise<number> {
  const isAfterExpiry = ({ timeMillis }: { timeMillis: number }) => Math.floor(timeMillis / 1000) > expiresAt;
  try {
    for (; ; await waitMillis(POLL_INTERVAL_MILLIS)) {
      const latest = await reader.getHeader();
      const { number } = latest.checkpoint;
      if (number > 1 && isAfterExpiry(latest) && isAfterExpiry(await reader.getHeader(number - 1))) return number;
    }
  } catch (cause) {
    throw new Error("no certified checkpoint shows that the request has expired", { cause });
  }
}

/** Needs the answers of all gateways, because any one can be the only honest one. */
export async function checkUnpaid(gateways: readonly string[], reader: SaleReader, verifier: ClaimVerifier, requiredEpochs: SaleQuery["requiredEpochs"], signal: AbortSignal): Promise<void> {
  let failure: Error | undefined;
  await Promise.all(gateways.map(async (gateway) => {
    let paid: ReceivedPayment | undefined;
    try {
      for (const { attestations, ...claim } of await reader.fetchPayments(gateway, { asksForProof: true, maxWaitMillis: 0, limit: 1, ...reader.selectAmounts(), requiredEpochs }, signal)) {
        await verifier.verifyPacedClaim(claim, attestations, signal);
        const { result, failure: mismatch } = await decideSale(reader.context, reader.sale, undefined, claim.payment, claim);
        if (mismatch) throw new Error(`it has ignored the selection of the query: ${mismatch.message}`); // That payment can hide one of the sale.
        paid = result;
      }
    } catch (cause) {
      failure = new Error(`gateway ${gateway} has not listed the payments of the request`, { cause });
    }
    if (paid) throw new RequestPaidError(paid);
  }));
  if (failure) throw failure;
}
