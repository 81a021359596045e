import { rankHeader } from "./checkpoint.js";
import { QUERY_HEDGE_DELAY_MILLIS } from "./query.js";
import { computeSaleKey, getFirstEpoch } from "./sale_start.js";
import { SaleReader } from "./wait_request.js";
export async function beginSale(context, reader, proofQueues, sale) {
    const header = await reader.getHeader();
    if (rankHeader(header) < Infinity) {
        throw new Error(`the newest certified checkpoint is ${Math.round((Date.now() - header.timeMillis) / 1000)} s old by the clock of this device, so it cannot begin a sale`);
    }
    const start = { checkpoint: header.checkpoint.number, earlierKeys: [], beganAtMillis: Date.now() };
    if (/^0+$/.test(sale.reference))
        return start;
    const [saleReader, earlierKeys] = [new SaleReader(context, proofQueues, sale), new Set()];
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
