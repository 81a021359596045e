// A void is a rival that moves no money. Once it is final, its target is refused for ever.
import { decodeAddress } from "./address.js";
import { computeHash, decodeHex, encodeHex, encodeText } from "./bytes.js";
import { OutcomeUnknownError } from "./errors.js";
import { Key, type SignedPayment, VOID_DOMAIN, formatPayment } from "./payment.js";
import { proveSignature } from "./signature_proof.js";

const REFERENCE_KEY_DOMAIN = encodeText("voltra/reference/2");
/** Starts each result of createSecret. It carries the format version. */
const KEY_SECRET_PREFIX = encodeText("voltra/2");
const SECRET_SIZE = 32;
export const ZERO_SIGNATURE = "0".repeat(128);

/** The key of the payer or of the payee, or the secret of the reference. */
export type CancelAuthority = Key | { secret: string };

/** Returns 64 hex digits, of which the last 48 are random. Whoever knows them can cancel a payment whose reference is derived from them. */
export function createSecret(): string {
  const secret = crypto.getRandomValues(new Uint8Array(SECRET_SIZE));
  secret.set(KEY_SECRET_PREFIX);
  return encodeHex(secret);
}

/** Returns the reference of a request that a till can cancel without the payee's key. */
export async function deriveReference(secret: string): Promise<string> {
  const seed = decodeHex(secret, SECRET_SIZE, "secret");
  return encodeHex((await computeHash(REFERENCE_KEY_DOMAIN, decodeAddress((await Key.importSeed(seed)).address))).subarray(0, 16));
}

function formatVoid(target: SignedPayment, authority: string, proof?: string, signatureProof?: string, payeeSigner?: string): string {
  return JSON.stringify({ payment: { ...JSON.parse(formatPayment(target)), payee_signer: payeeSigner }, authority, proof, signature_proof: signatureProof });
}

/** Returns the body of a void that validators accept only if nothing that they know can fund target. */
export function formatUnpayableVoid(target: SignedPayment): string {
  return formatVoid(target, "unpayable");
}

async function proveAuthority(target: SignedPayment, paymentId: string, authority: CancelAuthority): Promise<[name: string, proof: string]> {
  if ("secret" in authority) {
    const [seed, reference] = [decodeHex(authority.secret, SECRET_SIZE, "secret"), target.reference.toLowerCase()];
    if ((await deriveReference(authority.secret)) !== reference) throw new RangeError(`the reference ${target.reference} is not derived from secret`);
    const key = await Key.importSeed(seed);
    return ["reference_key", encodeHex(decodeAddress(key.address)) + (await key.signVoid(paymentId))];
  }
  const role = (["payer", "payee"] as const).find((field) => authority.address === target[field].toLowerCase());
  if (!role) throw new RangeError(`the key of ${authority.address} is neither the payer's nor the payee's`);
  return [role, await authority.signVoid(paymentId)];
}

/**
 * Returns the body of a void of target. It omits the signature of target, with which a gateway could charge it. It throws
 * a RangeError if authority cannot cancel target, and an OutcomeUnknownError if it needs that signature and that is invalid.
 */
export async function formatAuthorizedVoid(target: SignedPayment, paymentId: string, authority: CancelAuthority): Promise<string> {
  const [name, proof] = await proveAuthority(target, paymentId, authority);
  const unsigned = { ...target, signature: ZERO_SIGNATURE };
  const signer = "secret" in authority ? undefined : authority.signer;
  if (name === "payer") return formatVoid({ ...unsigned, signer }, name, proof);
  const id = decodeHex(paymentId, 32, "paymentId");
  const signatureProof = await proveSignature(decodeAddress(target.signer ?? target.payer), id, decodeHex(target.signature, 64, "signature"), await computeHash(VOID_DOMAIN, id));
  if (!signatureProof) throw new OutcomeUnknownError(paymentId, "its signature is invalid on this network, but a copy with a valid one can be final", "invalid_signature");
  return formatVoid(unsigned, name, proof, encodeHex(signatureProof), signer);
}
