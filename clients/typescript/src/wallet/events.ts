// The input and the output of the wallet's state machine. It follows the Go package internal/walletstate, whose comments
// have the arguments, and test/devnet/wallet_traces.test.js holds it to the traces of that package's model test.
import type { SignedPayment } from "../payment.js";
import type { PaymentRequest } from "../request.js";
import type { Counters, PaymentRecord, Status } from "./record.js";

export interface StartPurchase {
  type: "purchase";
  call: number;
  request: PaymentRequest;
  /** The call only signs the payment, for a shop. */
  isHandOver: boolean;
  isConfirmedUnpaid: boolean;
  /** The IDs of the earlier payments that the caller confirms as submitted. With any, the call reads no account. */
  confirmedSubmitted: string[];
  /** Both are random. */
  nonce: number;
  fenceReference: string;
}

/** status is "pending" unless the host has verified it, or trusts its gateway. The fields from reason on are claims. */
export interface PaymentTaskEnded {
  type: "paymentTaskEnded";
  task: number;
  status: Status;
  isVerified: boolean;
  epoch: number;
  reason: string;
  paidAtMillis: number;
  isForgotten: boolean;
  isDeclined: boolean;
  /** A gateway has named insufficient funds as the cause of a refusal. */
  isUnfunded?: boolean;
}

/** It has no proof. */
export interface AccountRead {
  isConnected: boolean;
  hasClaim: boolean;
  nextSequence: number;
  /** Two gateways, or the only one, report nextSequence. */
  isAgreed: boolean;
  isUnfunded: boolean;
  isWrongNetwork: boolean;
}

export const NO_READ: AccountRead = { isConnected: false, hasClaim: false, nextSequence: 0, isAgreed: false, isUnfunded: false, isWrongNetwork: false };

/** checkpoint is 0 if no proof was verified. */
export interface AccountProof {
  nextSequence: number;
  checkpoint: number;
  isCurrent: boolean;
  timeMillis: number;
  /** The claim that final payments have changed the account since. */
  hasLaterPayments?: boolean;
  /** That of a current certified header, which ProofTask.needsHeader asks for. It needs no account proof. */
  headerNumber?: number;
}

export interface AmountSearch {
  /** That of a proven payment of the request by this account. */
  paidAmount?: bigint;
  /** This account has a proven payment with the request's reference and another expiry or last epoch. */
  hasOtherExpiry?: boolean;
  /** It is false if too few gateways have listed the payments of the request. */
  isAnswered: boolean;
}

export type StartCall = StartPurchase | { type: "resume" | "idleWait"; call: number } | { type: "cancel"; call: number; ids: string[] } | { type: "discard"; call: number; id: string }
  | { type: "comparison"; call: number; record: PaymentRecord };

export type WalletEvent =
  | StartCall
  | { type: "poll"; call: number; isInterrupted: boolean }
  | PaymentTaskEnded
  | ({ type: "accountReadEnded" } & AccountRead)
  | ({ type: "accountProofEnded" } & AccountProof)
  | ({ type: "amountSearchEnded"; task: number } & AmountSearch)
  /** A gateway claims that the payment of a running task waits for an earlier coin. */
  | { type: "gapClaimed"; task: number }
  /** The verified refusal of a payment whose record is verified as paid. */
  | { type: "saleRefuted"; record: PaymentRecord }
  | { type: "writeFailed" };

export type PaymentTaskKind = "submit" | "cancel" | "observe" | "observeVoid";

export interface PaymentTask {
  kind: PaymentTaskKind;
  id: number;
  /** It is 0 for a background task. Otherwise the call's deadline replaces timeoutMillis, which is 0 for the default. */
  call: number;
  timeoutMillis: number;
  signed: SignedPayment;
  /** The time for which the host first waits for the outcome. */
  graceMillis: number;
  /** A submission can send the payer's void to a gateway that also regards the payment as expired. */
  isExpired: boolean;
  isReported: boolean;
  /** A submission turns into a cancellation if a search proves that the account has paid the request with another amount. */
  checksAmount: boolean;
}

export interface ProofTask {
  kind: "proveAccount";
  timeoutMillis: number;
  minSequence: number;
  minCheckpoint: number;
  /** The lowest current checkpoint that shows no restore. After a lower one, the task asks all gateways for it. */
  expectedCheckpoint: number;
  /** Asks for AccountProof.headerNumber too. */
  needsHeader: boolean;
}

/** The host reports the end of each task exactly once. */
export type Task = PaymentTask | ProofTask | { kind: "readAccount"; timeoutMillis: number } | { kind: "searchAmount"; id: number; timeoutMillis: number; request: PaymentRequest; isStrict: boolean };

export type Failure =
  | "interrupted" | "write" | "signer" | "requestExpired" | "unfunded" | "sequenceUnknown" | "wrongNetwork" | "earlierKept" | "earlierUncancelled" | "earlierUnknown"
  | "unconfirmed" | "submissionUnconfirmed" | "outcomeUnknown" | "distantLastEpoch" | "full" | "notPending" | "stillPayable" | "amountUnconfirmed" | "renewalUnconfirmed" | "contradicted";

/** Unless it is done, the host polls the call once its tasks have ended, or if it has none, after the end of any task or at waitUntilMillis. */
export interface Reply {
  isDone?: true;
  waitUntilMillis?: number;
  failure?: Failure;
  /** The payment of a purchase, or the earlier payment that failure is about. */
  record?: PaymentRecord;
  isRepeat?: boolean;
  uncancelled?: PaymentRecord[];
  signerError?: unknown;
  paymentId?: string;
}

export interface Write {
  counters: Counters;
  record?: PaymentRecord;
}

/** All writes so far must be durable before a task or a reply discloses a payment. */
export interface Actions {
  writes: Write[];
  tasks: Task[];
  reply: Reply;
}

export function failCall(failure: Failure, fields: Reply = {}): Reply {
  return { isDone: true, failure, ...fields };
}
