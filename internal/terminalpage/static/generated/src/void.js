import { computeHash, decodeHex, encodeHex, encodeText } from "./bytes.js";
import { formatPayment } from "./payment.js";
const REFERENCE_DOMAIN = encodeText("voltra/reference/1");
const SECRET_SIZE = 32;
export function createSecret() {
    return encodeHex(crypto.getRandomValues(new Uint8Array(SECRET_SIZE)));
}
export async function deriveReference(secret) {
    return encodeHex((await computeHash(REFERENCE_DOMAIN, decodeHex(secret, SECRET_SIZE, "secret"))).subarray(0, 16));
}
function formatVoid(target, authority, proof) {
    return JSON.stringify({ payment: JSON.parse(formatPayment(target)), authority, proof });
}
export function formatUnpayableVoid(target) {
    return formatVoid(target, "unpayable");
}
export async function formatAuthorizedVoid(target, paymentId, authority) {
    if ("secret" in authority) {
        if ((await deriveReference(authority.secret)) !== target.reference.toLowerCase()) {
            throw new RangeError(`the reference ${target.reference} is not derived from secret`);
        }
        return formatVoid(target, "secret", authority.secret);
    }
    const proof = await authority.signVoid(paymentId);
    if (authority.address === target.payer.toLowerCase())
        return formatVoid({ ...target, signature: "0".repeat(128) }, "payer", proof);
    if (authority.address === target.payee.toLowerCase())
        return formatVoid(target, "payee", proof);
    throw new RangeError(`the key of ${authority.address} is neither the payer's nor the payee's`);
}
