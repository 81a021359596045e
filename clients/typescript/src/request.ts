import { decodeAddress, encodeAddress } from "./address.js";
import { decodeHex, encodeHex } from "./bytes.js";
import type { Sale } from "./payment.js";
import { checkExpiry, checkUint64, formatAmount, formatTime, parseAmount, parseTime } from "./values.js";

/** What a shop asks a customer to pay. */
export interface PaymentRequest extends Sale {
  /** Unix seconds. */
  expiresAt: number;
}

/** Returns voltra:ADDRESS?amount=3.50&reference=HEX&expires_at=TIME. */
export function formatRequest({ payee, amount, reference, expiresAt }: PaymentRequest): string {
  decodeAddress(payee);
  decodeHex(reference, 16, "reference");
  return `voltra:${payee}?amount=${formatAmount(checkUint64(amount, 1n, "amount"))}&reference=${reference}&expires_at=${formatTime(checkExpiry(expiresAt))}`;
}

/** The inverse of formatRequest. Each parameter must occur once, and no other. White space around uri is ignored. */
export function parseRequest(uri: string): PaymentRequest {
  const match = /^voltra:([^?]*)\?(.*)$/i.exec(uri.trim());
  if (!match) throw new RangeError("a payment request must have the form voltra:ADDRESS?PARAMETERS");
  // RFC 3986 gives "+" no special meaning, and a time offset contains it.
  const parameters = new URLSearchParams(match[2]!.replaceAll("+", "%2B"));
  const [amount, reference, expiresAt] = ["amount", "reference", "expires_at"].map((name) => parameters.get(name));
  if (parameters.size !== 3 || !amount || !reference || !expiresAt) {
    throw new RangeError("a payment request must have exactly the parameters amount, reference and expires_at");
  }
  return {
    payee: encodeAddress(decodeAddress(match[1]!)),
    amount: parseAmount(amount),
    reference: encodeHex(decodeHex(reference, 16, "reference")),
    expiresAt: parseTime(expiresAt),
  };
}
