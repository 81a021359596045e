import { queryAccount, queryCertifiedAccount, queryUnverifiedAccount } from "./account.js";
import { decodeAddress, encodeAddress } from "./address.js";
import { Attestors } from "./attestors.js";
import { submitBatch } from "./batch.js";
import { beginSale } from "./begin_sale.js";
import { decodeHex, encodeHex } from "./bytes.js";
import { runCertifiedCall } from "./certified_call.js";
import { CertifiedRoots, CheckpointReader } from "./checkpoint.js";
import { OutcomeUnknownError } from "./errors.js";
import { ArchiveReader, MAX_HISTORY_COUNT } from "./history.js";
import { followHistory } from "./history_follower.js";
import { runWithTimeout } from "./http.js";
import { checkSale, computePaymentId } from "./payment.js";
import { LinkMeter, MAX_SMALL_VALIDATOR_COUNT } from "./slow_link.js";
import { NetworkCheck, queryReceipt } from "./query.js";
import { MAX_LIFETIME_EPOCHS, MAX_RANGED_LIFETIME_SECONDS, computeLastEpoch } from "./ranged.js";
import { Ranking } from "./ranking.js";
import { describeRefund, postRefund } from "./refund.js";
import { awaitRequestClosed, checkUnpaid } from "./renewal.js";
import { endorseReserve, readReserve, releaseReserve } from "./reserve/account.js";
import { CAPTURE_TIMEOUT_MILLIS, captureFares } from "./reserve/depot.js";
import { ReserveWallet } from "./reserve/wallet.js";
import { DEFAULT_TIMEOUT_MILLIS, Submission } from "./submission.js";
import { Updater, fetchUpdates } from "./updates.js";
import { formatAuthorizedVoid } from "./void.js";
import { SaleWait } from "./wait.js";
import { Collector } from "./wait_collector.js";
import { ClaimVerifier, SLICE_MILLIS, SaleReader } from "./wait_request.js";
import { Wallet } from "./wallet/wallet.js";
export class Client {
    #context;
    #waitHistory = { collector: new Collector(), proofQueues: new Map() };
    constructor({ network, gateways, trustGateways }) {
        if (gateways.length === 0 || !gateways.every((gateway) => /^https?:\/\/[^/?#][^?#]*$/.test(gateway))) {
            throw new RangeError("gateways must hold at least one base URL such as https://gateway.example:8443");
        }
        network.checkThresholds();
        const ranking = new Ranking([...new Set(gateways.map((gateway) => gateway.replace(/\/+$/, "")))]);
        const link = new LinkMeter(() => trustGateways !== true && network.validatorCount > MAX_SMALL_VALIDATOR_COUNT);
        const updater = new Updater(network, link);
        const attestors = new Attestors(updater, link, trustGateways === true, (signal) => this.#createReader({ signal }).getHeader(undefined, () => network.acceptsAttestations()));
        const roots = new CertifiedRoots(network, updater);
        this.#context = { network, link, updater, attestors, networkCheck: new NetworkCheck(network.id, link), ranking, roots, trustGateways: trustGateways === true };
    }
    async submitPayment(signed, sale, options = {}) {
        checkSale(signed, sale);
        const paymentId = await computePaymentId(this.#context.network.id, signed);
        return new Submission(this.#context, signed, paymentId, sale, options).awaitResult();
    }
    openWallet(options) {
        return Wallet.open(this.#context, options);
    }
    openReserve(options) {
        return ReserveWallet.open(this.#context, options);
    }
    getReserve(reserve, options = {}) {
        return runCertifiedCall(this.#context, options, (call) => readReserve(call, reserve));
    }
    endorseReserve(key, reserve, options = {}) {
        return runCertifiedCall(this.#context, options, (call) => endorseReserve(call, key, reserve));
    }
    releaseReserve(key, reserve, options = {}) {
        return runCertifiedCall(this.#context, options, (call) => releaseReserve(call, key, reserve));
    }
    captureFares(fares, { timeoutMillis = CAPTURE_TIMEOUT_MILLIS, signal, ...depot }) {
        return runCertifiedCall(this.#context, { timeoutMillis, signal }, (call) => captureFares(call, depot, fares));
    }
    submitBatch(entries, options = {}) {
        return submitBatch(this.#context, entries, options, (address, signal) => this.#readLeastBalance(address, signal));
    }
    async #readLeastBalance(address, signal) {
        const { balance } = await this.getUnverifiedAccount(address, { signal });
        if (this.#context.trustGateways)
            return balance;
        const certified = await this.getCertifiedAccount(address, { signal });
        return !certified.hasCurrentCheckpoint ? 0n : certified.balance < balance ? certified.balance : balance;
    }
    async cancelPayment(signed, authority, options = {}) {
        if ("sale" in options)
            checkSale(signed, options.sale);
        const paymentId = await computePaymentId(this.#context.network.id, signed);
        const voidBody = await formatAuthorizedVoid(signed, paymentId, authority);
        return new Submission(this.#context, signed, paymentId, options.sale ?? signed, options, voidBody).awaitResult();
    }
    async requestRefund(service, refund, { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal } = {}) {
        const [expected, endMillis] = [await describeRefund(this.#context.network.id, refund), performance.now() + timeoutMillis];
        const { payment, repeat } = await runWithTimeout(timeoutMillis, signal, (postSignal) => postRefund(service, refund, expected, postSignal));
        const options = { signal, timeoutMillis: Math.min(endMillis - performance.now(), repeat ? SLICE_MILLIS : Infinity) };
        const result = await this.submitPayment(payment, expected, options).catch((error) => {
            if (!repeat || !(error instanceof OutcomeUnknownError))
                throw error;
            return { paymentId: error.paymentId, status: "final", epoch: repeat.epoch, gateway: service.url, isVerified: false };
        });
        return { ...result, payment, isRepeat: repeat !== undefined, isRepeatVerified: false, paidAtMillis: repeat?.paidAtMillis };
    }
    async computeLastEpoch(lifetimeSeconds, options = {}) {
        if (typeof lifetimeSeconds !== "number" || !(lifetimeSeconds >= 0))
            throw new RangeError("lifetimeSeconds must be a number of at least 0");
        return lifetimeSeconds > MAX_RANGED_LIFETIME_SECONDS ? undefined : computeLastEpoch((await this.getLatestCheckpoint(options)).number, lifetimeSeconds);
    }
    async renewRequest(previous, lifetimeSeconds, options = {}) {
        const { expiresAt, lastEpoch } = previous;
        if (typeof lifetimeSeconds !== "number" || !(lifetimeSeconds >= 0) || (lastEpoch !== undefined && lifetimeSeconds > MAX_RANGED_LIFETIME_SECONDS)) {
            throw new RangeError(`lifetimeSeconds must be a number of at least 0, and at most ${MAX_RANGED_LIFETIME_SECONDS} for a request with lastEpoch`);
        }
        if (!(expiresAt > 0) || previous.isReusable)
            throw new RangeError("the request has no expiresAt, so it stays payable and needs no renewal");
        const number = await awaitRequestClosed(this.#createReader(options), expiresAt);
        await this.checkUnpaid(previous, number, options);
        return { ...previous, expiresAt: Math.floor(Date.now() / 1000 + lifetimeSeconds) + 1, ...(lastEpoch !== undefined && { lastEpoch: computeLastEpoch(number, lifetimeSeconds) }) };
    }
    async checkUnpaid(sale, checkpoint, { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal } = {}) {
        const [reader, verifier, { lastEpoch }] = [new SaleReader(this.#context, sale), new ClaimVerifier(this.#context, this.#waitHistory.proofQueues, sale), sale];
        const payable = lastEpoch === undefined ? undefined : { first: Math.max(lastEpoch - MAX_LIFETIME_EPOCHS, 1), last: Math.min(checkpoint, lastEpoch) };
        await runWithTimeout(timeoutMillis, signal, (querySignal) => checkUnpaid(this.#context.ranking.gateways, reader, verifier, payable, querySignal));
    }
    async beginSale(options = {}) {
        return beginSale(this.#context, this.#createReader({ ...options, timeoutMillis: options.timeoutMillis ?? 2 * DEFAULT_TIMEOUT_MILLIS }));
    }
    async waitForPayments(sale, options = {}) {
        return new SaleWait(this.#context, this.#waitHistory, sale, options).awaitPayments();
    }
    async watchPayments(sale, onPayment, options = {}) {
        return new SaleWait(this.#context, this.#waitHistory, sale, options, onPayment).awaitPayments();
    }
    async fetchReceipt(paymentId, options = {}) {
        return (await this.#awaitReceipt(paymentId, options)).receipt;
    }
    async lookUpPayment(paymentId, options = {}) {
        const { receipt, gateway } = await this.#awaitReceipt(paymentId, options);
        return { paymentId: receipt.payment_id, status: "final", epoch: receipt.epoch, gateway, isVerified: true, isRepeat: false, isRepeatVerified: false };
    }
    async getAccount(address, timeoutMillis = DEFAULT_TIMEOUT_MILLIS) {
        if (this.#context.trustGateways)
            return this.getUnverifiedAccount(address, { timeoutMillis });
        return queryAccount(this.#createReader({ timeoutMillis }), encodeAddress(decodeAddress(address)));
    }
    async getCertifiedAccount(address, { minCheckpoint = 0, ...options } = {}) {
        if (!Number.isSafeInteger(minCheckpoint) || minCheckpoint < 0)
            throw new RangeError("minCheckpoint must be an integer of at least 0");
        return queryCertifiedAccount(this.#createReader(options), encodeAddress(decodeAddress(address)), minCheckpoint);
    }
    async getUnverifiedAccount(address, options = {}) {
        return queryUnverifiedAccount(this.#createReader(options), this.#context.networkCheck, encodeAddress(decodeAddress(address)));
    }
    async listPayments(access, { lastCheckpoint, count = 20, ...options } = {}) {
        if (!Number.isInteger(count) || count < 1 || count > MAX_HISTORY_COUNT)
            throw new RangeError(`count must be an integer from 1 to ${MAX_HISTORY_COUNT}`);
        if (lastCheckpoint !== undefined && !(Number.isSafeInteger(lastCheckpoint) && lastCheckpoint >= 1))
            throw new RangeError("lastCheckpoint must be an integer of at least 1");
        return this.#createReader(options).queryGateways(async (gateway, signal) => ({ value: await new ArchiveReader(this.#context.updater, gateway, access, signal).listNewest(lastCheckpoint, count), rank: Infinity }));
    }
    async followPayments(access, afterCheckpoint, onHistory, options = {}) {
        if (!Number.isSafeInteger(afterCheckpoint) || afterCheckpoint < 0)
            throw new RangeError("afterCheckpoint must be an integer of at least 0");
        if (options.snapshotRoot !== undefined && !/^[0-9a-f]{64}$/.test(options.snapshotRoot))
            throw new RangeError("snapshotRoot must be 64 lowercase hexadecimal digits");
        return followHistory(this.#context.updater, [...this.#context.ranking.gateways], access, afterCheckpoint, onHistory, options);
    }
    async getLatestCheckpoint(options = {}) {
        return (await this.#createReader(options).getHeader()).checkpoint;
    }
    async fetchUpdates(options = {}) {
        return this.#createReader(options).queryGateways(async (gateway, signal) => ({ value: await fetchUpdates(this.#context.network.chain, gateway, signal), rank: Infinity }));
    }
    #createReader({ timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal }) {
        return new CheckpointReader(this.#context.roots, this.#context.ranking.gateways, timeoutMillis, signal);
    }
    async #awaitReceipt(paymentId, { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal }) {
        const { updater, networkCheck, ranking } = this.#context;
        const id = encodeHex(decodeHex(paymentId, 32, "paymentId"));
        const verdict = await runWithTimeout(timeoutMillis, signal, (querySignal) => queryReceipt(ranking.gateways, networkCheck, updater, id, querySignal));
        if ("failure" in verdict)
            throw new OutcomeUnknownError(id, verdict.failure);
        return verdict;
    }
}
