// The errors of a wallet's calls. client/wallet_results.go has the same codes.
import { OutcomeUnknownError, WalletDeclinedError } from "../errors.js";
import { MAX_LIFETIME_EPOCHS } from "../ranged.js";
import type { Failure, Reply } from "./events.js";
import { MAX_PENDING_COUNT } from "./purchase.js";

export function describeFailure(failure: Failure, { record, uncancelled, paymentId, signerError }: Reply, writeError: unknown, gatewayFailures = { read: "", search: "" }): Error {
  const describeBlocker = (cause: string) => new WalletDeclinedError("earlier_payment_pending", `payment ${record!.paymentId} with sequence number ${record!.signed.sequence} ${cause}`);
  const distantText = `lastEpoch of the request is over ${MAX_LIFETIME_EPOCHS} epochs after the newest proven checkpoint, so the payment might not be cancellable${gatewayFailures.read}`;
  const searchText = `too few gateways have told whether another device of the account has paid this request, and the ledger would not detect a second payment with another amount${gatewayFailures.search}`;
  switch (failure) {
    case "interrupted": return new WalletDeclinedError("interrupted", "the call has timed out or was aborted");
    case "write": return new WalletDeclinedError("storage_failed", `a write has failed: ${writeError}`, writeError);
    case "signer": return new WalletDeclinedError("signer_failed", `${signerError}`, signerError);
    case "requestExpired": return new WalletDeclinedError("expired", `the request has expired by the clock of this device, which shows ${new Date().toISOString()}`);
    case "unfunded": return new WalletDeclinedError("insufficient_funds", "the account has no balance");
    case "sequenceUnknown": return new WalletDeclinedError("sequence_unknown", `the wallet is new, the request has no lastEpoch, and no gateway has reported the account${gatewayFailures.read}`);
    case "wrongNetwork": return new WalletDeclinedError("wrong_network", "the gateways serve another network");
    case "earlierKept": return describeBlocker(record!.isSuspended ? "was declined and has no verified outcome; resume or cancel it" : "is signed for a shop that has not submitted it");
    case "earlierUncancelled": return describeBlocker("is not cancelled yet");
    case "earlierUnknown": return new WalletDeclinedError("earlier_payment_pending", `an earlier payment has no verified outcome yet, and the request has no lastEpoch${gatewayFailures.read}`);
    case "unconfirmed":
      return new WalletDeclinedError("confirmation_required", "the account can have payments that this wallet lacks, and the request has no lastEpoch, so the ledger would not detect a second payment of it");
    case "renewalUnconfirmed":
      return new WalletDeclinedError("confirmation_required", "the account has a final payment with the payee and the reference of this request and another expiry, so the ledger would not detect a second payment");
    case "amountUnconfirmed":
      return record ? new OutcomeUnknownError(record.paymentId, `${searchText}; the payment is pending, and needs a confirmation to be returned again`) : new WalletDeclinedError("confirmation_required", searchText);
    case "submissionUnconfirmed":
      return new WalletDeclinedError("submission_unconfirmed", `${uncancelled!.length} earlier payments for shops have no verified outcome, and a new payment would not cancel them`);
    case "outcomeUnknown": return new OutcomeUnknownError(record!.paymentId, "it has expired or is being cancelled, and its refusal is not verified yet");
    case "contradicted": return new OutcomeUnknownError(record!.paymentId, "it was final, but the certified account lacks it, as after a restore of the network; repeat the call in a minute");
    case "distantLastEpoch": return record ? new OutcomeUnknownError(record.paymentId, distantText) : new WalletDeclinedError("last_epoch_too_far", distantText);
    case "full": return new WalletDeclinedError("wallet_full", `${MAX_PENDING_COUNT} payments are pending`);
    case "notPending": return new RangeError(`payment ${paymentId} is not pending in this wallet`);
    case "stillPayable": return new OutcomeUnknownError(record!.paymentId, "it can still become final, because no certified account shows its coin as spent or its last epoch as past");
  }
}
