export type { Account } from "./account.js";
export { decodeAddress, encodeAddress } from "./address.js";
export type { BatchEntry, BatchOptions } from "./batch.js";
export { Client, type ClientOptions, type WaitOptions } from "./client.js";
export { DeclinedError, InvalidReceiptError, NoPaymentError, OutcomeUnknownError, RefusedError, RepeatError, SaleMismatchError, TrustExpiredError, WalletDeclinedError } from "./errors.js";
export { type Fare, FareReader, type FareReaderOptions, VoucherRejectedError } from "./fare_reader.js";
export type { Checkpoint } from "./header.js";
export type { History, HistoryBalance, HistoryEntry } from "./history_proof.js";
export { type Genesis, Network } from "./network.js";
export {
  type FieldsToSign, Key, type Payment, type Sale, type SignedPayment, type Signer, computePaymentId, createReference, encodePayment, formatPayment, parsePayment,
} from "./payment.js";
export type { RangedFields } from "./ranged.js";
export { ReadAccess, createReadGrant } from "./read_access.js";
export { type Receipt, verifyReceipt } from "./receipt.js";
export { type Refund, RefundDeclinedError, type RefundService, describeRefund } from "./refund.js";
export { RequestPaidError } from "./renewal.js";
export { type PaymentRequest, formatRequest, parseRequest } from "./request.js";
export type { SaleStart } from "./sale_start.js";
export type { Notice, Result, SubmitOptions } from "./submission.js";
export { formatAmount, parseAmount } from "./values.js";
export { type CancelAuthority, createSecret, deriveReference } from "./void.js";
export { type EndorsedVoucher, type Reserve, type VoucherFields, computeReserveAddress, parseVoucher, signEndorsement, signVoucher } from "./voucher.js";
export type { PartialPaymentList, WatchOptions } from "./wait.js";
export type { ReceivedPayment } from "./wait_request.js";
export type { Settlement } from "./wallet/requests.js";
export { type WalletStorage, openBrowserStorage } from "./wallet/storage.js";
export type { Wallet, WalletOptions } from "./wallet/wallet.js";
