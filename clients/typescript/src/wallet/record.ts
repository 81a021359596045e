// The durable state of a wallet.
import { ZERO_REFERENCE, type SignedPayment } from "../payment.js";
import type { PaymentRequest } from "../request.js";

export type Status = "pending" | "final" | "refused" | "duplicate";

/** A record is immutable. An absent flag is false. */
export interface PaymentRecord {
  /** A discarded payment cannot apply any more, and may have applied. A lost one was paid in epochs that a restore of the network has discarded. */
  readonly state: Status | "discarded" | "lost";
  readonly signed: SignedPayment;
  readonly paymentId: string;
  /** The key by which a later payment replaces a ranged one, or empty. */
  readonly requestKey: string;
  /** When the payment was last given to a shop to submit, or 0. */
  readonly handedOverAtMillis: number;
  readonly isCancelledByPayer?: boolean;
  /** A later purchase has begun to cancel or replace it. */
  readonly isSuperseded?: boolean;
  /** A current checkpoint has shown its last epoch as too far ahead. */
  readonly isPremature?: boolean;
  /** A gateway has declined the latest submission, so only the caller submits or cancels it. */
  readonly isSuspended?: boolean;
  /** It only spends a free coin. */
  readonly isFiller?: boolean;
  readonly hasChosenAmount?: boolean;
  readonly isReusable?: boolean;
  /** It is refused, and no evidence shows whether its void has spent a coin. */
  readonly isVoidUnknown?: boolean;
  readonly isVerified?: boolean;
  readonly epoch?: number;
  readonly reason?: string;
  readonly paidAtMillis?: number;
}

/** internal/walletstate/network_history.go says how checkpoints date a skipped coin. */
export const UNDATED_MILLIS = Number.MAX_SAFE_INTEGER;

export const INITIAL_COUNTERS = {
  /** The verified lower bound of the account's next sequence number. */
  spentCount: 0,
  /** The value of spentCount when evidence last raised it to a sequence number, instead of by one spend. */
  baseCount: 0,
  /** The coins that this wallet attributes to its resolved payments, or has recorded as skipped. */
  explainedCount: 0,
  /** An unverified sequence number from trusted gateways. */
  assumedCount: 0,
  provenCheckpoint: 0,
  /** The latest time of a verified checkpoint, or 0. */
  provenAtMillis: 0,
  highestEpoch: 0,
  /** The time of a checkpoint that holds the last coin which the wallet has not spent itself, UNDATED_MILLIS, or 0. It is negated after the retention. */
  skippedAtMillis: 0,
  trustedSpendCount: 0,
  trustedCheckpointCount: 0,
};

export type Counters = typeof INITIAL_COUNTERS;

/** The last record of a payment has its state, and the payment of a request that starts last is its latest. */
export interface Content {
  counters: Counters;
  records: PaymentRecord[];
}

export const isUnresolved = (record: PaymentRecord) => record.state === "pending" || record.isVoidUnknown === true;
export const isBeingCancelled = (record: PaymentRecord) => Boolean(record.isCancelledByPayer || record.isSuperseded);
export const getStatus = (record: PaymentRecord): Status => (record.state === "discarded" || record.state === "lost" ? "pending" : record.state);
export const isExpired = (nowMillis: number, expiresAt: number) => expiresAt !== 0 && expiresAt <= Math.floor(nowMillis / 1000);

/** Identifies a request within one wallet, whatever its expiry is. It is empty for an exact request without a reference. */
export function getSaleKey({ payee, amount, minAmount, reference, expiresAt, lastEpoch, isReusable }: PaymentRequest): string {
  const key = `${payee}/${minAmount ? 0 : amount}/${reference}`;
  if (!isReusable && reference !== ZERO_REFERENCE) return key;
  return lastEpoch ? `${key}/${expiresAt}/${lastEpoch}` : "";
}

/** The minAmount is 1 for any minimum, which the record lacks. */
export function getRecordRequest({ signed, hasChosenAmount, isReusable }: Pick<PaymentRecord, "signed" | "hasChosenAmount" | "isReusable">): PaymentRequest {
  return { ...signed, lastEpoch: signed.ranged?.lastEpoch, minAmount: hasChosenAmount ? 1n : undefined, isReusable };
}

export const getRecordKey = (record: PaymentRecord) => getSaleKey(getRecordRequest(record));

/** Reports whether the payer chooses the amount of request, and gateways list its payments. internal/walletstate/chosen_amount.go has the rule. */
export const isSearchable = ({ minAmount, lastEpoch, isReusable, reference }: PaymentRequest) => Boolean(minAmount && lastEpoch && !isReusable && reference !== ZERO_REFERENCE);

/** Restores the verified counters, and keeps the sequence number of trusted gateways as an assumption. */
export function withdrawTrust(counters: Counters): Counters {
  const spentCount = counters.spentCount - counters.trustedSpendCount;
  return {
    ...counters, ...(counters.trustedSpendCount > 0 && { assumedCount: Math.max(counters.assumedCount, counters.spentCount), spentCount, baseCount: spentCount }),
    ...(counters.trustedCheckpointCount > 0 && counters.skippedAtMillis !== 0 && { skippedAtMillis: UNDATED_MILLIS }),
    provenCheckpoint: counters.provenCheckpoint - counters.trustedCheckpointCount, trustedSpendCount: 0, trustedCheckpointCount: 0,
  };
}

export const isVerifiedPaid = ({ state, isVerified }: PaymentRecord) => isVerified === true && (state === "final" || state === "duplicate");
