import { decodeAddress, encodeAddress } from "../address.js";
import { decodeHex, encodeHex } from "../bytes.js";
import { runCertifiedCall } from "../certified_call.js";
import { OutcomeUnknownError, RefusedError } from "../errors.js";
import { KEY_RECORD_TYPES, createKeyRecord, setRecoveryAccount } from "../key_records.js";
import { acceptsAmount } from "../payment.js";
import { checkLastEpoch } from "../ranged.js";
import { checkExpiry, checkUint64 } from "../values.js";
import { describeFailure } from "./failures.js";
import { WalletHost } from "./host.js";
import { Machine } from "./machine.js";
import { getStatus, getSaleKey, isVerifiedPaid } from "./record.js";
import { WalletRequests } from "./requests.js";
import { formatHeader, parseLines } from "./storage.js";
const MIN_RETENTION_MILLIS = 31 * 24 * 3600_000;
const MAX_RANGED_EXPIRY_HOURS = 27;
function normalizeRequest(request) {
    const { amount, expiresAt = 0, lastEpoch } = request;
    if (!acceptsAmount(request, checkUint64(amount, 1n, "amount")))
        throw new RangeError(`amount is ${amount}, expected the payer's choice of at least ${request.minAmount}`);
    if (expiresAt !== 0)
        checkExpiry(expiresAt);
    if (lastEpoch !== undefined && checkLastEpoch(lastEpoch) && (expiresAt === 0 || expiresAt > Date.now() / 1000 + MAX_RANGED_EXPIRY_HOURS * 3600)) {
        throw new RangeError(`a request with lastEpoch needs an expiresAt that is at most ${MAX_RANGED_EXPIRY_HOURS} hours ahead of this device's clock`);
    }
    return { ...request, expiresAt, payee: encodeAddress(decodeAddress(request.payee)), reference: encodeHex(decodeHex(request.reference, 16, "reference")) };
}
export class Wallet {
    context;
    host;
    options;
    constructor(context, host, options) {
        this.context = context;
        this.host = host;
        this.options = options;
    }
    get address() {
        return this.options.key.address;
    }
    static async open(context, options) {
        const { key, storage, retentionMillis = 0, keepSigned } = options;
        try {
            const [header, lines] = [formatHeader(context.network.id, key.address), [...(await storage.readLines())]];
            if (lines.length === 0)
                await storage.appendLines([(lines[0] = header)]);
            if (lines[0] === formatHeader(context.network.id, key.address, 1))
                await storage.replaceLines(lines.fill(header, 0, 1));
            const config = { networkId: context.network.id, key, retentionMillis: Math.max(retentionMillis || 0, MIN_RETENTION_MILLIS), keepsSigned: keepSigned === true, trustsGateways: context.trustGateways };
            return new Wallet(context, new WalletHost(new Machine(config, parseLines(lines, header)), storage, new WalletRequests(context, key), lines.length, options.onSettle), options);
        }
        catch (error) {
            await storage.close();
            throw error;
        }
    }
    async sendPayment(request, options = {}) {
        const { reply, settlements } = await this.#runPurchase(request, false, options);
        const record = reply.record;
        const result = this.#describeRecord(record, settlements[0]);
        const isRepeat = result.isRepeat || reply.isRepeat === true;
        const isRepeatVerified = result.isRepeatVerified || (reply.isRepeat === true && record.isVerified === true);
        return { ...result, payment: record.signed, isRepeat, isRepeatVerified, paidAtMillis: isRepeat ? record.paidAtMillis : undefined };
    }
    async signPayment(request, options = {}) {
        const { reply, settlements } = await this.#runPurchase(request, true, options);
        const record = reply.record;
        if (record.state !== "pending")
            this.#describeRecord(record, settlements[0]);
        if (!(await this.host.syncWrites()))
            throw new OutcomeUnknownError(record.paymentId, `a write has failed, and can have stored it as pending: ${this.host.writeError}`);
        return record.signed;
    }
    listPending() {
        return this.host.machine.listPending().map(({ record }) => ({ paymentId: record.paymentId, payment: record.signed }));
    }
    async resumePayments(options = {}) {
        return (await this.#runCall((call) => ({ type: "resume", call }), options)).settlements;
    }
    async cancelPayments(paymentIds, options = {}) {
        return (await this.#runCall((call) => ({ type: "cancel", call, ids: [...paymentIds] }), options)).settlements;
    }
    async discardPayment(paymentId, options = {}) {
        await this.#runCall((call) => ({ type: "discard", call, id: paymentId }), options);
    }
    async setRecoveryAccount(account, recovery, options = {}) {
        return runCertifiedCall(this.context, options, (call) => setRecoveryAccount(call, this, encodeAddress(decodeAddress(account)), encodeAddress(decodeAddress(recovery))));
    }
    async replaceKey(account, publicKey, options = {}) {
        return runCertifiedCall(this.context, options, (call) => createKeyRecord(call, this, KEY_RECORD_TYPES.signer, encodeAddress(decodeAddress(account)), encodeAddress(decodeAddress(publicKey))));
    }
    sendKeyTransfer(request, options) {
        this.host.requests.keyTransfers.add(getSaleKey(request));
        return this.sendPayment(request, options);
    }
    findRecord(request) {
        return this.host.machine.sales.get(getSaleKey(request))?.record;
    }
    async compareRecord(request, options) {
        const record = this.findRecord(request);
        if (!record || !isVerifiedPaid(record))
            return record;
        await this.#runCall((call) => ({ type: "comparison", call, record }), options);
        await this.host.compareOutcome(record, options.signal);
        return this.findRecord(request);
    }
    async waitUntilIdle(options = {}) {
        await this.#runCall((call) => ({ type: "idleWait", call }), options);
    }
    close() {
        return this.host.close();
    }
    async #runCall(createEvent, { timeoutMillis, signal }, isConfirmed) {
        for (;;) {
            if (signal?.aborted)
                throw describeFailure("interrupted", {}, undefined);
            const ended = await this.host.runCall(createEvent, timeoutMillis, signal);
            if (!ended.reply.failure)
                return ended;
            if (!(await isConfirmed?.(ended.reply)))
                throw describeFailure(ended.reply.failure, ended.reply, this.host.writeError, this.host.requests.gatewayFailures);
        }
    }
    async #runPurchase(request, isHandOver, options) {
        const fenceReference = encodeHex(crypto.getRandomValues(new Uint8Array(16)));
        let purchase = { type: "purchase", request: normalizeRequest(request), fenceReference, isHandOver, isConfirmedUnpaid: false, confirmedSubmitted: [] };
        await this.compareRecord(purchase.request, options);
        return this.#runCall((call) => ({ ...purchase, call, nonce: crypto.getRandomValues(new Uint16Array(1))[0] }), options, async ({ failure, uncancelled = [] }) => {
            if ((failure === "unconfirmed" || failure === "amountUnconfirmed" || failure === "renewalUnconfirmed") && (await this.options.confirmUnpaid?.(request)) === true)
                purchase = { ...purchase, isConfirmedUnpaid: true };
            else if (failure === "submissionUnconfirmed" && (await this.options.confirmSubmitted?.(uncancelled.map(({ signed }) => signed))) === true) {
                purchase = { ...purchase, confirmedSubmitted: [...purchase.confirmedSubmitted, ...uncancelled.map(({ paymentId }) => paymentId)] };
            }
            else
                return false;
            return true;
        });
    }
    #describeRecord(record, settlement) {
        const [{ paymentId, epoch = 0, reason = "", isVerified = false }, status] = [record, getStatus(record)];
        const answer = settlement?.payment === record.signed ? settlement : undefined;
        if (status === "pending" || (!isVerified && !this.host.machine.config.trustsGateways)) {
            throw answer?.error instanceof OutcomeUnknownError ? answer.error : new OutcomeUnknownError(paymentId, "no gateway answered in time");
        }
        if (status === "refused")
            throw answer?.error instanceof RefusedError ? answer.error : new RefusedError(paymentId, reason);
        const isDuplicate = status === "duplicate";
        return answer?.result?.status === status ? answer.result : { paymentId, status, epoch, gateway: "", isVerified, isRepeat: isDuplicate, isRepeatVerified: isDuplicate && isVerified };
    }
}
