import { createReference } from "../payment.js";
import { CHECKPOINT_TIME_MARGIN_SECONDS, VOUCHERS_PER_REGISTER, VOUCHER_REGISTER_COUNT, getCaptureTime, getRegisterExpiry, getRegisterIndex, isCapturable } from "./payments.js";
import { hasPassed, listUncaptured, replaceEndorsement } from "./state.js";
const CLAIM_LIFETIME_SECONDS = 120;
const MAX_EARLIER_DEADLINE_COUNT = 32;
const CLOCK_TOLERANCE_SECONDS = 13;
export const getCutoffSeconds = ({ checkpoint }) => Math.floor((checkpoint?.cutoffMillis ?? 0) / 1000);
export function listRegisters(state, includesUnused) {
    const unusedIndexes = [...state.registers, { expires_at: 0, used_count: 0 }]
        .flatMap(({ expires_at, used_count }, index) => (index < VOUCHER_REGISTER_COUNT && (used_count < VOUCHERS_PER_REGISTER || hasPassed(state, expires_at)) ? [index] : []));
    return [...new Set([...listUncaptured(state).map(({ number }) => getRegisterIndex(number)), ...(includesUnused ? unusedIndexes : [])])];
}
export function beginLock(state, deadline, lastEpoch, { account, hasOlderRegister }, nowSeconds) {
    const latestSeconds = Math.max(nowSeconds, getCutoffSeconds(account));
    const claim = state.deadline < latestSeconds + CHECKPOINT_TIME_MARGIN_SECONDS;
    return {
        deadline: claim ? Math.min(deadline, latestSeconds + CLAIM_LIFETIME_SECONDS) : deadline, last_epoch: lastEpoch, claim,
        reference: createReference(),
        max_sequence: `${account.nextSequence + 1n}`, balance: `${account.balance}`, counts_captures: (!claim && !hasOlderRegister) || undefined,
    };
}
export function endLock(state, status, { registers, account, deadline }) {
    const lock = state.lock;
    const canApply = status !== "refused" && deadline >= lock.deadline;
    if (canApply)
        recordCaptures(state, registers);
    delete state.lock;
    if (!canApply)
        return;
    const isUncontested = account.nextSequence <= BigInt(lock.max_sequence) + (account.balance < BigInt(lock.balance) ? 1n : 0n);
    const isOwn = lock.claim ? status === "paid" && isUncontested : status === "paid" || isUncontested;
    if (lock.deadline <= state.deadline || !(isOwn || getCutoffSeconds(account) < state.deadline))
        return;
    if (state.deadline > 0)
        state.earlier_deadlines = [...(state.earlier_deadlines ?? []), state.deadline].slice(-MAX_EARLIER_DEADLINE_COUNT);
    state.deadline = lock.deadline;
}
function recordCaptures(state, registers) {
    const { lock } = state;
    for (const record of listUncaptured(state)) {
        const register = registers.get(getRegisterIndex(record.number)) ?? 0n;
        if (isCapturable({ number: record.number, expiresAt: record.expires_at }, register))
            continue;
        record.captured = true;
        if (!lock?.counts_captures || getRegisterExpiry(register) !== record.expires_at)
            continue;
        const balance = BigInt(lock.balance) - BigInt(record.amount);
        [lock.max_sequence, lock.balance] = [`${BigInt(lock.max_sequence) + 1n}`, `${balance > 0n ? balance : 0n}`];
    }
}
export function applyEvidence(state, evidence, nowSeconds) {
    const { registers, account: { checkpoint, balance } } = evidence;
    if (!checkpoint)
        return false;
    if (checkpoint.number >= state.checkpoint.number) {
        [state.checkpoint, state.balance] = [{ number: checkpoint.number, cutoff: new Date(checkpoint.cutoffMillis).toISOString() }, `${balance}`];
        state.grace_ends_at = evidence.grace?.endsAt || undefined;
    }
    if (state.deposit && BigInt(state.balance) >= BigInt(state.deposit.target_balance))
        delete state.deposit;
    recordCaptures(state, registers);
    state.vouchers = state.vouchers.filter(({ expires_at }) => !hasPassed(state, expires_at));
    if (state.lock || !(hasForeignLock(state, evidence, nowSeconds) || hasForeignCapture(state, evidence)))
        return false;
    state.deadline = 0;
    delete state.earlier_deadlines;
    replaceEndorsement(state, undefined);
    return true;
}
function hasForeignLock(state, { account, deadline, grace }, nowSeconds) {
    const isLostClaim = state.deadline > nowSeconds && deadline <= nowSeconds + CLAIM_LIFETIME_SECONDS + CLOCK_TOLERANCE_SECONDS;
    return deadline > state.deadline && deadline >= getCaptureTime(grace, getCutoffSeconds(account)) && !isLostClaim;
}
function hasForeignCapture(state, { registers, account }) {
    return [...registers].some(([index, value]) => {
        const [{ expires_at = 0, used_count = 0 }, expiry] = [state.registers[index] ?? {}, getRegisterExpiry(value)];
        return expiry > getCutoffSeconds(account) && (expiry > expires_at || (expiry === expires_at && BigInt.asUintN(VOUCHERS_PER_REGISTER, value) >> BigInt(used_count) !== 0n));
    });
}
