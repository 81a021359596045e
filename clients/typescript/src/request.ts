import { decodeAddress, encodeAddress } from "./address.js";
import { decodeHex, encodeHex } from "./bytes.js";
import type { Sale } from "./payment.js";
import { checkLastEpoch, parseLastEpoch } from "./ranged.js";
import { checkExpiry, checkUint64, formatAmount, formatTime, parseAmount, parseTime } from "./values.js";

/** What a shop asks a customer to pay. */
export interface PaymentRequest extends Sale {
  /** Unix seconds. */
  expiresAt: number;
  /** The last epoch in which the request can be paid, from Client.computeLastEpoch. The ledger then settles it once for each payer. */
  lastEpoch?: number;
}

/** Returns voltra:ADDRESS?amount=3.50&reference=HEX&expires_at=TIME, and &last_epoch=N if there is one. */
export function formatRequest({ payee, amount, reference, expiresAt, lastEpoch }: PaymentRequest): string {
  decodeAddress(payee);
  decodeHex(reference, 16, "reference");
  const suffix = lastEpoch === undefined ? "" : `&last_epoch=${checkLastEpoch(lastEpoch)}`;
  return `voltra:${payee}?amount=${formatAmount(checkUint64(amount, 1n, "amount"))}&reference=${reference}&expires_at=${formatTime(checkExpiry(expiresAt))}${suffix}`;
}

/** The inverse of formatRequest. It ignores white space around uri, and an unknown parameter unless its name starts with "req-". */
export function parseRequest(uri: string): PaymentRequest {
  const match = /^voltra:([^?]*)\?(.*)$/i.exec(uri.trim());
  if (!match) throw new RangeError("a payment request must have the form voltra:ADDRESS?PARAMETERS");
  // RFC 3986 gives "+" no special meaning, and a time offset contains it.
  const parameters = new URLSearchParams(match[2]!.replaceAll("+", "%2B"));
  parameters.forEach((_, name) => {
    if (name.startsWith("req-")) throw new RangeError(`${JSON.stringify(name)} is an unknown parameter that a wallet must not ignore`);
  });
  const getParameter = (name: string) => {
    const values = parameters.getAll(name);
    if (values.length !== 1) throw new RangeError(`the parameter ${name} of a payment request occurs ${values.length} times, expected once`);
    return values[0]!;
  };
  return {
    payee: encodeAddress(decodeAddress(match[1]!)),
    amount: parseAmount(getParameter("amount")),
    reference: encodeHex(decodeHex(getParameter("reference"), 16, "reference")),
    expiresAt: parseTime(getParameter("expires_at")),
    ...(parameters.has("last_epoch") && { lastEpoch: parseLastEpoch(getParameter("last_epoch")) }),
  };
}
