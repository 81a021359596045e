// A void is a rival that moves no money. Once it is final, its target is refused for ever.
import { computeHash, decodeHex, encodeHex, encodeText } from "./bytes.js";
import { type Key, type SignedPayment, formatPayment } from "./payment.js";

const REFERENCE_DOMAIN = encodeText("voltra/reference/1");
const SECRET_SIZE = 32;

/** The key of the payer or of the payee, or the secret of the reference. */
export type CancelAuthority = Key | { secret: string };

/** Returns 64 random hex digits. Whoever knows them can cancel a payment whose reference is derived from them. */
export function createSecret(): string {
  return encodeHex(crypto.getRandomValues(new Uint8Array(SECRET_SIZE)));
}

/** Returns the reference of a request that a till can cancel without the payee's key. */
export async function deriveReference(secret: string): Promise<string> {
  return encodeHex((await computeHash(REFERENCE_DOMAIN, decodeHex(secret, SECRET_SIZE, "secret"))).subarray(0, 16));
}

function formatVoid(target: SignedPayment, authority: string, proof?: string): string {
  return JSON.stringify({ payment: JSON.parse(formatPayment(target)), authority, proof });
}

/** Returns the body of a void that validators accept only if nothing that they know can fund target. */
export function formatUnpayableVoid(target: SignedPayment): string {
  return formatVoid(target, "unpayable");
}

/** Returns the body of a void of target. It throws a RangeError if authority cannot cancel target. */
export async function formatAuthorizedVoid(target: SignedPayment, paymentId: string, authority: CancelAuthority): Promise<string> {
  if ("secret" in authority) {
    if ((await deriveReference(authority.secret)) !== target.reference.toLowerCase()) {
      throw new RangeError(`the reference ${target.reference} is not derived from secret`);
    }
    return formatVoid(target, "secret", authority.secret);
  }
  const proof = await authority.signVoid(paymentId);
  // The payer omits the payment's signature, which would let the gateway charge it.
  if (authority.address === target.payer.toLowerCase()) return formatVoid({ ...target, signature: "0".repeat(128) }, "payer", proof);
  if (authority.address === target.payee.toLowerCase()) return formatVoid(target, "payee", proof);
  throw new RangeError(`the key of ${authority.address} is neither the payer's nor the payee's`);
}
