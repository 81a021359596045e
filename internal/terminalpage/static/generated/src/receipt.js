import { computeRoot } from "./attestation.js";
import { computeHash, decodeBase64, decodeHex, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { InvalidReceiptError } from "./errors.js";
import { checkSale, computePaymentId } from "./payment.js";
const SNAPSHOT_DOMAIN = encodeText("voltra/snapshot/1");
const VOTE_DOMAIN = encodeText("voltra/checkpoint-vote/1");
const FORMAT_VERSION = 1;
const COMMIT_PHASE = 2;
const SIGNATURE_SIZE = 64;
const MAX_BITMAP_SIZE = 2 ** 16 / 8;
const HEADER_OFFSETS = { networkId: 1, paymentsRoot: 65, number: 129, paymentCount: 169 };
function requireThat(condition, failure) {
    if (!condition)
        throw new RangeError(failure);
}
function decodeCertificate(encoded) {
    let offset = 0;
    const readBytes = (byteCount) => {
        requireThat((offset += byteCount) <= encoded.length, "certificate is truncated");
        return encoded.subarray(offset - byteCount, offset);
    };
    const readVarint = () => {
        for (let value = 0n, shift = 0n;; shift += 7n) {
            const byte = readBytes(1)[0];
            value |= BigInt(byte & 127) << shift;
            requireThat(value < 2n ** 64n && shift < 64n, "certificate has an integer over 64 bits");
            if (byte < 128)
                return value;
        }
    };
    requireThat(readBytes(1)[0] === FORMAT_VERSION, `certificate version is not ${FORMAT_VERSION}`);
    const [epoch, view, previousRoot, proposalHash, bitmap] = [readVarint(), readVarint(), readBytes(32), readBytes(32), readBytes(Number(readVarint()))];
    requireThat(bitmap.length <= MAX_BITMAP_SIZE, `certificate bitmap exceeds ${MAX_BITMAP_SIZE} bytes`);
    const signatures = new Map();
    for (let signer = 0; signer < 8 * bitmap.length; signer++) {
        if ((bitmap[signer >> 3] >> (signer & 7)) & 1)
            signatures.set(signer, readBytes(SIGNATURE_SIZE));
    }
    requireThat(offset === encoded.length && view < 2n ** 31n, "certificate is malformed");
    return { epoch, view, previousRoot, proposalHash, signatures };
}
async function checkInclusion(network, paymentId, receipt) {
    requireThat(receipt.payment_id === paymentId, "it names another payment");
    const header = decodeBase64(receipt.header);
    const fields = new DataView(header.buffer);
    const getHash = (offset) => encodeHex(header.subarray(offset, offset + 32));
    requireThat(header[0] === FORMAT_VERSION, `header version is not ${FORMAT_VERSION}`);
    requireThat(getHash(HEADER_OFFSETS.networkId) === network.id, `header is of the network ${getHash(HEADER_OFFSETS.networkId)}, expected ${network.id}`);
    const number = fields.getBigUint64(HEADER_OFFSETS.number);
    requireThat(Number(number) === receipt.epoch, `header has the number ${number}, which is not the epoch of the receipt`);
    requireThat(Number.isInteger(receipt.leaf_index) && receipt.leaf_index >= 0, "leaf_index is not an index");
    const path = (receipt.path ?? []).map((node) => decodeHex(node, 32, "a node of path"));
    const leaf = await computeHash([0], decodeHex(paymentId, 32, "paymentId"));
    const root = await computeRoot(leaf, { leafIndex: receipt.leaf_index, leafCount: fields.getUint32(HEADER_OFFSETS.paymentCount), path });
    requireThat(root !== undefined && encodeHex(root) === getHash(HEADER_OFFSETS.paymentsRoot), "path does not lead from the payment to the payments root");
    const { epoch, view, previousRoot, proposalHash, signatures } = decodeCertificate(decodeBase64(receipt.certificate));
    const isForHeader = epoch === number + 1n && encodeHex(previousRoot) === encodeHex(await computeHash(SNAPSHOT_DOMAIN, header));
    requireThat(isForHeader, "certificate is not for the header");
    const networkId = decodeHex(network.id, 32, "network_id");
    const digest = await computeHash(VOTE_DOMAIN, networkId, [COMMIT_PHASE], encodeUint64(epoch), encodeUint64(view).subarray(4), previousRoot, proposalHash);
    requireThat(await network.verifyQuorum(digest, signatures), "certificate lacks a quorum of valid signatures");
}
export async function verifyInclusion(network, paymentId, receipt) {
    try {
        await checkInclusion(network, paymentId, receipt);
    }
    catch (error) {
        throw new InvalidReceiptError(`the receipt does not prove payment ${paymentId}: ${error.message}`, { cause: error });
    }
}
export async function verifyReceipt(network, payment, receipt, sale) {
    checkSale(payment, sale);
    await verifyInclusion(network, await computePaymentId(network.id, payment), receipt);
}
