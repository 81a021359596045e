// Refunds, and the requests of a till to the shop's refund service. payment/refund.go and client/refund_service.go do the same.
import { computeHash, decodeHex, encodeHex, encodeText } from "./bytes.js";
import { OutcomeUnknownError } from "./errors.js";
import { fetchJson, sanitizeCode } from "./http.js";
import { type Payment, type Sale, type SignedPayment, checkSale, computePaymentId, formatPayment, parsePayment } from "./payment.js";
import type { Receipt } from "./receipt.js";
import type { Result } from "./submission.js";
import { checkUint64 } from "./values.js";
import { ZERO_SIGNATURE } from "./void.js";

/** Returns all or part of a paid sale to its payer. */
export interface Refund {
  /** The payment of the sale. */
  sale: Payment;
  /** Unique among the refunds of the sale's reference: 1 to 64 visible ASCII characters. */
  id: string;
  /** Minor units. */
  amount: bigint;
  /** Proves a sale that the gateways have forgotten. */
  receipt?: Receipt;
}

/** A shop's `voltra refund-service`, which holds its key, and the token of one till. */
export interface RefundService {
  url: string;
  token: string;
}

/** The service has signed nothing for this request. code is, for example, "refund_exceeds_sale". */
export class RefundDeclinedError extends Error {
  override readonly name = "RefundDeclinedError";

  constructor(readonly code: string, detail: string) {
    super(`no refund was signed: ${code}: ${detail}`);
  }
}

/** What the service says about its payment. */
export interface RefundClaim {
  payment: SignedPayment;
  /** It is present if an earlier request has paid the refund. */
  repeat?: Pick<Result, "epoch" | "paidAtMillis">;
}

const REFUND_DOMAIN = encodeText("voltra/refund/1");
const MAX_DETAIL_LENGTH = 300;

/** Returns what the shop pays for a refund. Its reference follows from the sale and the ID. */
export async function describeRefund(networkId: string, { sale, id, amount }: Refund): Promise<Sale> {
  if (typeof id !== "string" || !/^[!-~]{1,64}$/.test(id)) throw new RangeError("the refund ID must be 1 to 64 ASCII letters, digits or punctuation marks");
  const saleId = await computePaymentId(networkId, sale.ranged ? { ...sale, sequence: 0n, ranged: { ...sale.ranged, nonce: 0, replaces: "" } } : sale);
  const digest = await computeHash(REFUND_DOMAIN, decodeHex(saleId, 32, "saleId"), encodeText(id));
  return { payee: sale.payer, amount: checkUint64(amount, 1n, "amount"), reference: encodeHex(digest.subarray(0, 16)) };
}

/** Throws a RefundDeclinedError, or an OutcomeUnknownError unless the service names a payment of expected. */
export async function postRefund({ url, token }: RefundService, refund: Refund, expected: Sale, signal: AbortSignal): Promise<RefundClaim> {
  const { sale, id, amount, receipt } = refund;
  const requestBody = JSON.stringify({ sale: JSON.parse(formatPayment({ ...sale, signature: ZERO_SIGNATURE })), refund_id: id, amount: `${amount}`, receipt });
  try {
    const { status, body } = await fetchJson(`${url.replace(/\/+$/, "")}/v1/refunds`, signal, requestBody, undefined, { authorization: `Bearer ${token}` });
    const code = sanitizeCode(body.code);
    if (code && status >= 400 && status < 500) throw new RefundDeclinedError(code, `${body.detail}`.slice(0, MAX_DETAIL_LENGTH).replace(/\p{C}/gu, " "));
    if (status !== 200 && status !== 202) throw new Error(`HTTP ${status} ${code}`);
    const payment = parsePayment(JSON.stringify(body.payment));
    checkSale(payment, expected);
    if (payment.payer !== sale.payee.toLowerCase()) throw new Error("its payment is not from the payee of the sale");
    return { payment, ...(body.repeat === true && body.status === "final" && { repeat: { epoch: Number(body.epoch), paidAtMillis: Date.parse(`${body.paid_at}`) || undefined } }) };
  } catch (error) {
    throw error instanceof RefundDeclinedError ? error : new OutcomeUnknownError("", `refund service ${url}: ${(error as Error).message}`);
  }
}
