import { chooseAttestorCounts, computeRoot } from "./attestation.js";
import { computeHash, decodeHex, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { computeVoteDigest, parseHeader } from "./header.js";
import { Reader } from "./reader.js";
const FORMAT_MARKER = 255;
const FORMAT_VERSION = 1;
const STATEMENT_DOMAIN = encodeText("voltra/batch-statement/1");
const COMMITTEE_DOMAIN = encodeText("voltra/committee/1");
const MAX_COMMITTEE_SIZE = 192;
const MAX_COMMITTEE_THRESHOLD = 122;
const MAX_EXCLUDED_COUNT = 64;
const MAX_PATH_LENGTH = 16;
const MAX_UINT16 = 2 ** 16 - 1;
const SIGNATURE_SIZE = 64;
const SEED_LIFETIME_MILLIS = 240_000;
export function isBatchCertificate(encoded) {
    return encoded[0] === FORMAT_MARKER;
}
export function computeCommitteeRule(validatorCount) {
    const threshold = Math.min(Math.floor(validatorCount / 5) + 2, MAX_COMMITTEE_THRESHOLD);
    return { size: Math.min(2 * threshold, MAX_COMMITTEE_SIZE, validatorCount), threshold };
}
export async function drawCommittee(networkId, validatorCount, seed, lane) {
    const [{ size }, mask, members] = [computeCommitteeRule(validatorCount), 2 ** (32 - Math.clz32(validatorCount - 1)) - 1, new Set()];
    for (let counter = 0n; members.size < size; counter++) {
        const block = new DataView((await computeHash(COMMITTEE_DOMAIN, networkId, seed, [lane], encodeUint64(counter).subarray(4))).buffer);
        for (let offset = 0; offset < block.byteLength && members.size < size; offset += 2) {
            const validator = block.getUint16(offset) & mask;
            if (validator < validatorCount)
                members.add(validator);
        }
    }
    return [...members];
}
function decodeCertificate(encoded) {
    const reader = new Reader(encoded.subarray(1), "batch certificate");
    reader.checkVersion(FORMAT_VERSION);
    const [lane, leafCount, leafIndex] = [reader.readBytes(1)[0], reader.readInteger(MAX_UINT16), reader.readInteger(MAX_UINT16)];
    const [path, header, view, seed] = [reader.readList(MAX_PATH_LENGTH, () => reader.readBytes(32)), reader.readBytes(), reader.readInteger(2 ** 31 - 1), reader.readBytes(32)];
    const votes = reader.readList(MAX_UINT16, () => ({ validator: reader.readInteger(), signature: reader.readBytes(SIGNATURE_SIZE) }));
    const groups = [];
    while (reader.offset < reader.encoded.length && groups.length < MAX_COMMITTEE_SIZE) {
        const excluded = reader.readList(MAX_EXCLUDED_COUNT, () => reader.readInteger(MAX_UINT16));
        groups.push({ excluded, signatures: reader.readList(MAX_COMMITTEE_SIZE, () => ({ position: reader.readBytes(1)[0], signature: reader.readBytes(SIGNATURE_SIZE) })) });
    }
    reader.checkEnd();
    return { lane, leafCount, leafIndex, path, header, view, seed, votes, groups };
}
async function listSeedVotes({ configuration, configurationHash, order, clockMillis }, certificate) {
    const { checkpoint, configurationRoot, timeMillis } = await parseHeader(encodeHex(configuration.networkId), certificate.header);
    if (configurationRoot !== configurationHash || !(Math.abs(clockMillis - timeMillis) <= SEED_LIFETIME_MILLIS))
        return undefined;
    const voters = new Set(certificate.votes.map(({ validator }) => validator));
    const ranks = order.slice(0, chooseAttestorCounts(order.length)[1]).flatMap((validator, rank) => (voters.has(validator) ? [rank] : []));
    if (ranks.length !== certificate.votes.length || configuration.countRequired(ranks) === undefined)
        return undefined;
    const digest = await computeVoteDigest(configuration.networkId, checkpoint, BigInt(certificate.view), certificate.seed);
    return certificate.votes.map((vote) => ({ ...vote, digest }));
}
async function listStatements({ networkId, validatorCount }, claim, certificate) {
    const { groups, leafCount, leafIndex } = certificate;
    const root = await computeRoot(await computeHash([0], decodeHex(claim.paymentId, 32, "paymentId")), certificate);
    const { size, threshold } = computeCommitteeRule(validatorCount);
    const positions = groups.flatMap(({ signatures }) => signatures.map(({ position }) => position));
    if (!root || positions.length < threshold || new Set(positions).size < positions.length || positions.some((position) => position >= size))
        return undefined;
    if (groups.some(({ excluded }) => excluded.includes(leafIndex)))
        return undefined;
    const committee = await drawCommittee(networkId, validatorCount, certificate.seed, certificate.lane);
    const encodeUint16 = (value) => [value >> 8, value & 255];
    const statements = await Promise.all(groups.map(async ({ excluded, signatures }) => {
        const digest = await computeHash(STATEMENT_DOMAIN, networkId, encodeUint64(BigInt(claim.epoch)), encodeUint16(leafCount), root, excluded.flatMap(encodeUint16));
        return signatures.map(({ position, signature }) => ({ validator: committee[position], digest, signature }));
    }));
    return statements.flat();
}
export async function verifyBatchCertificate(terminal, claim, encoded) {
    if (claim.status !== "final" || !Number.isSafeInteger(claim.epoch) || claim.epoch < 0)
        return false;
    const certificate = decodeCertificate(encoded);
    const [votes, statements] = await Promise.all([listSeedVotes(terminal, certificate), listStatements(terminal.configuration, claim, certificate)]);
    return votes !== undefined && statements !== undefined && terminal.configuration.verifySignatures([...votes, ...statements]);
}
