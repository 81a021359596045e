import { decodeAddress, encodeAddress } from "../address.js";
import { decodeHex, encodeHex } from "../bytes.js";
import { runCertifiedCall } from "../certified_call.js";
import { SaleMismatchError } from "../errors.js";
import { sendTransfer } from "../key_records.js";
import { ZERO_REFERENCE, createReference } from "../payment.js";
import { checkUint64, formatAmount, formatTime } from "../values.js";
import { MAX_DEADLINE, computeReserveAddress, hasValidEndorsement, parseEndorsement, signVoucher } from "../voucher.js";
import { ReserveError, readReserve } from "./account.js";
import { DEADLINE_REGISTER, computeRegisterAddress, getRegisterIndex, isCapturable, signLock } from "./payments.js";
import { computeAvailable, createState, hasPassed, parseState, takeNumber } from "./state.js";
export class ReserveWallet {
    context;
    options;
    reserve;
    address;
    state;
    #lastEdit = Promise.resolve();
    constructor(context, options, reserve, address, state) {
        this.context = context;
        this.options = options;
        this.reserve = reserve;
        this.address = address;
        this.state = state;
    }
    static async open(context, options) {
        const { key, operator, storage } = options;
        try {
            const [reserve, lines] = [{ owner: key.address, operator: encodeAddress(decodeAddress(operator)), voucherKey: key.publicKey }, await storage.readLines()];
            const state = lines.length > 0 ? parseState(lines, context.network.id, reserve) : createState(context.network.id, reserve);
            return new ReserveWallet(context, options, reserve, await computeReserveAddress(reserve), state);
        }
        catch (error) {
            await storage.close();
            throw error;
        }
    }
    getStatus() {
        return { ...this.reserve, address: this.address, available: computeAvailable(this.state), deadline: this.state.deadline };
    }
    async fundReserve(wallet, amount, deadline, options = {}) {
        checkUint64(amount, 1n, "amount");
        if (!Number.isInteger(deadline) || deadline <= Date.now() / 1000 || deadline > MAX_DEADLINE)
            throw new RangeError(`deadline is ${deadline}, expected Unix seconds from now to ${MAX_DEADLINE}`);
        return runCertifiedCall(this.context, options, async (call) => {
            if (this.state.unclaimed)
                await this.#readUnusedReserve(call);
            const hasDeposit = await this.#depositAmount(call, wallet, amount);
            if (this.state.unclaimed)
                await this.#claimReserve(call, hasDeposit);
            if (this.state.deadline < deadline)
                await this.#extendLock(call, deadline);
            return this.getStatus();
        });
    }
    async addEndorsement(text) {
        const endorsement = parseEndorsement(text);
        if (!(await hasValidEndorsement(this.context.network.id, this.reserve, endorsement)))
            throw new RangeError("the endorsement is not signed for this reserve on this network");
        await this.#editState((state) => {
            if (endorsement.deadline > state.deadline)
                throw new RangeError(`the endorsement has the deadline ${endorsement.deadline}, but the reserve has ${state.deadline}`);
            state.endorsement = text.trim();
        });
    }
    async signVoucher({ payee, amount, reference: referenceText }) {
        const reference = encodeHex(decodeHex(referenceText, 16, "reference"));
        if (encodeAddress(decodeAddress(payee)) !== this.reserve.operator)
            throw new SaleMismatchError(`payee is ${payee}, but the reserve is for ${this.reserve.operator}`);
        if (checkUint64(amount, 1n, "amount") && reference === ZERO_REFERENCE)
            throw new RangeError("a voucher needs a request with a reference");
        const { number, endorsement } = await this.#editState((state) => {
            const [{ endorsement }, available] = [state, computeAvailable(state)];
            const expiresAt = endorsement ? parseEndorsement(endorsement).deadline : 0;
            if (!endorsement || expiresAt <= Date.now() / 1000)
                throw new ReserveError("not_endorsed", "the reserve has no endorsement with a deadline in the future");
            const earlier = state.vouchers.find((voucher) => voucher.amount === `${amount}` && voucher.reference === reference && voucher.expires_at === expiresAt);
            if (earlier)
                return { number: earlier.number, endorsement };
            if (available < amount)
                throw new ReserveError("exhausted", `${formatAmount(available)} is available, and the request is for ${formatAmount(amount)}`);
            const number = takeNumber(state, expiresAt);
            state.vouchers.push({ number, amount: `${amount}`, expires_at: expiresAt, reference });
            return { number, endorsement };
        });
        return signVoucher(this.context.network.id, this.options.key, endorsement, { payee, number, amount, reference });
    }
    async close() {
        const lastEdit = this.#lastEdit;
        this.#lastEdit = Promise.reject(new Error("the reserve is closed"));
        await this.#lastEdit.catch(() => lastEdit).then(() => this.options.storage.close(), () => { });
    }
    #editState(edit) {
        const previous = this.#lastEdit;
        const edited = previous.then(async () => {
            const state = structuredClone(this.state);
            const result = edit(state);
            await this.options.storage.replaceLines([JSON.stringify(state)]);
            this.state = state;
            return result;
        });
        this.#lastEdit = edited.catch(() => previous);
        this.#lastEdit.catch(() => { });
        return edited;
    }
    async #readUnusedReserve(call) {
        const account = await readReserve(call, this.reserve, this.state.checkpoint.number);
        const { nextSequence, deadline, hasCurrentCheckpoint } = account;
        if (nextSequence > 0n && (deadline === 0 || !hasCurrentCheckpoint))
            throw new ReserveError("unproven", "the reserve has been used, and no gateway proves its present deadline");
        if (deadline > Date.now() / 1000)
            throw new ReserveError("locked", `another storage signs the vouchers of the reserve until ${formatTime(deadline)}; use that one`);
        return account;
    }
    async #claimReserve(call, hasDeposit) {
        const { isVerified, hasCurrentCheckpoint } = await this.#readUnusedReserve(call);
        if (!isVerified || (!hasDeposit && !hasCurrentCheckpoint))
            throw new ReserveError("unproven", "no gateway proves the reserve in a recent checkpoint");
        await this.#editState((state) => delete state.unclaimed);
    }
    async #depositAmount(call, wallet, amount) {
        await this.#refreshState(call, 0);
        const needsDeposit = computeAvailable(this.state) < amount;
        for (let isPaid = false; !isPaid && computeAvailable(this.state) < amount;) {
            const [missingAmount, reference] = [amount - computeAvailable(this.state), this.state.deposit_reference];
            const { epoch, isRepeat, payment } = await sendTransfer(call, wallet, this.address, missingAmount, reference);
            await this.#refreshState(call, epoch);
            await this.#editState((state) => void (state.deposit_reference === reference && (state.deposit_reference = createReference())));
            isPaid = !isRepeat && payment.amount >= missingAmount;
        }
        return needsDeposit;
    }
    async #extendLock(call, deadline) {
        const { epoch } = await call.submitUntilPaid((lastEpoch) => signLock(this.context.network.id, this.options.key, this.reserve, 1n, deadline, lastEpoch));
        const register = await call.readExistingAccount(await computeRegisterAddress(this.address, DEADLINE_REGISTER), epoch);
        await this.#editState((state) => void (state.deadline = Math.max(state.deadline, Number(register.nextSequence))));
    }
    async #refreshState(call, depositEpoch) {
        let minCheckpoint = Math.max(depositEpoch, this.state.checkpoint.number);
        const [mustExist, registers] = [minCheckpoint > 0, new Map()];
        for (const index of new Set([DEADLINE_REGISTER, ...this.state.vouchers.map(({ number }) => getRegisterIndex(number))])) {
            const { nextSequence, checkpoint } = await call.readAccount(await computeRegisterAddress(this.address, index), minCheckpoint);
            registers.set(index, nextSequence);
            minCheckpoint = Math.max(minCheckpoint, checkpoint?.number ?? 0);
        }
        const { balance, checkpoint } = await (mustExist ? call.readExistingAccount(this.address, minCheckpoint) : call.readAccount(this.address, minCheckpoint));
        await this.#editState((state) => {
            if (!checkpoint || checkpoint.number < state.checkpoint.number)
                return;
            state.checkpoint = { number: checkpoint.number, cutoff: new Date(checkpoint.cutoffMillis).toISOString() };
            [state.balance, state.deadline] = [`${balance}`, state.unclaimed ? 0 : Math.max(state.deadline, Number(registers.get(DEADLINE_REGISTER)))];
            state.vouchers = state.vouchers.filter(({ number, expires_at }) => !hasPassed(state, expires_at) && isCapturable({ number, expiresAt: expires_at }, registers.get(getRegisterIndex(number)) ?? 0n));
        });
    }
}
