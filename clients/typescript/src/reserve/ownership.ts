// The rules by which only one storage signs for a reserve. client/reserve_state.go does the same, and docs/formats/reserve.md#reserve-file has the argument.
import type { Account } from "../account.js";
import { createReference } from "../payment.js";
import { CHECKPOINT_TIME_MARGIN_SECONDS, type CaptureGrace, VOUCHERS_PER_REGISTER, VOUCHER_REGISTER_COUNT, getCaptureTime, getRegisterExpiry, getRegisterIndex, isCapturable } from "./payments.js";
import { type PendingLock, type ReserveState, hasPassed, listUncaptured, replaceEndorsement } from "./state.js";

/** How long the first lock of a storage excludes others. It bounds the wait after a contested claim. */
const CLAIM_LIFETIME_SECONDS = 120;
const MAX_EARLIER_DEADLINE_COUNT = 32;
const CLOCK_TOLERANCE_SECONDS = 13;

/**
 * A reserve in the ledger. The registers of vouchers are read before the account, so its balance holds their captures.
 * The deadline is read after it, so it reflects each lock that the next sequence counts.
 */
export interface ReserveEvidence {
  registers: Map<number, bigint>;
  /** account can hold a capture that registers lacks. */
  hasOlderRegister?: boolean;
  account: Account;
  deadline: number;
  /** It is read last, and only if a deadline has passed. */
  grace?: CaptureGrace | undefined;
}

export const getCutoffSeconds = ({ checkpoint }: Account): number => Math.floor((checkpoint?.cutoffMillis ?? 0) / 1000);

/** Returns the indexes of the registers with uncaptured vouchers. includesUnused adds those in which a later copy of the storage would have continued. */
export function listRegisters(state: ReserveState, includesUnused: boolean): number[] {
  const unusedIndexes = [...state.registers, { expires_at: 0, used_count: 0 }]
    .flatMap(({ expires_at, used_count }, index) => (index < VOUCHER_REGISTER_COUNT && (used_count < VOUCHERS_PER_REGISTER || hasPassed(state, expires_at)) ? [index] : []));
  return [...new Set([...listUncaptured(state).map(({ number }) => getRegisterIndex(number)), ...(includesUnused ? unusedIndexes : [])])];
}

/** Returns the next lock toward deadline. Unless an own lock lasts until that one has ended, it is a short claim. */
export function beginLock(state: ReserveState, deadline: number, lastEpoch: number, { account, hasOlderRegister }: ReserveEvidence, nowSeconds: number): PendingLock {
  const latestSeconds = Math.max(nowSeconds, getCutoffSeconds(account));
  const claim = state.deadline < latestSeconds + CHECKPOINT_TIME_MARGIN_SECONDS;
  return {
    deadline: claim ? Math.min(deadline, latestSeconds + CLAIM_LIFETIME_SECONDS) : deadline, last_epoch: lastEpoch, claim,
    reference: createReference(), // The locks of two storages must be different payments.
    max_sequence: `${account.nextSequence + 1n}`, balance: `${account.balance}`, counts_captures: (!claim && !hasOlderRegister) || undefined,
  };
}

/** Removes the lock, whose outcome evidence reflects, and adopts its deadline unless another storage can own that. Without status, the outcome is forgotten. */
export function endLock(state: ReserveState, status: "paid" | "refused" | undefined, { registers, account, deadline }: ReserveEvidence): void {
  const lock = state.lock!;
  const canApply = status !== "refused" && deadline >= lock.deadline;
  if (canApply) recordCaptures(state, registers);
  delete state.lock;
  if (!canApply) return;
  // After a lower balance, one of the payments is no lock, such as a late release.
  const isUncontested = account.nextSequence <= BigInt(lock.max_sequence) + (account.balance < BigInt(lock.balance) ? 1n : 0n);
  const isOwn = lock.claim ? status === "paid" && isUncontested : status === "paid" || isUncontested;
  if (lock.deadline <= state.deadline || !(isOwn || getCutoffSeconds(account) < state.deadline)) return;
  if (state.deadline > 0) state.earlier_deadlines = [...(state.earlier_deadlines ?? []), state.deadline].slice(-MAX_EARLIER_DEADLINE_COUNT);
  state.deadline = lock.deadline;
}

/** Marks the vouchers that cannot be captured any more. Only one whose number the ledger shows explains a payment of the reserve. */
function recordCaptures(state: ReserveState, registers: ReserveEvidence["registers"]): void {
  const { lock } = state;
  for (const record of listUncaptured(state)) {
    const register = registers.get(getRegisterIndex(record.number)) ?? 0n;
    if (isCapturable({ number: record.number, expiresAt: record.expires_at }, register)) continue;
    record.captured = true;
    if (!lock?.counts_captures || getRegisterExpiry(register) !== record.expires_at) continue;
    const balance = BigInt(lock.balance) - BigInt(record.amount);
    [lock.max_sequence, lock.balance] = [`${BigInt(lock.max_sequence) + 1n}`, `${balance > 0n ? balance : 0n}`];
  }
}

/** Updates the balance and the vouchers. It returns true, and stops the signing, if another storage can have unexpired vouchers. */
export function applyEvidence(state: ReserveState, evidence: ReserveEvidence, nowSeconds: number): boolean {
  const { registers, account: { checkpoint, balance } } = evidence;
  if (!checkpoint) return false;
  if (checkpoint.number >= state.checkpoint.number) {
    [state.checkpoint, state.balance] = [{ number: checkpoint.number, cutoff: new Date(checkpoint.cutoffMillis).toISOString() }, `${balance}`];
    state.grace_ends_at = evidence.grace?.endsAt || undefined;
  }
  if (state.deposit && BigInt(state.balance) >= BigInt(state.deposit.target_balance)) delete state.deposit;
  recordCaptures(state, registers);
  state.vouchers = state.vouchers.filter(({ expires_at }) => !hasPassed(state, expires_at));
  if (state.lock || !(hasForeignLock(state, evidence, nowSeconds) || hasForeignCapture(state, evidence))) return false;
  state.deadline = 0;
  delete state.earlier_deadlines;
  replaceEndorsement(state, undefined);
  return true;
}

/** Ignores the claim of a storage that has lost against this one. */
function hasForeignLock(state: ReserveState, { account, deadline, grace }: ReserveEvidence, nowSeconds: number): boolean {
  const isLostClaim = state.deadline > nowSeconds && deadline <= nowSeconds + CLAIM_LIFETIME_SECONDS + CLOCK_TOLERANCE_SECONDS;
  return deadline > state.deadline && deadline >= getCaptureTime(grace, getCutoffSeconds(account)) && !isLostClaim;
}

/** Reports whether a register has an unexpired number that this storage has not signed. */
function hasForeignCapture(state: ReserveState, { registers, account }: ReserveEvidence): boolean {
  return [...registers].some(([index, value]) => {
    const [{ expires_at = 0, used_count = 0 }, expiry] = [state.registers[index] ?? {}, getRegisterExpiry(value)];
    return expiry > getCutoffSeconds(account) && (expiry > expires_at || (expiry === expires_at && BigInt.asUintN(VOUCHERS_PER_REGISTER, value) >> BigInt(used_count) !== 0n));
  });
}
