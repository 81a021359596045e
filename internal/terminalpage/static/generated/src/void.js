import { decodeAddress } from "./address.js";
import { computeHash, decodeHex, encodeHex, encodeText } from "./bytes.js";
import { OutcomeUnknownError } from "./errors.js";
import { Key, VOID_DOMAIN, formatPayment } from "./payment.js";
import { proveSignature } from "./signature_proof.js";
const REFERENCE_KEY_DOMAIN = encodeText("voltra/reference/2");
const KEY_SECRET_PREFIX = encodeText("voltra/2");
const SECRET_SIZE = 32;
export const ZERO_SIGNATURE = "0".repeat(128);
export function createSecret() {
    const secret = crypto.getRandomValues(new Uint8Array(SECRET_SIZE));
    secret.set(KEY_SECRET_PREFIX);
    return encodeHex(secret);
}
export async function deriveReference(secret) {
    const seed = decodeHex(secret, SECRET_SIZE, "secret");
    return encodeHex((await computeHash(REFERENCE_KEY_DOMAIN, decodeAddress((await Key.importSeed(seed)).address))).subarray(0, 16));
}
function formatVoid(target, authority, proof, signatureProof, payeeSigner) {
    return JSON.stringify({ payment: { ...JSON.parse(formatPayment(target)), payee_signer: payeeSigner }, authority, proof, signature_proof: signatureProof });
}
export function formatUnpayableVoid(target) {
    return formatVoid(target, "unpayable");
}
async function proveAuthority(target, paymentId, authority) {
    if ("secret" in authority) {
        const [seed, reference] = [decodeHex(authority.secret, SECRET_SIZE, "secret"), target.reference.toLowerCase()];
        if ((await deriveReference(authority.secret)) !== reference)
            throw new RangeError(`the reference ${target.reference} is not derived from secret`);
        const key = await Key.importSeed(seed);
        return ["reference_key", encodeHex(decodeAddress(key.address)) + (await key.signVoid(paymentId))];
    }
    const role = ["payer", "payee"].find((field) => authority.address === target[field].toLowerCase());
    if (!role)
        throw new RangeError(`the key of ${authority.address} is neither the payer's nor the payee's`);
    return [role, await authority.signVoid(paymentId)];
}
export async function formatAuthorizedVoid(target, paymentId, authority) {
    const [name, proof] = await proveAuthority(target, paymentId, authority);
    const unsigned = { ...target, signature: ZERO_SIGNATURE };
    const signer = "secret" in authority ? undefined : authority.signer;
    if (name === "payer")
        return formatVoid({ ...unsigned, signer }, name, proof);
    const id = decodeHex(paymentId, 32, "paymentId");
    const signatureProof = await proveSignature(decodeAddress(target.signer ?? target.payer), id, decodeHex(target.signature, 64, "signature"), await computeHash(VOID_DOMAIN, id));
    if (!signatureProof)
        throw new OutcomeUnknownError(paymentId, "its signature is invalid on this network, but a copy with a valid one can be final", "invalid_signature");
    return formatVoid(unsigned, name, proof, encodeHex(signatureProof), signer);
}
