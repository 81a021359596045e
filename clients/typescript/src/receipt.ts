// The lasting proof of a final payment. Certificate e+1 signs the root of header e, and a Merkle path
// leads from the payment ID to that header's payments root. docs/formats has the bytes.
import { computeRoot } from "./attestation.js";
import { computeHash, decodeBase64, decodeHex, encodeHex, encodeUint64 } from "./bytes.js";
import { InvalidReceiptError } from "./errors.js";
import { type Header, decodeHeader } from "./header.js";
import { requireThat } from "./reader.js";
import type { Network } from "./network.js";
import { type Payment, type Sale, checkSale, computePaymentId } from "./payment.js";
import { MAX_LIFETIME_EPOCHS } from "./ranged.js";
import { parseUint64 } from "./values.js";

/** A receipt as the HTTP API and `voltra receipt fetch` write it. */
export interface Receipt {
  payment_id: string;
  epoch: number;
  /** The coin that a ranged payment has spent. */
  sequence?: string;
  header: string;
  certificate: string;
  leaf_index: number;
  path: string[] | null;
}

/** Throws a RangeError unless proof leads from the payment to the payments root of header. coin is that of a ranged payment. */
export async function checkPath(header: Header, paymentId: string, coin: bigint | undefined, proof: { leaf_index: number; path?: string[] | null }): Promise<void> {
  requireThat(Number.isInteger(proof.leaf_index) && proof.leaf_index >= 0, "leaf_index is not an index");
  const path = (proof.path ?? []).map((node) => decodeHex(node, 32, "a node of path"));
  const leaf = await computeHash([0], decodeHex(paymentId, 32, "paymentId"), coin === undefined ? [] : encodeUint64(coin));
  const root = await computeRoot(leaf, { leafIndex: proof.leaf_index, leafCount: header.paymentCount, path });
  requireThat(root !== undefined && encodeHex(root) === header.paymentsRoot, "path does not lead from the payment to the payments root");
}

async function checkInclusion(network: Network, paymentId: string, receipt: Receipt, lastEpoch: number): Promise<Header> {
  requireThat(receipt.payment_id === paymentId, "it names another payment");
  const header = await decodeHeader(network, receipt.header);
  requireThat(header.checkpoint.number === receipt.epoch, `header has the number ${header.checkpoint.number}, which is not the epoch of the receipt`);
  const isRetired = receipt.epoch < network.firstHeaderNumber;
  requireThat(!isRetired || receipt.epoch + MAX_LIFETIME_EPOCHS >= lastEpoch, `earlier validators have certified epoch ${receipt.epoch}, which precedes the request with last_epoch ${lastEpoch}`);
  await checkPath(header, paymentId, receipt.sequence === undefined ? undefined : parseUint64(receipt.sequence, "sequence"), receipt);
  await network.chain.verifyHeader(header, decodeBase64(receipt.certificate));
  return header;
}

/** Returns the certified header. It throws an InvalidReceiptError unless receipt proves that the payment is final. lastEpoch is that of the sale. */
export async function verifyInclusion(network: Network, paymentId: string, receipt: Receipt, lastEpoch = 0): Promise<Header> {
  try {
    return await checkInclusion(network, paymentId, receipt, lastEpoch);
  } catch (error) {
    throw new InvalidReceiptError(`the receipt does not prove payment ${paymentId}: ${(error as Error).message}`, { cause: error });
  }
}

/** Checks offline that payment matches sale and is final. It throws a SaleMismatchError or an InvalidReceiptError. */
export async function verifyReceipt(network: Network, payment: Payment, receipt: Receipt, sale: Sale): Promise<void> {
  checkSale(payment, sale);
  await verifyInclusion(network, await computePaymentId(network.id, payment), receipt, sale.lastEpoch);
}
