import { concatenateBytes, decodeHex, encodeHex } from "./bytes.js";
const PRIME = 2n ** 255n - 19n;
export const GROUP_ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;
const CURVE_D = 37095705934669439343138083508754565189542113879843219016388785533085940283555n;
const SQRT_MINUS_ONE = 19681161376707505956807079304988542015446066515923890162744021073123829784752n;
const BASE_POINT = [
    15112221349535400772501151409588531511454012693041857206046113283949847762202n,
    46316835694926478169428394003475163141307993866256225615783033603165251855960n,
    1n,
];
export function decodeInteger(littleEndian) {
    return BigInt(`0x${encodeHex(Uint8Array.from(littleEndian).reverse())}`);
}
export function encodeInteger(value) {
    return decodeHex(value.toString(16).padStart(64, "0"), 32, "value").reverse();
}
function computePower(base, exponent) {
    let power = 1n;
    for (const bit of exponent.toString(2))
        power = (power * power * (bit === "1" ? base : 1n)) % PRIME;
    return power;
}
function decodePoint(encoded) {
    const value = decodeInteger(encoded);
    const y = BigInt.asUintN(255, value);
    const [u, v] = [(y * y + PRIME - 1n) % PRIME, (CURVE_D * y * y + 1n) % PRIME];
    const candidate = (u * computePower((u * v) % PRIME, (PRIME - 5n) / 8n)) % PRIME;
    const x = [candidate, (candidate * SQRT_MINUS_ONE) % PRIME].find((root) => (v * root * root) % PRIME === u);
    return x === undefined ? undefined : [(x & 1n) === value >> 255n ? x : -x, y, 1n];
}
function encodePoint([x, y, z]) {
    const inverse = computePower(z, PRIME - 2n);
    const normalizeCoordinate = (coordinate) => (((coordinate * inverse) % PRIME) + PRIME) % PRIME;
    return encodeInteger(normalizeCoordinate(y) | ((normalizeCoordinate(x) & 1n) << 255n));
}
function addPoints([x1, y1, z1], [x2, y2, z2]) {
    const [xx, yy, zz] = [(x1 * x2) % PRIME, (y1 * y2) % PRIME, (z1 * z2) % PRIME];
    const twist = (CURVE_D * xx * yy) % PRIME;
    const [f, g] = [(zz * zz - twist) % PRIME, (zz * zz + twist) % PRIME];
    return [(zz * f * (x1 * y2 + y1 * x2)) % PRIME, (zz * g * (yy + xx)) % PRIME, (f * g) % PRIME];
}
function multiplyPoint(point, multiple) {
    let product = [0n, 1n, 1n];
    for (const bit of multiple.toString(2)) {
        product = addPoints(product, product);
        if (bit === "1")
            product = addPoints(product, point);
    }
    return product;
}
function hasSmallOrder(point) {
    const [x, y, z] = multiplyPoint(point, 8n);
    return x === 0n && (y - z) % PRIME === 0n;
}
export function isValidKey(publicKey) {
    const key = decodePoint(publicKey);
    return key !== undefined && !hasSmallOrder(key);
}
export async function computeChallenge(commitment, publicKey, message) {
    return decodeInteger(new Uint8Array(await crypto.subtle.digest("SHA-512", concatenateBytes(commitment, publicKey, message)))) % GROUP_ORDER;
}
async function computeResponsePoint(encodedCommitment, publicKey, message) {
    const [key, commitment] = [decodePoint(publicKey), decodePoint(encodedCommitment)];
    if (!key || !commitment || hasSmallOrder(key))
        return undefined;
    return addPoints(commitment, multiplyPoint(key, await computeChallenge(encodedCommitment, publicKey, message)));
}
export async function deriveProofKey(commitment, publicKey, message) {
    const point = await computeResponsePoint(commitment, publicKey, message);
    return point && encodePoint(multiplyPoint(point, 8n));
}
export async function verifyByZip215(publicKey, message, signature) {
    const [point, response] = [await computeResponsePoint(signature.subarray(0, 32), publicKey, message), decodeInteger(signature.subarray(32))];
    return point !== undefined && response < GROUP_ORDER && hasSmallOrder(addPoints(point, multiplyPoint(BASE_POINT, GROUP_ORDER - response)));
}
