import type { Result } from "./submission.js";
import { formatAmount } from "./values.js";
import type { ReceivedPayment } from "./wait_request.js";

/** The payment does not have the payee, amount or reference of the sale. It was not submitted. */
export class SaleMismatchError extends Error {
  override readonly name = "SaleMismatchError";
}

/** Not paid, verified and irrevocable: the payment will never be final. The reason is the gateway's claim. */
export class RefusedError extends Error {
  override readonly name: string = "RefusedError";

  constructor(readonly paymentId: string, readonly reason: string, detail = reason) {
    super(`payment ${paymentId} is refused: ${detail}`);
  }
}

/** A RefusedError whose cause a gateway has named in code, such as "insufficient_funds". The code has no proof. */
export class DeclinedError extends RefusedError {
  override readonly name = "DeclinedError";

  constructor(paymentId: string, readonly code: string, reason = code, detail = code) {
    super(paymentId, reason, detail);
  }
}

/**
 * No verified outcome arrived in time. The payment can still be final: submit it again or cancel it, and do not
 * sign another. code is a gateway's unproven reason not to admit the payment, or empty.
 */
export class OutcomeUnknownError extends Error {
  override readonly name = "OutcomeUnknownError";

  constructor(readonly paymentId: string, detail: string, readonly code = "") {
    super(`outcome${paymentId && ` of payment ${paymentId}`} is unknown: ${detail}`);
  }
}

function describeRepeat({ paidAtMillis }: Result): string {
  return `was made before this sale began${paidAtMillis === undefined ? "" : `, at about ${new Date(paidAtMillis).toISOString()}`}`;
}

/** The payment is final, but precedes the start of the sale, which it therefore does not pay. */
export class RepeatError extends Error {
  override readonly name = "RepeatError";

  constructor(readonly result: Result) {
    super(`payment ${result.paymentId} ${describeRepeat(result)}`);
  }
}

/** No payment of a sale was verified in time. That proves nothing: one can be final all the same. unmatched holds what onUnmatched gets. */
export class NoPaymentError extends Error {
  override readonly name = "NoPaymentError";

  constructor(detail: string, readonly unmatched: readonly ReceivedPayment[] = []) {
    const remarks = unmatched.map((other) => `; a payment of ${formatAmount(other.payment.amount)} with its reference ${other.isRepeatVerified ? describeRepeat(other) : "is final"}`);
    super(`no payment of the sale was verified in time${detail && `: ${detail}`}${remarks.join("")}`);
  }
}

/** The wallet has disclosed no payment in this call. code is such as "confirmation_required" or "earlier_payment_pending". */
export class WalletDeclinedError extends Error {
  override readonly name = "WalletDeclinedError";

  constructor(readonly code: string, detail: string, cause?: unknown) {
    super(`no payment was signed: ${detail}`, { cause });
  }
}

/** A receipt does not prove its payment. */
export class InvalidReceiptError extends Error {
  override readonly name = "InvalidReceiptError";
}

/** No verified checkpoint is within the trust period: 7 days for attestations, and after a change of the validators 400 days for all answers. */
export class TrustExpiredError extends RangeError {
  override readonly name = "TrustExpiredError";
}
