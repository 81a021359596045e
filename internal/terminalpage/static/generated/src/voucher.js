import { decodeAddress, encodeAddress } from "./address.js";
import { computeHash, concatenateBytes, decodeBase64, decodeHex, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { checkUint64 } from "./values.js";
import { isValidKey, verifyByZip215 } from "./zip215.js";
const [VOUCHER_PREFIX, VOUCHER_SIZE] = ["voltra-voucher:", 306];
const [ENDORSEMENT_PREFIX, ENDORSEMENT_SIZE] = ["voltra-endorsement:", 112];
export const MAX_DEADLINE = 2 ** 32 - 1;
function encodeToken(prefix, ...parts) {
    return prefix + btoa(String.fromCharCode(...concatenateBytes(...parts))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}
function decodeToken(prefix, size, text) {
    const length = Math.ceil((4 * size) / 3);
    const [, digits] = new RegExp(`^${prefix}([\\w-]{${length}})$`).exec(`${text}`.trim()) ?? [];
    if (!digits)
        throw new RangeError(`the text must be "${prefix}" and ${length} base64url characters`);
    return decodeBase64(digits.replaceAll("-", "+").replaceAll("_", "/"));
}
function encodeTerms({ owner, operator, voucherKey }) {
    return concatenateBytes(decodeAddress(owner), decodeAddress(operator), decodeAddress(voucherKey));
}
function encodeAmountAndDeadline(amount, deadline) {
    if (!Number.isInteger(deadline) || deadline < 0 || deadline > MAX_DEADLINE)
        throw new RangeError(`the deadline must be an integer from 0 to ${MAX_DEADLINE}`);
    return concatenateBytes(encodeUint64(checkUint64(amount, 1n, "amount")), encodeUint64(BigInt(deadline)));
}
function encodeVoucherFields({ number, amount, reference }, expiresAt) {
    if (number !== (number & 0xffff))
        throw new RangeError("number must be an integer from 0 to 65535");
    return concatenateBytes([number >> 8, number & 255], encodeAmountAndDeadline(amount, expiresAt), decodeHex(reference, 16, "reference"));
}
async function encodeSignedFields(networkId, reserve, fields) {
    return concatenateBytes(decodeHex(networkId, 32, "networkId"), decodeAddress(await computeReserveAddress(reserve)), fields);
}
export async function computeReserveAddress(reserve) {
    return encodeAddress(await computeHash(encodeText("voltra/reserve/1"), encodeTerms(reserve)));
}
export async function signEndorsement(networkId, key, reserve, amount, deadline) {
    const fields = encodeAmountAndDeadline(amount, deadline);
    const signature = await key.signReserveFields("endorsement/1", await encodeSignedFields(networkId, reserve, fields));
    return encodeToken(ENDORSEMENT_PREFIX, fields, decodeAddress(key.publicKey), decodeHex(signature, 64, "signature"));
}
export async function signVoucher(networkId, key, endorsement, request) {
    const [reserve, endorsed] = [{ owner: key.address, operator: request.payee, voucherKey: key.publicKey }, decodeToken(ENDORSEMENT_PREFIX, ENDORSEMENT_SIZE, endorsement)];
    const fields = encodeVoucherFields(request, decodeEndorsement(endorsed).deadline);
    const signature = await key.signReserveFields("voucher/1", await encodeSignedFields(networkId, reserve, fields));
    return encodeToken(VOUCHER_PREFIX, encodeTerms(reserve), fields, decodeHex(signature, 64, "signature"), endorsed);
}
function decodeEndorsement(bytes) {
    const view = new DataView(bytes.buffer, bytes.byteOffset);
    return { amount: view.getBigUint64(0), deadline: Number(view.getBigUint64(8)), key: encodeAddress(bytes.subarray(16, 48)), signature: encodeHex(bytes.subarray(48)) };
}
export function parseEndorsement(text) {
    return decodeEndorsement(decodeToken(ENDORSEMENT_PREFIX, ENDORSEMENT_SIZE, text));
}
export function parseVoucher(text) {
    const bytes = decodeToken(VOUCHER_PREFIX, VOUCHER_SIZE, text);
    const view = new DataView(bytes.buffer);
    const [getAddress, getHex] = [(offset) => encodeAddress(bytes.subarray(offset, offset + 32)), (offset, size) => encodeHex(bytes.subarray(offset, offset + size))];
    const voucher = {
        owner: getAddress(0), operator: getAddress(32), voucherKey: getAddress(64), number: view.getUint16(96), amount: view.getBigUint64(98),
        expiresAt: Number(view.getBigUint64(106)), reference: getHex(114, 16), signature: getHex(130, 64),
        endorsement: decodeEndorsement(bytes.subarray(-ENDORSEMENT_SIZE)),
    };
    encodeVoucherFields(voucher, voucher.expiresAt);
    return voucher;
}
async function verifySignature(publicKey, signature, domain, fields) {
    const key = decodeAddress(publicKey);
    if (!isValidKey(key))
        return false;
    const imported = await crypto.subtle.importKey("raw", key, "Ed25519", false, ["verify"]);
    const [signatureBytes, digest] = [decodeHex(signature, 64, "signature"), await computeHash(encodeText(`voltra/${domain}`), fields)];
    return (await crypto.subtle.verify("Ed25519", imported, signatureBytes, digest)) || verifyByZip215(key, digest, signatureBytes);
}
export async function hasValidEndorsement(networkId, reserve, { amount, deadline, key, signature }) {
    return amount > 0n && verifySignature(key, signature, "endorsement/1", await encodeSignedFields(networkId, reserve, encodeAmountAndDeadline(amount, deadline)));
}
export async function hasValidSignatures(networkId, voucher) {
    const { endorsement, expiresAt } = voucher;
    return endorsement.deadline === expiresAt &&
        (await verifySignature(voucher.voucherKey, voucher.signature, "voucher/1", await encodeSignedFields(networkId, voucher, encodeVoucherFields(voucher, expiresAt)))) &&
        hasValidEndorsement(networkId, voucher, endorsement);
}
