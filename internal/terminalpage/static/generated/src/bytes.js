import { computeSha256 } from "./sha256.js";
const MAX_SHORT_MESSAGE_SIZE = 1024;
const HEX_PAIRS = Array.from({ length: 256 }, (_, value) => value.toString(16).padStart(2, "0"));
export function encodeHex(bytes) {
    let text = "";
    for (const value of bytes)
        text += HEX_PAIRS[value];
    return text;
}
export function decodeHex(text, byteCount, field) {
    if (typeof text !== "string" || text.length !== 2 * byteCount || !/^[0-9a-f]*$/i.test(text)) {
        throw new RangeError(`${field} must be ${2 * byteCount} hex digits`);
    }
    const bytes = new Uint8Array(byteCount);
    for (let index = 0; index < byteCount; index++)
        bytes[index] = parseInt(text.slice(2 * index, 2 * index + 2), 16);
    return bytes;
}
export function checkBytes(bytes, byteCount, field) {
    if (!ArrayBuffer.isView(bytes) || bytes[Symbol.toStringTag] !== "Uint8Array")
        throw new RangeError(`${field} must be a Uint8Array`);
    if (bytes.length !== byteCount)
        throw new RangeError(`${field} has ${bytes.length} bytes, expected ${byteCount}`);
}
export function decodeBase64(text) {
    const binary = atob(text);
    const bytes = new Uint8Array(binary.length);
    for (let index = 0; index < binary.length; index++)
        bytes[index] = binary.charCodeAt(index);
    return bytes;
}
export function encodeText(text) {
    return new TextEncoder().encode(text);
}
export function encodeUint64(value) {
    if (BigInt.asUintN(64, value) !== value)
        throw new RangeError(`${value} is outside the range of an unsigned 64-bit integer`);
    const bytes = new Uint8Array(8);
    new DataView(bytes.buffer).setBigUint64(0, value);
    return bytes;
}
function countBytes(parts) {
    return parts.reduce((total, part) => total + part.length, 0);
}
export function concatenateBytes(...parts) {
    const bytes = new Uint8Array(countBytes(parts));
    let offset = 0;
    for (const part of parts) {
        bytes.set(part, offset);
        offset += part.length;
    }
    return bytes;
}
export async function computeHash(...parts) {
    if (countBytes(parts) <= MAX_SHORT_MESSAGE_SIZE)
        return computeSha256(parts);
    return new Uint8Array(await crypto.subtle.digest("SHA-256", concatenateBytes(...parts)));
}
