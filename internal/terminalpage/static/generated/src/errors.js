import { formatAmount } from "./values.js";
export class SaleMismatchError extends Error {
    name = "SaleMismatchError";
}
export class RefusedError extends Error {
    paymentId;
    reason;
    name = "RefusedError";
    constructor(paymentId, reason, detail = reason) {
        super(`payment ${paymentId} is refused: ${detail}`);
        this.paymentId = paymentId;
        this.reason = reason;
    }
}
export class DeclinedError extends RefusedError {
    code;
    name = "DeclinedError";
    constructor(paymentId, code, reason = code, detail = code) {
        super(paymentId, reason, detail);
        this.code = code;
    }
}
export class OutcomeUnknownError extends Error {
    paymentId;
    code;
    name = "OutcomeUnknownError";
    constructor(paymentId, detail, code = "") {
        super(`outcome${paymentId && ` of payment ${paymentId}`} is unknown: ${detail}`);
        this.paymentId = paymentId;
        this.code = code;
    }
}
function describeRepeat({ paidAtMillis }) {
    return `was made before this sale began${paidAtMillis === undefined ? "" : `, at about ${new Date(paidAtMillis).toISOString()}`}`;
}
export class RepeatError extends Error {
    result;
    name = "RepeatError";
    constructor(result) {
        super(`payment ${result.paymentId} ${describeRepeat(result)}`);
        this.result = result;
    }
}
export class NoPaymentError extends Error {
    unmatched;
    name = "NoPaymentError";
    constructor(detail, unmatched = []) {
        const remarks = unmatched.map((other) => `; a payment of ${formatAmount(other.payment.amount)} with its reference ${other.isRepeatVerified ? describeRepeat(other) : "is final"}`);
        super(`no payment of the sale was verified in time${detail && `: ${detail}`}${remarks.join("")}`);
        this.unmatched = unmatched;
    }
}
export class WalletDeclinedError extends Error {
    code;
    name = "WalletDeclinedError";
    constructor(code, detail, cause) {
        super(`no payment was signed: ${detail}`, { cause });
        this.code = code;
    }
}
export class InvalidReceiptError extends Error {
    name = "InvalidReceiptError";
}
export class TrustExpiredError extends RangeError {
    name = "TrustExpiredError";
}
