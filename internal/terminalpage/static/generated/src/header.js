import { computeHash, decodeBase64, decodeHex, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
const SNAPSHOT_DOMAIN = encodeText("voltra/snapshot/1");
const VOTE_DOMAIN = encodeText("voltra/checkpoint-vote/1");
const HEADER_VERSIONS = [1, 2];
const OFFSETS = { networkId: 1, accountsRoot: 33, paymentsRoot: 65, number: 129, time: 137, previousTime: 145, accountCount: 161, paymentCount: 169 };
const VERSION_2_TIME_FLOOR_OFFSET = 341;
const CERTIFICATE_VERSION = 1;
const COMMIT_PHASE = 2;
const SIGNATURE_SIZE = 64;
const MAX_BITMAP_SIZE = 2 ** 16 / 8;
export function requireThat(condition, failure) {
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
    requireThat(readBytes(1)[0] === CERTIFICATE_VERSION, `certificate version is not ${CERTIFICATE_VERSION}`);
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
export async function decodeHeader(network, text) {
    const encoded = decodeBase64(text);
    const fields = new DataView(encoded.buffer);
    const getHash = (offset) => encodeHex(encoded.subarray(offset, offset + 32));
    const getNumber = (offset) => Number(fields.getBigUint64(offset));
    requireThat(HEADER_VERSIONS.includes(encoded[0]), `header version is ${encoded[0]}, expected ${HEADER_VERSIONS.join(" or ")}`);
    requireThat(getHash(OFFSETS.networkId) === network.id, `header is of the network ${getHash(OFFSETS.networkId)}, expected ${network.id}`);
    return {
        checkpoint: { number: getNumber(OFFSETS.number), cutoffMillis: getNumber(OFFSETS.previousTime), snapshotRoot: encodeHex(await computeHash(SNAPSHOT_DOMAIN, encoded)) },
        timeMillis: getNumber(OFFSETS.time),
        timeFloorMillis: getNumber(encoded[0] === 1 ? OFFSETS.time : VERSION_2_TIME_FLOOR_OFFSET),
        accountsRoot: getHash(OFFSETS.accountsRoot),
        accountCount: fields.getUint32(OFFSETS.accountCount),
        paymentsRoot: getHash(OFFSETS.paymentsRoot),
        paymentCount: fields.getUint32(OFFSETS.paymentCount),
    };
}
export async function checkCertificate(network, checkpoint, certificate) {
    const { epoch, view, previousRoot, proposalHash, signatures } = decodeCertificate(decodeBase64(certificate));
    requireThat(Number(epoch) === checkpoint.number + 1 && encodeHex(previousRoot) === checkpoint.snapshotRoot, "certificate is not for the header");
    const networkId = decodeHex(network.id, 32, "network_id");
    const digest = await computeHash(VOTE_DOMAIN, networkId, [COMMIT_PHASE], encodeUint64(epoch), encodeUint64(view).subarray(4), previousRoot, proposalHash);
    requireThat(await network.verifyQuorum(digest, signatures), "certificate lacks a quorum of valid signatures");
}
