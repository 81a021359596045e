import { type CheckpointReader, rankHeader } from "./checkpoint.js";
import type { Sale } from "./payment.js";
import { QUERY_HEDGE_DELAY_MILLIS } from "./query.js";
import { type SaleStart, computeSaleKey, getFirstEpoch } from "./sale_start.js";
import type { SubmissionContext } from "./submission.js";
import { SaleReader } from "./wait_request.js";

/** Returns the newest certified checkpoint, and the later payments of sale that two gateways can prove already. */
export async function beginSale(context: SubmissionContext, reader: CheckpointReader, proofQueues: Map<string, Promise<void>>, sale: Sale): Promise<SaleStart> {
  const header = await reader.getHeader();
  if (rankHeader(header) < Infinity) {
    throw new Error(`the newest certified checkpoint is ${Math.round((Date.now() - header.timeMillis) / 1000)} s old by the clock of this device, so it cannot begin a sale`);
  }
  const start: SaleStart = { checkpoint: header.checkpoint.number, earlierKeys: [], beganAtMillis: Date.now() };
  if (/^0+$/.test(sale.reference)) return start;
  const [saleReader, earlierKeys] = [new SaleReader(context, proofQueues, sale), new Set<string>()];
  let answerCount = 0;
  await reader.queryGateways(async (gateway, signal) => {
    for (const { attestations, ...claim } of await saleReader.fetchPayments(gateway, { asksForProof: true, maxWaitMillis: 0, minEpoch: getFirstEpoch(start) }, signal)) {
      await saleReader.verifyPacedClaim(claim, attestations, signal);
      earlierKeys.add(await computeSaleKey(context.network.id, claim.payment));
    }
    return { value: undefined, rank: ++answerCount > 1 ? Infinity : 0 };
  }, QUERY_HEDGE_DELAY_MILLIS);
  return { ...start, earlierKeys: [...earlierKeys] };
}
