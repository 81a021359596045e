import { decodeAddress, encodeAddress } from "./address.js";
import { type Bytes, checkBytes, computeHash, concatenateBytes, decodeBase64, decodeHex, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { SaleMismatchError } from "./errors.js";
import { checkExpiry, checkUint64, formatTime, parseTime, parseUint64 } from "./values.js";
import { verifyByZip215 } from "./zip215.js";

/** What a shop expects a payment to be. */
export interface Sale {
  payee: string;
  /** Minor units, at least 1. */
  amount: bigint;
  /** 32 hex digits, unique to the sale. */
  reference: string;
}

/** The signed fields of a payment. */
export interface Payment extends Sale {
  payer: string;
  sequence: bigint;
  /** Unix seconds. */
  expiresAt: number;
}

export interface SignedPayment extends Payment {
  /** 128 hex digits. */
  signature: string;
}

const DOMAIN = encodeText("voltra/payment/1");
export const VOID_DOMAIN = encodeText("voltra/void/1");
const PKCS8_PREFIX = decodeHex("302e020100300506032b657004220420", 16, "prefix");
const FIELD_NAMES = ["payer", "sequence", "payee", "amount", "expires_at", "reference", "signature"] as const;

function encodeFields(payment: Payment, minAmount = 1n): Bytes {
  return concatenateBytes(
    decodeAddress(payment.payer),
    encodeUint64(checkUint64(payment.sequence, 0n, "sequence")),
    decodeAddress(payment.payee),
    encodeUint64(checkUint64(payment.amount, minAmount, "amount")),
    encodeUint64(BigInt(checkExpiry(payment.expiresAt))),
    decodeHex(payment.reference, 16, "reference"),
  );
}

/** Returns the 152 signed bytes. It throws a RangeError if a field is invalid. */
export function encodePayment(networkId: string, payment: Payment): Bytes {
  return concatenateBytes(DOMAIN, decodeHex(networkId, 32, "networkId"), encodeFields(payment));
}

/** Returns the payment ID in hex. */
export async function computePaymentId(networkId: string, payment: Payment): Promise<string> {
  return encodeHex(await computeHash(encodePayment(networkId, payment)));
}

/** Returns the ID of the payment or void that a response names as the rival of refused. It throws a RangeError if that is malformed. */
export async function computeRivalId(networkId: string, refused: Payment, rival: Record<string, unknown>): Promise<string> {
  const spend = { ...refused, payee: `${rival.payee}`, amount: parseUint64(rival.amount, "amount"), expiresAt: parseTime(`${rival.expires_at}`), reference: `${rival.reference}` };
  const rivalId = encodeHex(await computeHash(DOMAIN, decodeHex(networkId, 32, "networkId"), encodeFields(spend, 0n)));
  if (rivalId === (await computePaymentId(networkId, refused))) throw new RangeError("the rival is the payment itself");
  return rivalId;
}

/** Checks the payer's signature as a validator does. It takes milliseconds. */
export async function hasValidSignature(networkId: string, signed: SignedPayment): Promise<boolean> {
  return verifyByZip215(decodeAddress(signed.payer), await computeHash(encodePayment(networkId, signed)), decodeHex(signed.signature, 64, "signature"));
}

/** Returns the JSON that the HTTP API accepts. */
export function formatPayment(signed: SignedPayment): string {
  encodeFields(signed);
  const { payer, sequence, payee, amount, expiresAt, reference, signature } = signed;
  return JSON.stringify({ payer, sequence: `${sequence}`, payee, amount: `${amount}`, expires_at: formatTime(expiresAt), reference, signature });
}

/** Parses the JSON of a signed payment. It does not check the signature. */
export function parsePayment(json: string): SignedPayment {
  const { payment_id: _, ...fields } = JSON.parse(json) ?? {};
  const unknown = Object.keys(fields).find((name) => !FIELD_NAMES.some((known) => known === name));
  if (unknown !== undefined) throw new RangeError(`${JSON.stringify(unknown)} is an unknown field`);
  const missing = FIELD_NAMES.find((name) => typeof fields[name] !== "string");
  if (missing) throw new RangeError(`${missing} is missing or is not a JSON string`);
  const signed: SignedPayment = {
    payer: encodeAddress(decodeAddress(fields.payer)),
    sequence: parseUint64(fields.sequence, "sequence"),
    payee: encodeAddress(decodeAddress(fields.payee)),
    amount: parseUint64(fields.amount, "amount"),
    expiresAt: parseTime(fields.expires_at),
    reference: fields.reference.toLowerCase(),
    signature: encodeHex(decodeHex(fields.signature, 64, "signature")),
  };
  encodeFields(signed);
  return signed;
}

/** Throws a SaleMismatchError unless payment has the payee, amount and reference of sale. */
export function checkSale(payment: Payment, sale: Sale): void {
  for (const field of ["payee", "amount", "reference"] as const) {
    if (`${payment[field]}`.toLowerCase() !== `${sale[field]}`.toLowerCase()) {
      throw new SaleMismatchError(`payment has the ${field} ${payment[field]}, expected ${sale[field]}`);
    }
  }
}

/** Returns a random reference. */
export function createReference(): string {
  return encodeHex(crypto.getRandomValues(new Uint8Array(16)));
}

/** The private key of an account. */
export class Key {
  readonly #privateKey: CryptoKey;

  private constructor(privateKey: CryptoKey, readonly address: string) {
    this.#privateKey = privateKey;
  }

  /** Imports a 32-byte Ed25519 seed. */
  static async importSeed(seed: Uint8Array): Promise<Key> {
    checkBytes(seed, 32, "seed");
    const privateKey = await crypto.subtle.importKey("pkcs8", concatenateBytes(PKCS8_PREFIX, seed), "Ed25519", true, ["sign"]);
    const { x } = await crypto.subtle.exportKey("jwk", privateKey);
    return new Key(privateKey, encodeAddress(decodeBase64(x!.replaceAll("-", "+").replaceAll("_", "/"))));
  }

  /** Returns the publicly known key of a funded devnet wallet. */
  static async deriveTestWallet(index: number): Promise<Key> {
    if (!Number.isSafeInteger(index) || index < 0) throw new RangeError("index must be an integer of at least 0");
    return Key.importSeed(await computeHash(encodeText("voltra-devnet-wallet"), encodeUint64(BigInt(index))));
  }

  /** Signs a payment. Store it before you send it: another payment with its sequence number is a rival. */
  async signPayment(networkId: string, fields: Omit<Payment, "payer">): Promise<SignedPayment> {
    const { sequence, payee, amount, expiresAt, reference } = fields;
    const payment = { payer: this.address, sequence, payee, amount, expiresAt, reference };
    return { ...payment, signature: await this.#signHash(encodePayment(networkId, payment)) };
  }

  /** Returns the proof that this key cancels a payment. Client.cancelPayment calls it. */
  async signVoid(paymentId: string): Promise<string> {
    return this.#signHash(VOID_DOMAIN, decodeHex(paymentId, 32, "paymentId"));
  }

  async #signHash(...parts: Bytes[]): Promise<string> {
    return encodeHex(new Uint8Array(await crypto.subtle.sign("Ed25519", this.#privateKey, await computeHash(...parts))));
  }
}
