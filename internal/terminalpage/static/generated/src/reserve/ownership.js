import { createReference } from "../payment.js";
import { CHECKPOINT_TIME_MARGIN_SECONDS, VOUCHERS_PER_REGISTER, VOUCHER_REGISTER_COUNT, getCaptureTime, getRegisterExpiry, getRegisterIndex, isCapturable } from "./payments.js";
import { hasPassed, listUncaptured, replaceEndorsement } from "./state.js";
const CLAIM_LIFETIME_SECONDS = 120;
const CLOCK_TOLERANCE_SECONDS = 13;
export const getCutoffSeconds = ({ checkpoint }) => Math.floor((checkpoint?.cutoffMillis ?? 0) / 1000);
export function listRegisters(state, includesUnused) {
    const unusedIndexes = [...state.registers, { expires_at: 0, used_count: 0 }]
        .flatMap(({ expires_at, used_count }, index) => (index < VOUCHER_REGISTER_COUNT && (used_count < VOUCHERS_PER_REGISTER || hasPassed(state, expires_at)) ? [index] : []));
    return [...new Set([...listUncaptured(state).map(({ number }) => getRegisterIndex(number)), ...(includesUnused ? unusedIndexes : [])])];
}
export function beginLock(state, deadline, lastEpoch, account, nowSeconds) {
    const latestSeconds = Math.max(nowSeconds, getCutoffSeconds(account));
    const claim = state.deadline < latestSeconds + CHECKPOINT_TIME_MARGIN_SECONDS;
    return {
        deadline: claim ? Math.min(deadline, latestSeconds + CLAIM_LIFETIME_SECONDS) : deadline, last_epoch: lastEpoch, claim,
        reference: createReference(),
        max_sequence: `${account.nextSequence + 1n + BigInt(claim ? 0 : listUncaptured(state).length)}`, balance: `${account.balance}`,
    };
}
export function endLock(state, status, { account, deadline }) {
    const lock = state.lock;
    delete state.lock;
    if (status === "refused" || deadline < lock.deadline)
        return;
    const isUncontested = account.nextSequence <= BigInt(lock.max_sequence) + (account.balance < BigInt(lock.balance) ? 1n : 0n);
    const isOwn = lock.claim ? status === "paid" && isUncontested : status === "paid" || isUncontested;
    if (isOwn || getCutoffSeconds(account) < state.deadline)
        state.deadline = Math.max(state.deadline, lock.deadline);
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
    state.vouchers = state.vouchers.filter(({ expires_at }) => !hasPassed(state, expires_at));
    for (const record of state.vouchers) {
        if (!isCapturable({ number: record.number, expiresAt: record.expires_at }, registers.get(getRegisterIndex(record.number)) ?? 0n))
            record.captured = true;
    }
    if (state.lock || !(hasForeignLock(state, evidence, nowSeconds) || hasForeignCapture(state, evidence)))
        return false;
    state.deadline = 0;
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
