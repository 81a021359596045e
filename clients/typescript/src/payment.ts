import { decodeAddress, encodeAddress } from "./address.js";
import { type Bytes, checkBytes, computeHash, concatenateBytes, decodeBase64, decodeHex, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { SaleMismatchError } from "./errors.js";
import { MAX_REPLACED_COUNT, RANGED_FIELD_NAMES, type RangedFields, TRANSFER_KIND, encodeRangedFields, formatSequenceFields, parseSequenceFields } from "./ranged.js";
import { checkExpiry, checkUint64, formatTime, parseTime, parseUint64 } from "./values.js";
import { verifyByZip215 } from "./zip215.js";

/** What a shop expects a payment to be. */
export interface Sale {
  payee: string;
  /** Minor units, at least 1. */
  amount: bigint;
  /** 32 hex digits, unique to the sale. */
  reference: string;
  /** That of the request. With it, validators that had been replaced before the request cannot prove a payment. */
  lastEpoch?: number;
  /** Any amount from this one on pays the sale, as with a tip. amount is then the default, or 0 if the payer must choose one. */
  minAmount?: bigint;
  /** Each payment is a further purchase, as with a printed code. A submission or a wait then requires the option start. */
  isReusable?: boolean;
}

/** The signed fields of a payment. */
export interface Payment extends Pick<Sale, "payee" | "amount" | "reference"> {
  payer: string;
  /** The coin. In a ranged payment, it is the lowest that validators can choose. */
  sequence: bigint;
  /** Unix seconds. */
  expiresAt: number;
  /** It is present in a payment of version 2. */
  ranged?: RangedFields;
}

/** A request with lastEpoch gives a ranged payment, whose sequence is 0 by default. Any other needs the exact sequence. */
export type FieldsToSign = Sale & { expiresAt: number; lastEpoch?: number; sequence?: bigint };

export interface SignedPayment extends Payment {
  /** 128 hex digits. */
  signature: string;
  /** The key that has signed, if it has replaced that of the payer. Only validators know whether it has. */
  signer?: string;
  /** It is present in a payment of a reserve. */
  credentials?: ReserveCredentials;
}

/** The terms of a reserve that its payment does not name otherwise, and the rest of a capture's voucher. They are outside the payment ID. */
export interface ReserveCredentials {
  owner?: string;
  operator?: string;
  voucherKey?: string;
  voucherAmount?: bigint;
  voucherSignature?: string;
}

const DOMAIN = encodeText("voltra/payment/1");
const RANGED_DOMAIN = encodeText("voltra/payment/2");
const REQUEST_DOMAIN = encodeText("voltra/request/1");
export const VOID_DOMAIN = encodeText("voltra/void/1");
export const ZERO_REFERENCE = "0".repeat(32);
const PKCS8_PREFIX = decodeHex("302e020100300506032b657004220420", 16, "prefix");
const FIELD_NAMES = ["payer", "payee", "amount", "expires_at", "reference", "signature"];
/** The required credentials of each kind of payment of a reserve. */
const CREDENTIAL_NAMES = new Map([["lock", ["owner", "operator"]], ["capture", ["owner", "voucher_amount", "voucher_signature"]], ["release", ["operator"]]]);

function encodeRequestFields(payment: Payment, minAmount = 1n): Bytes {
  return concatenateBytes(
    decodeAddress(payment.payee),
    encodeUint64(checkUint64(payment.amount, minAmount, "amount")),
    encodeUint64(BigInt(checkExpiry(payment.expiresAt))),
    decodeHex(payment.reference, 16, "reference"),
  );
}

function encodeFields(payment: Payment, minAmount = 1n): Bytes {
  const sequence = encodeUint64(checkUint64(payment.sequence, 0n, "sequence"));
  return concatenateBytes(decodeAddress(payment.payer), sequence, encodeRequestFields(payment, minAmount), payment.ranged ? encodeRangedFields(payment.ranged) : []);
}

function encodeSpend(networkId: string, spend: Payment, minAmount: bigint): Bytes {
  return concatenateBytes(spend.ranged ? RANGED_DOMAIN : DOMAIN, decodeHex(networkId, 32, "networkId"), encodeFields(spend, minAmount));
}

/** Returns the signed bytes. It throws a RangeError if a field is invalid. */
export function encodePayment(networkId: string, payment: Payment): Bytes {
  return encodeSpend(networkId, payment, 1n);
}

/** Returns the hex by which a later payment of the same payer replaces a ranged payment. */
export async function computeRequestKey(payment: Payment, { lastEpoch }: RangedFields): Promise<string> {
  const epochBytes = encodeUint64(BigInt(lastEpoch));
  const digest = await computeHash(REQUEST_DOMAIN, [TRANSFER_KIND], decodeAddress(payment.payer), encodeRequestFields(payment), epochBytes);
  return encodeHex(concatenateBytes(digest.subarray(0, 16), epochBytes));
}

/** Returns the payment ID in hex. */
export async function computePaymentId(networkId: string, payment: Payment): Promise<string> {
  return encodeHex(await computeHash(encodePayment(networkId, payment)));
}

/** Is computePaymentId for an entry of the ledger, which can be a void. */
export async function computeSpendId(networkId: string, spend: Payment): Promise<string> {
  return encodeHex(await computeHash(encodeSpend(networkId, spend, 0n)));
}

/**
 * Returns the ID of the payment or void that a response names as the rival of refused. It throws a RangeError if that is malformed.
 * The ID of a ranged rival does not cover its coin, so the caller must check the sequence of its receipt.
 */
export async function computeRivalId(networkId: string, refused: Payment, rival: Record<string, unknown>): Promise<string> {
  if (refused.ranged) throw new RangeError("a rival refuses no ranged payment, which can spend a later coin");
  const spend = {
    ...parseSequenceFields({ ...rival, sequence: `${refused.sequence}` }), payer: refused.payer, payee: `${rival.payee}`,
    amount: parseUint64(rival.amount, "amount"), expiresAt: parseTime(`${rival.expires_at}`), reference: `${rival.reference}`,
  };
  const rivalId = await computeSpendId(networkId, spend);
  if (rivalId === (await computePaymentId(networkId, refused))) throw new RangeError("the rival is the payment itself");
  return rivalId;
}

/** Checks the signature as a validator does. It takes milliseconds. */
export async function hasValidSignature(networkId: string, signed: SignedPayment): Promise<boolean> {
  const { payer, payee, ranged, credentials } = signed;
  const authorizer = !ranged?.kind ? payer : ranged.kind === "lock" ? credentials?.owner : payee;
  return verifyByZip215(decodeAddress(signed.signer ?? authorizer ?? payer), await computeHash(encodePayment(networkId, signed)), decodeHex(signed.signature, 64, "signature"));
}

/** Returns the JSON that the HTTP API accepts. */
export function formatPayment(signed: SignedPayment): string {
  encodeFields(signed);
  const { payer, payee, amount, expiresAt, reference, signature, signer, credentials: { owner, operator, voucherKey, voucherAmount, voucherSignature } = {} } = signed;
  return JSON.stringify({
    payer, ...formatSequenceFields(signed), payee, amount: `${amount}`, expires_at: formatTime(expiresAt), reference, signature, signer,
    owner, operator, voucher_key: voucherKey, voucher_amount: voucherAmount?.toString(), voucher_signature: voucherSignature,
  });
}

function parseCredentials({ owner, operator, voucher_key, voucher_amount, voucher_signature }: Record<string, string | undefined>): ReserveCredentials {
  const parseAddress = (text: string) => encodeAddress(decodeAddress(text));
  return {
    ...(owner && { owner: parseAddress(owner) }), ...(operator && { operator: parseAddress(operator) }), ...(voucher_key && { voucherKey: parseAddress(voucher_key) }),
    ...(voucher_amount && { voucherAmount: parseUint64(voucher_amount, "voucher_amount") }),
    ...(voucher_signature && { voucherSignature: encodeHex(decodeHex(voucher_signature, 64, "voucher_signature")) }),
  };
}

/** Parses the JSON of a signed payment. It does not check the signature. */
export function parsePayment(json: string): SignedPayment {
  const { payment_id: _, ...fields } = JSON.parse(json) ?? {};
  const credentialNames = CREDENTIAL_NAMES.get(fields.kind);
  const optionalNames = credentialNames ? ["signer", "voucher_key"] : ["signer"];
  const names = [...FIELD_NAMES, ...(credentialNames ?? []), ...("kind" in fields ? RANGED_FIELD_NAMES.filter((name) => name !== "replaces" || name in fields) : ["sequence"]), ...optionalNames.filter((name) => name in fields)];
  const unknown = Object.keys(fields).find((name) => !names.includes(name));
  if (unknown !== undefined) throw new RangeError(`${JSON.stringify(unknown)} is an unknown field`);
  const missing = names.find((name) => typeof fields[name] !== "string");
  if (missing) throw new RangeError(`${missing} is missing or is not a JSON string`);
  const signed: SignedPayment = {
    payer: encodeAddress(decodeAddress(fields.payer)),
    ...parseSequenceFields(fields),
    payee: encodeAddress(decodeAddress(fields.payee)),
    amount: parseUint64(fields.amount, "amount"),
    expiresAt: parseTime(fields.expires_at),
    reference: fields.reference.toLowerCase(),
    signature: encodeHex(decodeHex(fields.signature, 64, "signature")),
  };
  if (signed.ranged?.kind) signed.credentials = parseCredentials(fields);
  if ("signer" in fields) signed.signer = encodeAddress(decodeAddress(fields.signer));
  encodeFields(signed);
  return signed;
}

export function acceptsAmount({ amount, minAmount }: Sale, paidAmount: bigint): boolean {
  return minAmount === undefined ? paidAmount === amount : paidAmount >= checkUint64(minAmount, 1n, "minAmount");
}

/** Throws a SaleMismatchError unless payment has the payee, amount and reference of sale. */
export function checkSale(payment: Payment, sale: Sale): void {
  if (sale.minAmount !== undefined && !acceptsAmount(sale, payment.amount)) throw new SaleMismatchError(`payment has the amount ${payment.amount}, expected at least ${sale.minAmount}`);
  for (const field of sale.minAmount === undefined ? (["payee", "amount", "reference"] as const) : (["payee", "reference"] as const)) {
    if (`${payment[field]}`.toLowerCase() !== `${sale[field]}`.toLowerCase()) {
      throw new SaleMismatchError(`payment has the ${field} ${payment[field]}, expected ${sale[field]}`);
    }
  }
}

/** Returns a random reference. */
export function createReference(): string {
  return encodeHex(crypto.getRandomValues(new Uint8Array(16)));
}

/** An Ed25519 key that stays elsewhere, as in an HSM or in a CryptoKey that is not extractable. */
export interface Signer {
  /** The public key, as encodeAddress returns it. */
  address: string;
  /** Returns the Ed25519 signature of message. */
  signMessage(message: Bytes): Promise<Uint8Array>;
}

/** The private key of an account. */
export class Key {
  readonly #signMessage: Signer["signMessage"];

  /** publicKey has the form of an address. It differs from address only after withAccount. */
  private constructor(signMessage: Signer["signMessage"], readonly publicKey: string, readonly address = publicKey) {
    this.#signMessage = signMessage;
  }

  /** Returns a key that stays with signer. It verifies each signature. */
  static wrapSigner(signer: Signer): Key {
    const publicKey = decodeAddress(signer.address);
    return new Key(async (message) => {
      const signature = new Uint8Array(await signer.signMessage(message));
      if (signature.length !== 64 || !(await verifyByZip215(publicKey, message, signature))) throw new Error(`the signer has returned an invalid signature for key ${signer.address}`);
      return signature;
    }, encodeAddress(publicKey));
  }

  /** Returns the same key as the signer of an account whose own key it has replaced. */
  withAccount(address: string): Key {
    return new Key(this.#signMessage, this.publicKey, encodeAddress(decodeAddress(address)));
  }

  /** The signer field of what this key signs. */
  get signer(): string | undefined {
    return this.publicKey === this.address ? undefined : this.publicKey;
  }

  /** Imports a 32-byte Ed25519 seed. */
  static async importSeed(seed: Uint8Array): Promise<Key> {
    checkBytes(seed, 32, "seed");
    const privateKey = await crypto.subtle.importKey("pkcs8", concatenateBytes(PKCS8_PREFIX, seed), "Ed25519", true, ["sign"]);
    const { x } = await crypto.subtle.exportKey("jwk", privateKey);
    return new Key(async (message) => new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, message)), encodeAddress(decodeBase64(x!.replaceAll("-", "+").replaceAll("_", "/"))));
  }

  /** Returns the publicly known key of a funded devnet wallet. */
  static async deriveTestWallet(index: number): Promise<Key> {
    if (!Number.isSafeInteger(index) || index < 0) throw new RangeError("index must be an integer of at least 0");
    return Key.importSeed(await computeHash(encodeText("voltra-devnet-wallet"), encodeUint64(BigInt(index))));
  }

  /**
   * Signs a payment. The ledger settles a request with lastEpoch once for each payer, so signing it again is safe. When that payment applies,
   * it cancels the unpaid ones of replaces, up to four ranged payments of this key. Store any other payment before you send it:
   * another with its sequence number is a rival.
   */
  async signPayment(networkId: string, fields: FieldsToSign, { replaces = [] }: { replaces?: readonly Payment[] } = {}): Promise<SignedPayment> {
    const { sequence, payee, amount, expiresAt, reference, lastEpoch = (fields as Payment).ranged?.lastEpoch } = fields;
    if (!acceptsAmount(fields, amount)) throw new RangeError(`amount is ${amount}, expected the payer's choice of at least ${fields.minAmount}`);
    if (fields.isReusable && !expiresAt) throw new RangeError("a reusable request has no expiry, so the payer must set expiresAt");
    if (lastEpoch === undefined && (sequence === undefined || replaces.length > 0)) throw new RangeError("a request without lastEpoch requires a sequence, and replaces no payment");
    if (replaces.length > MAX_REPLACED_COUNT || replaces.some(({ ranged, payer }) => !ranged || payer !== this.address)) {
      throw new RangeError(`replaces must hold at most ${MAX_REPLACED_COUNT} ranged payments of this key`);
    }
    const payment: Payment = { payer: this.address, sequence: sequence ?? 0n, payee, amount, expiresAt, reference };
    if (lastEpoch !== undefined) {
      const keys = await Promise.all(replaces.map((replaced) => computeRequestKey(replaced, replaced.ranged!)));
      payment.ranged = { lastEpoch, nonce: crypto.getRandomValues(new Uint16Array(1))[0]!, replaces: keys.join("") };
    }
    return this.signFields(networkId, payment);
  }

  /** Signs exactly these fields. Wallet calls it. */
  async signFields(networkId: string, fields: Omit<Payment, "payer">): Promise<SignedPayment> {
    return this.signForPayer(networkId, { ...fields, payer: this.address });
  }

  /** Is signFields for any payer, such as a reserve of this key's account. */
  async signForPayer(networkId: string, payment: Payment): Promise<SignedPayment> {
    return { ...payment, signature: await this.#signHash(encodePayment(networkId, payment)), ...(this.signer && { signer: this.signer }) };
  }

  /** Returns the proof that this key cancels a payment. Client.cancelPayment calls it. */
  async signVoid(paymentId: string): Promise<string> {
    return this.#signHash(VOID_DOMAIN, decodeHex(paymentId, 32, "paymentId"));
  }

  /** Signs the authorization of a read. ReadAccess calls it. The message exceeds 32 bytes, so it is no payment ID. */
  async signText(domain: "history/2" | "grant/1", text: string): Promise<string> {
    const message = encodeText(`voltra/${domain} ${text}`);
    if (message.length <= 32) throw new RangeError("text must start with a network ID");
    return encodeHex(await this.#signMessage(message));
  }

  /** Signs the fields of a voucher or an endorsement. signVoucher and signEndorsement call it. */
  async signReserveFields(domain: "voucher/1" | "endorsement/1", fields: Bytes): Promise<string> {
    return this.#signHash(encodeText(`voltra/${domain}`), fields);
  }

  async #signHash(...parts: Bytes[]): Promise<string> {
    return encodeHex(await this.#signMessage(await computeHash(...parts)));
  }
}
