import { RESERVE_PAYMENT_LIFETIME_SECONDS, TRANSFER_EPOCH_SECONDS, TRANSFER_LIFETIME_SECONDS } from "../certified_call.js";
import { POLL_INTERVAL_MILLIS } from "../checkpoint.js";
import { DeclinedError, RefusedError, WalletDeclinedError } from "../errors.js";
import { waitMillis } from "../http.js";
import { createReference } from "../payment.js";
import { computeLastEpoch } from "../ranged.js";
import { DEFAULT_TIMEOUT_MILLIS } from "../submission.js";
import { formatTime } from "../values.js";
import { ReserveError, readCaptureGrace } from "./account.js";
import { applyEvidence, beginLock, endLock, getCutoffSeconds, listRegisters } from "./ownership.js";
import { DEADLINE_REGISTER, computeRegisterAddress, getCaptureTime, signLock } from "./payments.js";
import { computeDeposit } from "./state.js";
const MAX_CONCURRENT_REGISTER_READS = 8;
const MAX_CLOCK_LEAD_MILLIS = 27 * 3600 * 1000;
const TRANSIENT_LOCK_CODES = ["expired", "insufficient_funds"];
const getNowSeconds = () => Math.floor(Date.now() / 1000);
const formatRecordKey = ({ number, expires_at }) => `${number} ${expires_at}`;
export class ReserveOpening {
    call;
    store;
    wallet;
    amount;
    deadline;
    #checksUnusedNumbers;
    #hasOwnCheckpoint = false;
    #initialVoucherKeys;
    constructor(call, store, wallet, amount, deadline) {
        this.call = call;
        this.store = store;
        this.wallet = wallet;
        this.amount = amount;
        this.deadline = deadline;
        this.#checksUnusedNumbers = store.getState().deadline > 0;
        this.#initialVoucherKeys = new Set(store.getState().vouchers.map(formatRecordKey));
    }
    #computeDeposit(state) {
        const amount = state.vouchers.reduce((rest, record) => (this.#initialVoucherKeys.has(formatRecordKey(record)) ? rest : rest - BigInt(record.amount)), this.amount);
        return amount > 0n ? computeDeposit(state, amount) : 0n;
    }
    async runStep(previous) {
        const evidence = await this.#readEvidence(previous);
        const hasOtherSigner = await this.store.editState((state) => {
            if (state.deposit?.reference === previous.reference)
                delete state.deposit;
            if (state.lock && state.lock.reference === previous.reference)
                endLock(state, previous.status, evidence);
            return applyEvidence(state, evidence, getNowSeconds());
        });
        const [state, isCurrent] = [this.store.getState(), evidence.account.hasCurrentCheckpoint || this.#hasOwnCheckpoint];
        if (state.lock)
            return this.#sendLock(state.lock, true);
        this.#checksUnusedNumbers &&= !isCurrent;
        if (hasOtherSigner && evidence.deadline > getCaptureTime(evidence.grace, getNowSeconds())) {
            throw new ReserveError("locked", `another storage, or a later copy of this one, signs the vouchers of the reserve until ${formatTime(Math.max(evidence.deadline, evidence.grace?.endsAt ?? 0))}; use that one, or repeat this after that time`);
        }
        if (hasOtherSigner && evidence.account.hasCurrentCheckpoint)
            return waitMillis(POLL_INTERVAL_MILLIS, this.call.signal).then(() => ({}));
        if (!hasOtherSigner && this.#computeDeposit(state) > 0n)
            return this.#sendDeposit();
        if (!hasOtherSigner && state.deadline < this.deadline)
            return this.#startLock(evidence, state.deadline);
        if (hasOtherSigner || !isCurrent)
            throw new ReserveError("unproven", "no gateway proves the reserve in a recent checkpoint");
        return undefined;
    }
    async #readEvidence(previous) {
        const [{ call, store: { address } }, state, registers] = [this, this.store.getState(), new Map()];
        const [firstCheckpoint, indexes] = [Math.max(previous.epoch ?? 0, state.checkpoint.number), listRegisters(state, this.#checksUnusedNumbers).values()];
        const usedIndexes = listRegisters(state, false);
        let [minCheckpoint, oldestCheckpoint] = [firstCheckpoint, Infinity];
        await Promise.all(Array.from({ length: MAX_CONCURRENT_REGISTER_READS }, async () => {
            for (const index of indexes) {
                const { nextSequence, checkpoint } = await call.readAccount(await computeRegisterAddress(address, index), firstCheckpoint);
                registers.set(index, nextSequence);
                minCheckpoint = Math.max(minCheckpoint, checkpoint?.number ?? 0);
                oldestCheckpoint = Math.min(oldestCheckpoint, checkpoint?.number ?? (usedIndexes.includes(index) ? 0 : Infinity));
            }
        }));
        const accountRead = state.checkpoint.number > 0 || previous.status === "paid" ? "readExistingAccount" : previous.epoch ? "readAccountOrAbsence" : "readAccount";
        const account = await call[accountRead](address, minCheckpoint);
        if (account.nextSequence === 0n)
            return { registers, account, deadline: 0 };
        const isLocked = state.deadline > 0 || (state.lock?.reference === previous.reference && previous.status === "paid");
        const register = await call[isLocked ? "readExistingAccount" : "readAccountOrAbsence"](await computeRegisterAddress(address, DEADLINE_REGISTER), account.checkpoint.number);
        const deadline = Number(register.nextSequence);
        const isExpired = [deadline, ...state.registers.map(({ expires_at }) => expires_at)].some((expiresAt) => expiresAt > 0 && expiresAt <= getCutoffSeconds(account));
        return { registers, hasOlderRegister: oldestCheckpoint < account.checkpoint.number, account, deadline, grace: isExpired ? await readCaptureGrace(call, account.checkpoint.number) : undefined };
    }
    async #readLatestNumber() {
        const { checkpoint, timeMillis } = await this.call.readLatestHeader();
        if (Date.now() - timeMillis <= MAX_CLOCK_LEAD_MILLIS)
            return checkpoint.number;
        throw new ReserveError("unproven", `this device's clock shows ${formatTime(getNowSeconds())}, and the newest certified checkpoint is of ${formatTime(Math.floor(timeMillis / 1000))}; check the clock`);
    }
    async #sendDeposit() {
        const [latestNumber, newReference] = [await this.#readLatestNumber(), createReference()];
        const deposit = await this.store.editState((state) => {
            const amount = this.#computeDeposit(state);
            if (amount === 0n)
                return undefined;
            return (state.deposit ??= {
                amount: `${amount}`, target_balance: `${BigInt(state.balance) + amount}`, reference: newReference,
                expires_at: getNowSeconds() + TRANSFER_LIFETIME_SECONDS, last_epoch: computeLastEpoch(latestNumber, TRANSFER_EPOCH_SECONDS),
            });
        });
        if (!deposit)
            return {};
        const { amount, reference, expires_at: expiresAt, last_epoch: lastEpoch } = deposit;
        if (latestNumber >= lastEpoch)
            return { reference, epoch: lastEpoch };
        try {
            const { epoch } = await this.wallet.sendPayment({ payee: this.store.address, amount: BigInt(amount), reference, expiresAt, lastEpoch }, this.call.options);
            this.#hasOwnCheckpoint ||= reference === newReference;
            return { reference, epoch, status: "paid" };
        }
        catch (error) {
            const isUnsigned = error instanceof WalletDeclinedError && (reference === newReference || !["interrupted", "storage_failed"].includes(error.code));
            if (!(error instanceof RefusedError) && !isUnsigned)
                throw error;
            await this.store.editState((state) => void (state.deposit?.reference === reference && delete state.deposit));
            if (reference === newReference)
                throw error;
            return {};
        }
    }
    async #startLock(evidence, ownDeadline) {
        const { account } = evidence;
        const lastEpoch = computeLastEpoch(await this.#readLatestNumber(), RESERVE_PAYMENT_LIFETIME_SECONDS);
        const lock = await this.store.editState((state) => {
            if (state.lock || state.deadline !== ownDeadline || state.checkpoint.number !== account.checkpoint?.number)
                return undefined;
            return (state.lock = beginLock(state, this.deadline, lastEpoch, evidence, getNowSeconds()));
        });
        return lock ? this.#sendLock(lock, false) : {};
    }
    async #sendLock({ deadline, reference, last_epoch: lastEpoch }, isResumed) {
        const [{ call, store }, canBeForgotten] = [this, isResumed && this.store.getState().checkpoint.number >= lastEpoch];
        const submission = await call.createSubmission(await signLock(call.context.network.id, store.key, store.reserve, 1n, deadline, lastEpoch, reference));
        const verdict = await submission.awaitVerdict(canBeForgotten ? DEFAULT_TIMEOUT_MILLIS : Infinity);
        try {
            const { epoch } = await submission.buildResult(verdict);
            this.#hasOwnCheckpoint ||= !isResumed;
            return { reference, epoch, status: "paid" };
        }
        catch (error) {
            if (verdict.kind === "unknown" && canBeForgotten && !call.signal.aborted)
                return { reference, epoch: lastEpoch };
            if (verdict.kind === "unknown" || verdict.value === "invalid_signature" || !(error instanceof RefusedError))
                throw error;
            if (!isResumed && error instanceof DeclinedError && !TRANSIENT_LOCK_CODES.includes(error.code))
                throw error;
            return { reference, epoch: verdict.value.epoch, status: "refused" };
        }
    }
}
