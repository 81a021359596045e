// A proof of knowledge of a signature (R, S): R, and an Ed25519 signature with the private scalar 8S.
import { decodeAddress } from "./address.js";
import { type Bytes, computeHash, concatenateBytes, encodeText } from "./bytes.js";
import { Key } from "./payment.js";
import { GROUP_ORDER, computeChallenge, decodeInteger, deriveProofKey, encodeInteger, verifyByZip215 } from "./zip215.js";

const NONCE_DOMAIN = encodeText("voltra/signature-proof/1");

/**
 * Returns a proof of signature that is bound to message, or undefined if that is no valid signature of signedMessage.
 * Each signature must be used with only one message: the nonce is a clamped scalar, and so each proof can reveal one bit of S.
 */
export async function proveSignature(publicKey: Bytes, signedMessage: Bytes, signature: Bytes, message: Bytes): Promise<Bytes | undefined> {
  const [commitment, response] = [signature.subarray(0, 32), decodeInteger(signature.subarray(32))];
  const proofKey = await deriveProofKey(commitment, publicKey, signedMessage);
  if (!proofKey || response >= GROUP_ORDER) return undefined;
  // The nonce is the private scalar of an Ed25519 seed, so WebCrypto performs the only point multiplication by a secret.
  const seed = await computeHash(NONCE_DOMAIN, signature, proofKey, message);
  const nonceCommitment = decodeAddress((await Key.importSeed(seed)).address);
  const nonce = (BigInt.asUintN(254, decodeInteger(new Uint8Array(await crypto.subtle.digest("SHA-512", seed)))) & ~7n) | (1n << 254n);
  const challenge = await computeChallenge(nonceCommitment, proofKey, message);
  const proof = concatenateBytes(nonceCommitment, encodeInteger((nonce + challenge * 8n * response) % GROUP_ORDER));
  return (await verifyByZip215(proofKey, message, proof)) ? concatenateBytes(commitment, proof) : undefined;
}
