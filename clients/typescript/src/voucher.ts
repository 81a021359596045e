// Vouchers of a reserve, and the endorsements that they carry. docs/formats/reserve.md has the bytes.
import { decodeAddress, encodeAddress } from "./address.js";
import { type Bytes, computeHash, concatenateBytes, decodeBase64, decodeHex, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import type { Key } from "./payment.js";
import { checkUint64 } from "./values.js";
import { isValidKey, verifyByZip215 } from "./zip215.js";

/** The terms of a reserve, as addresses. */
export interface Reserve {
  owner: string;
  operator: string;
  voucherKey: string;
}

export interface VoucherFields {
  /** From 0 to 65535. The ledger captures each number once, and each 32 from a multiple of 32 on must have one deadline until that has passed. */
  number: number;
  /** Minor units. The operator can capture up to this. */
  amount: bigint;
  /** That of the reader's request. */
  reference: string;
}

/** A voucher is not a payment, and is never final. */
export interface Voucher extends Reserve, VoucherFields {
  /** The deadline of the endorsement, in Unix seconds. */
  expiresAt: number;
  signature: string;
}

/** An operator's statement that a reserve holds amount and is locked until deadline. */
export interface Endorsement {
  amount: bigint;
  deadline: number;
  key: string;
  signature: string;
}

export interface EndorsedVoucher extends Voucher {
  endorsement: Endorsement;
}

const [VOUCHER_PREFIX, VOUCHER_SIZE] = ["voltra-voucher:", 306];
const [ENDORSEMENT_PREFIX, ENDORSEMENT_SIZE] = ["voltra-endorsement:", 112];
export const MAX_DEADLINE = 2 ** 32 - 1;

function encodeToken(prefix: string, ...parts: Bytes[]): string {
  return prefix + btoa(String.fromCharCode(...concatenateBytes(...parts))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

function decodeToken(prefix: string, size: number, text: string): Bytes {
  const length = Math.ceil((4 * size) / 3);
  const [, digits] = new RegExp(`^${prefix}([\\w-]{${length}})$`).exec(`${text}`.trim()) ?? [];
  if (!digits) throw new RangeError(`the text must be "${prefix}" and ${length} base64url characters`);
  return decodeBase64(digits.replaceAll("-", "+").replaceAll("_", "/"));
}

function encodeTerms({ owner, operator, voucherKey }: Reserve): Bytes {
  return concatenateBytes(decodeAddress(owner), decodeAddress(operator), decodeAddress(voucherKey));
}

function encodeAmountAndDeadline(amount: bigint, deadline: number): Bytes {
  if (!Number.isInteger(deadline) || deadline < 0 || deadline > MAX_DEADLINE) throw new RangeError(`the deadline must be an integer from 0 to ${MAX_DEADLINE}`);
  return concatenateBytes(encodeUint64(checkUint64(amount, 1n, "amount")), encodeUint64(BigInt(deadline)));
}

function encodeVoucherFields({ number, amount, reference }: VoucherFields, expiresAt: number): Bytes {
  if (number !== (number & 0xffff)) throw new RangeError("number must be an integer from 0 to 65535");
  return concatenateBytes([number >> 8, number & 255], encodeAmountAndDeadline(amount, expiresAt), decodeHex(reference, 16, "reference"));
}

/** Returns the signed bytes that follow the domain. */
async function encodeSignedFields(networkId: string, reserve: Reserve, fields: Bytes): Promise<Bytes> {
  return concatenateBytes(decodeHex(networkId, 32, "networkId"), decodeAddress(await computeReserveAddress(reserve)), fields);
}

/** Returns the address of the reserve's account. A payment to it is a deposit. */
export async function computeReserveAddress(reserve: Reserve): Promise<string> {
  return encodeAddress(await computeHash(encodeText("voltra/reserve/1"), encodeTerms(reserve)));
}

/** Returns an operator's statement that the reserve holds amount and is locked until deadline. Client.endorseReserve verifies both first. */
export async function signEndorsement(networkId: string, key: Key, reserve: Reserve, amount: bigint, deadline: number): Promise<string> {
  const fields = encodeAmountAndDeadline(amount, deadline);
  const signature = await key.signReserveFields("endorsement/1", await encodeSignedFields(networkId, reserve, fields));
  return encodeToken(ENDORSEMENT_PREFIX, fields, decodeAddress(key.publicKey), decodeHex(signature, 64, "signature"));
}

/**
 * Returns the text of a voucher for a reader's request, without a connection. key is that of the reserve's owner.
 * A number that is signed twice is a loss for the operator, so use ReserveWallet.signVoucher, which stores each.
 */
export async function signVoucher(networkId: string, key: Key, endorsement: string, request: VoucherFields & { payee: string }): Promise<string> {
  const [reserve, endorsed] = [{ owner: key.address, operator: request.payee, voucherKey: key.publicKey }, decodeToken(ENDORSEMENT_PREFIX, ENDORSEMENT_SIZE, endorsement)];
  const fields = encodeVoucherFields(request, decodeEndorsement(endorsed).deadline);
  const signature = await key.signReserveFields("voucher/1", await encodeSignedFields(networkId, reserve, fields));
  return encodeToken(VOUCHER_PREFIX, encodeTerms(reserve), fields, decodeHex(signature, 64, "signature"), endorsed);
}

function decodeEndorsement(bytes: Bytes): Endorsement {
  const view = new DataView(bytes.buffer, bytes.byteOffset);
  return { amount: view.getBigUint64(0), deadline: Number(view.getBigUint64(8)), key: encodeAddress(bytes.subarray(16, 48)), signature: encodeHex(bytes.subarray(48)) };
}

/** Decodes the text of an endorsement. It checks no signature. */
export function parseEndorsement(text: string): Endorsement {
  return decodeEndorsement(decodeToken(ENDORSEMENT_PREFIX, ENDORSEMENT_SIZE, text));
}

/** Decodes the text of a voucher. It checks no signature. */
export function parseVoucher(text: string): EndorsedVoucher {
  const bytes = decodeToken(VOUCHER_PREFIX, VOUCHER_SIZE, text);
  const view = new DataView(bytes.buffer);
  const [getAddress, getHex] = [(offset: number) => encodeAddress(bytes.subarray(offset, offset + 32)), (offset: number, size: number) => encodeHex(bytes.subarray(offset, offset + size))];
  const voucher = {
    owner: getAddress(0), operator: getAddress(32), voucherKey: getAddress(64), number: view.getUint16(96), amount: view.getBigUint64(98),
    expiresAt: Number(view.getBigUint64(106)), reference: getHex(114, 16), signature: getHex(130, 64),
    endorsement: decodeEndorsement(bytes.subarray(-ENDORSEMENT_SIZE)),
  };
  encodeVoucherFields(voucher, voucher.expiresAt);
  return voucher;
}

/** Accepts what a validator accepts. WebCrypto is much faster, but rejects some of that. */
async function verifySignature(publicKey: string, signature: string, domain: string, fields: Bytes): Promise<boolean> {
  const key = decodeAddress(publicKey);
  if (!isValidKey(key)) return false;
  const imported = await crypto.subtle.importKey("raw", key, "Ed25519", false, ["verify"]);
  const [signatureBytes, digest] = [decodeHex(signature, 64, "signature"), await computeHash(encodeText(`voltra/${domain}`), fields)];
  return (await crypto.subtle.verify("Ed25519", imported, signatureBytes, digest)) || verifyByZip215(key, digest, signatureBytes);
}

export async function hasValidEndorsement(networkId: string, reserve: Reserve, { amount, deadline, key, signature }: Endorsement): Promise<boolean> {
  return amount > 0n && verifySignature(key, signature, "endorsement/1", await encodeSignedFields(networkId, reserve, encodeAmountAndDeadline(amount, deadline)));
}

/** Checks both signatures, and that the voucher expires at the endorsed deadline. The caller decides whether it trusts endorsement.key. */
export async function hasValidSignatures(networkId: string, voucher: EndorsedVoucher): Promise<boolean> {
  const { endorsement, expiresAt } = voucher;
  return endorsement.deadline === expiresAt &&
    (await verifySignature(voucher.voucherKey, voucher.signature, "voucher/1", await encodeSignedFields(networkId, voucher, encodeVoucherFields(voucher, expiresAt)))) &&
    hasValidEndorsement(networkId, voucher, endorsement);
}
