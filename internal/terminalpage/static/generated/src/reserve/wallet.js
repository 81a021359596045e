import { decodeAddress, encodeAddress } from "../address.js";
import { decodeHex, encodeHex } from "../bytes.js";
import { runCertifiedCall } from "../certified_call.js";
import { SaleMismatchError } from "../errors.js";
import { ZERO_REFERENCE } from "../payment.js";
import { checkUint64, formatAmount } from "../values.js";
import { MAX_DEADLINE, computeReserveAddress, hasValidEndorsement, parseEndorsement, signVoucher } from "../voucher.js";
import { ReserveError } from "./account.js";
import { formatObject } from "./checksum.js";
import { ReserveOpening } from "./opening.js";
import { dropLostHistory } from "./restore.js";
import { computeAvailable, createState, findEndorsement, parseState, replaceEndorsement, takeNumber } from "./state.js";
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
        const store = { key: this.options.key, reserve: this.reserve, address: this.address, getState: () => this.state, editState: (edit) => this.#editState(edit) };
        return runCertifiedCall(this.context, options, async (call) => {
            const opening = new ReserveOpening(call, store, wallet, amount, deadline);
            await dropLostHistory(call, store);
            for (let ended = {}; ended; ended = await opening.runStep(ended)) {
                if (!Number.isInteger(deadline) || deadline <= Date.now() / 1000 || deadline > MAX_DEADLINE)
                    throw new RangeError(`deadline is ${deadline}, expected Unix seconds from now to ${MAX_DEADLINE}`);
            }
            return this.getStatus();
        });
    }
    async addEndorsement(text) {
        const endorsement = parseEndorsement(text);
        if (!(await hasValidEndorsement(this.context.network.id, this.reserve, endorsement)))
            throw new RangeError("the endorsement is not signed for this reserve on this network");
        await this.#editState((state) => {
            if (endorsement.deadline > state.deadline)
                throw new RangeError(`the endorsement has the deadline ${endorsement.deadline}, but this storage has locked the reserve until ${state.deadline}; fund it first`);
            replaceEndorsement(state, text.trim());
        });
    }
    async signVoucher({ payee, amount, reference: referenceText, isReusable }) {
        if (isReusable)
            throw new RangeError("the request is reusable, so every ride would get the same voucher; a voucher needs a request with a new random reference");
        const reference = encodeHex(decodeHex(referenceText, 16, "reference"));
        if (encodeAddress(decodeAddress(payee)) !== this.reserve.operator)
            throw new SaleMismatchError(`payee is ${payee}, but the reserve is for ${this.reserve.operator}`);
        if (checkUint64(amount, 1n, "amount") && reference === ZERO_REFERENCE)
            throw new RangeError("a voucher needs a request with a reference");
        const { number, endorsement } = await this.#editState((state) => {
            const earlier = state.vouchers.find((voucher) => voucher.amount === `${amount}` && voucher.reference === reference);
            const [endorsement, available] = [earlier ? findEndorsement(state, earlier.expires_at) : state.endorsement, computeAvailable(state)];
            if (earlier && endorsement)
                return { number: earlier.number, endorsement };
            if (earlier)
                throw new ReserveError("not_endorsed", `the request has the voucher number ${earlier.number}, whose endorsement the storage has not kept`);
            const expiresAt = endorsement ? parseEndorsement(endorsement).deadline : 0;
            if (!endorsement || expiresAt <= Date.now() / 1000)
                throw new ReserveError("not_endorsed", "the reserve has no endorsement with a deadline in the future");
            if (available < amount)
                throw new ReserveError("exhausted", `${formatAmount(available)} is available, and the request is for ${formatAmount(amount)}`);
            const number = takeNumber(state, expiresAt);
            state.vouchers.push({ number, amount: `${amount}`, expires_at: expiresAt, reference });
            if (state.lock)
                state.lock.max_sequence = `${BigInt(state.lock.max_sequence) + 1n}`;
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
            await this.options.storage.replaceLines([formatObject(state)]);
            this.state = state;
            return result;
        });
        this.#lastEdit = edited.catch(() => previous);
        this.#lastEdit.catch(() => { });
        return edited;
    }
}
