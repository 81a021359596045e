import { computeRoot } from "./attestation.js";
import { computeHash, decodeBase64, decodeHex, encodeHex, encodeUint64 } from "./bytes.js";
import { InvalidReceiptError } from "./errors.js";
import { decodeHeader } from "./header.js";
import { requireThat } from "./reader.js";
import { checkSale, computePaymentId } from "./payment.js";
import { MAX_LIFETIME_EPOCHS } from "./ranged.js";
import { parseUint64 } from "./values.js";
export async function checkPath(header, paymentId, coin, proof) {
    requireThat(Number.isInteger(proof.leaf_index) && proof.leaf_index >= 0, "leaf_index is not an index");
    const path = (proof.path ?? []).map((node) => decodeHex(node, 32, "a node of path"));
    const leaf = await computeHash([0], decodeHex(paymentId, 32, "paymentId"), coin === undefined ? [] : encodeUint64(coin));
    const root = await computeRoot(leaf, { leafIndex: proof.leaf_index, leafCount: header.paymentCount, path });
    requireThat(root !== undefined && encodeHex(root) === header.paymentsRoot, "path does not lead from the payment to the payments root");
}
async function checkInclusion(network, paymentId, receipt, lastEpoch) {
    requireThat(receipt.payment_id === paymentId, "it names another payment");
    const header = await decodeHeader(network, receipt.header);
    requireThat(header.checkpoint.number === receipt.epoch, `header has the number ${header.checkpoint.number}, which is not the epoch of the receipt`);
    const isRetired = receipt.epoch < network.firstHeaderNumber;
    requireThat(!isRetired || receipt.epoch + MAX_LIFETIME_EPOCHS >= lastEpoch, `earlier validators have certified epoch ${receipt.epoch}, which precedes the request with last_epoch ${lastEpoch}`);
    await checkPath(header, paymentId, receipt.sequence === undefined ? undefined : parseUint64(receipt.sequence, "sequence"), receipt);
    await network.chain.verifyHeader(header, decodeBase64(receipt.certificate));
    return header;
}
export async function verifyInclusion(network, paymentId, receipt, lastEpoch = 0) {
    try {
        return await checkInclusion(network, paymentId, receipt, lastEpoch);
    }
    catch (error) {
        throw new InvalidReceiptError(`the receipt does not prove payment ${paymentId}: ${error.message}`, { cause: error });
    }
}
export async function verifyReceipt(network, payment, receipt, sale) {
    checkSale(payment, sale);
    await verifyInclusion(network, await computePaymentId(network.id, payment), receipt, sale.lastEpoch);
}
