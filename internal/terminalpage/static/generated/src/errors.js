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
        super(`outcome of payment ${paymentId} is unknown: ${detail}`);
        this.paymentId = paymentId;
        this.code = code;
    }
}
export class NoPaymentError extends Error {
    name = "NoPaymentError";
    constructor(detail) {
        super(`no payment of the sale was verified in time${detail && `: ${detail}`}`);
    }
}
export class InvalidReceiptError extends Error {
    name = "InvalidReceiptError";
}
