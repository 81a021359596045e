import { queryAccountAt, queryCertifiedAccount } from "./account.js";
import { CheckpointReader, POLL_INTERVAL_MILLIS } from "./checkpoint.js";
import { DeclinedError, RefusedError } from "./errors.js";
import { runWithTimeout, waitMillis } from "./http.js";
import { computePaymentId } from "./payment.js";
import { computeLastEpoch } from "./ranged.js";
import { DEFAULT_TIMEOUT_MILLIS, Submission } from "./submission.js";
const CERTIFIED_TIMEOUT_MILLIS = 60_000;
export const RESERVE_PAYMENT_LIFETIME_SECONDS = 2;
export const TRANSFER_EPOCH_SECONDS = 60;
export const TRANSFER_LIFETIME_SECONDS = 24 * 3600;
export function runCertifiedCall(context, { timeoutMillis = CERTIFIED_TIMEOUT_MILLIS, signal }, runSteps) {
    return runWithTimeout(timeoutMillis, signal, (callSignal) => runSteps(new CertifiedCall(context, callSignal)));
}
export class CertifiedCall {
    context;
    signal;
    constructor(context, signal) {
        this.context = context;
        this.signal = signal;
    }
    get options() {
        return { timeoutMillis: Infinity, signal: this.signal };
    }
    #createReader() {
        return new CheckpointReader(this.context.roots, this.context.ranking.gateways, DEFAULT_TIMEOUT_MILLIS, this.signal);
    }
    async #repeatRead(readOnce) {
        for (let failure;; await waitMillis(POLL_INTERVAL_MILLIS, this.signal)) {
            try {
                return await readOnce();
            }
            catch (error) {
                if (this.signal.aborted)
                    throw failure ?? error;
                failure = error;
            }
        }
    }
    readAccount(address, minCheckpoint = 0) {
        return this.#repeatRead(async () => {
            const account = await queryCertifiedAccount(this.#createReader(), address, minCheckpoint);
            return account.pendingCheckpoint === 0 ? account : queryCertifiedAccount(this.#createReader(), address, minCheckpoint, account);
        });
    }
    readExistingAccount(address, minCheckpoint) {
        return this.#repeatRead(async () => {
            const account = await this.readAccount(address, minCheckpoint);
            if (!account.isVerified)
                throw new Error(`no gateway proves account ${address} in a checkpoint from ${minCheckpoint} on`);
            return account;
        });
    }
    countAbsenceReports() {
        return Math.min(this.context.ranking.gateways.length, Math.floor(this.context.network.validatorCount / 5) + 1);
    }
    async readAccountOrAbsence(address, minCheckpoint) {
        const account = await this.readAccount(address, minCheckpoint);
        if (account.isVerified)
            return account;
        const requiredCount = this.countAbsenceReports();
        let reportCount = 0;
        return this.#createReader().queryGateways(async (gateway, signal) => {
            const { value } = await queryAccountAt(this.#createReader(), gateway, address, minCheckpoint, undefined, signal);
            if (value.isVerified || ++reportCount === requiredCount)
                return { value, rank: Infinity };
            throw new Error(`it reports that account ${address} does not exist, which ${requiredCount} gateways must`);
        });
    }
    readHeader(number) {
        return this.#createReader().getHeader(number);
    }
    readLatestHeader() {
        return this.#repeatRead(() => this.#createReader().getHeader());
    }
    async computeLastEpoch(lifetimeSeconds) {
        return computeLastEpoch((await this.readLatestHeader()).checkpoint.number, lifetimeSeconds);
    }
    async createSubmission(signed, hooks) {
        return new Submission(this.context, signed, await computePaymentId(this.context.network.id, signed), signed, this.options, undefined, hooks);
    }
    async submitUntilPaid(signPayment) {
        for (;;) {
            const payment = await signPayment(await this.computeLastEpoch(RESERVE_PAYMENT_LIFETIME_SECONDS));
            try {
                return { ...(await (await this.createSubmission(payment)).awaitResult()), payment };
            }
            catch (error) {
                if (!(error instanceof RefusedError) || (error instanceof DeclinedError && error.code !== "expired"))
                    throw error;
            }
        }
    }
}
