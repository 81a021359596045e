export { decodeAddress, encodeAddress } from "./address.js";
export { Client } from "./client.js";
export { DeclinedError, InvalidReceiptError, NoPaymentError, OutcomeUnknownError, RefusedError, RepeatError, SaleMismatchError, TrustExpiredError } from "./errors.js";
export { Network } from "./network.js";
export { Key, computePaymentId, createReference, encodePayment, formatPayment, parsePayment, } from "./payment.js";
export { verifyReceipt } from "./receipt.js";
export { formatRequest, parseRequest } from "./request.js";
export { formatAmount, parseAmount } from "./values.js";
export { createSecret, deriveReference } from "./void.js";
