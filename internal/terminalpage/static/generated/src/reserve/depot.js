import { decodeHex } from "../bytes.js";
import { CertifiedCall, RESERVE_PAYMENT_LIFETIME_SECONDS, runCertifiedCall } from "../certified_call.js";
import { CheckpointReader, isRecent } from "../checkpoint.js";
import { computePaymentId } from "../payment.js";
import { queryReceipt } from "../query.js";
import { DEFAULT_TIMEOUT_MILLIS } from "../submission.js";
import { parseUint64 } from "../values.js";
import { computeReserveAddress, hasValidSignatures, parseVoucher } from "../voucher.js";
import { MAX_SALE_PAYMENTS, SaleReader, findProvenPayment } from "../wait_request.js";
import { readCaptureGrace } from "./account.js";
import { classifyRefusal, mergeTaps, precedesExpiry } from "./fares.js";
import { CaptureJournal, formatNumberKey, formatReserveKey, formatVoucherKey } from "./journal.js";
import { computeRegisterAddress, getRegisterIndex, getVoucher, isCapturable, signCapture } from "./payments.js";
const MAX_CONCURRENT_CAPTURES = 128;
export const CAPTURE_TIMEOUT_MILLIS = 600_000;
const EXPLANATION_TIMEOUT_MILLIS = 60_000;
const DECLINED_CAPTURE_TIMEOUT_MILLIS = 2000;
const MAX_CLOCK_OFFSET_MILLIS = 3000;
const MAX_CAPTURE_EPOCH_DISTANCE = 32;
const hasExpired = ({ expiresAt }) => expiresAt <= Date.now() / 1000;
async function readRefusalEvidence(call, voucher, { balance, checkpoint }, register) {
    const getSeconds = (millis = 0) => Math.floor(millis / 1000);
    const [balanceCutoffSeconds, nowSeconds] = [getSeconds(checkpoint.cutoffMillis), getSeconds(Date.now())];
    const grace = Math.max(nowSeconds, balanceCutoffSeconds) >= voucher.expiresAt ? await readCaptureGrace(call, checkpoint.number) : undefined;
    return { balance, balanceCutoffSeconds, register: register?.nextSequence ?? 0n, registerCutoffSeconds: getSeconds(register?.checkpoint?.cutoffMillis), nowSeconds, grace };
}
function parseFares(fares) {
    const [distinctFares, malformedCaptures] = [new Map(), []];
    for (const [index, fare] of fares.entries()) {
        try {
            decodeHex(fare.tap_id ?? "0".repeat(32), 16, "tap_id");
            const tap = { type: fare.type, amount: parseUint64(fare.amount, "amount"), tapId: fare.tap_id };
            distinctFares.set(`${fare.type} ${fare.amount} ${fare.voucher} ${fare.tap_id}`, { voucher: parseVoucher(fare.voucher), tap });
        }
        catch (error) {
            const detail = `fares[${index}] is malformed: ${error.message}`;
            malformedCaptures.push({ reserve: "", owner: "", number: 0, reference: "", amount: 0n, status: "lost", loss: "invalid", detail });
        }
    }
    return { parsedFares: distinctFares.values(), malformedCaptures };
}
async function runInSlots(items, processItem) {
    const remainingItems = items.values();
    await Promise.all(Array.from({ length: MAX_CONCURRENT_CAPTURES }, async () => {
        for (const item of remainingItems)
            await processItem(item);
    }));
}
async function runCapturePass(items, runStep) {
    await runInSlots(items, (item) => runStep(item).catch((error) => void (item.capture.detail = [`${error?.message ?? error}`, item.submissionDetail].filter(Boolean).join("; "))));
    return items.filter(({ capture }) => capture.status === "unknown" && capture.detail === undefined);
}
export async function captureFares(call, options, fares) {
    const depot = new Depot(call, options.key, new CaptureJournal(options.journal, await options.journal.readLines()));
    const { parsedFares, malformedCaptures } = parseFares(fares);
    const items = await depot.mergeFares(parsedFares, options.capturesOpenHolds === true);
    let dueItems = items.filter(({ capture }) => capture.status === "unknown").sort((first, second) => Number(second.capture.amount - first.capture.amount));
    const expiredHolds = items.filter(({ voucher, capture }) => capture.status === "open" && hasExpired(voucher));
    dueItems = await runCapturePass(dueItems, (item) => depot.sendFirstCapture(item));
    dueItems = await runCapturePass(dueItems, (item) => depot.resumeCapture(item));
    await depot.checkLateCaptures();
    await runCapturePass(dueItems, (item) => depot.resolveCapture(item));
    await runCapturePass(expiredHolds, (item) => depot.explainExpiredHold(item));
    await depot.checkLateCaptures();
    await depot.attributeNumbers(items);
    depot.attributeOverdrafts(items);
    const underpaidItems = items.filter(({ tap, capture }) => capture.status === "captured_earlier" && capture.amount < tap.amount && tap.type !== "hold");
    const losses = underpaidItems.map(({ tap, capture }) => ({ ...capture, status: "lost", loss: "second_exit", amount: tap.amount, paymentId: undefined }));
    return [...malformedCaptures, ...items.map(({ capture }) => capture), ...losses];
}
class Depot {
    call;
    key;
    journal;
    #networkId;
    #startMillis = Date.now();
    #registerReads = new Map();
    #uncheckedLateRecords = [];
    #latestHeader;
    #lastEpoch;
    constructor(call, key, journal) {
        this.call = call;
        this.key = key;
        this.journal = journal;
        this.#networkId = call.context.network.id;
    }
    async #findInvalidField(voucher, { type, amount }) {
        if (!["single", "hold", "completion"].includes(type))
            return 'type must be "single", "hold" or "completion"';
        if (voucher.operator !== this.key.address)
            return `its operator is ${voucher.operator}, expected ${this.key.address}`;
        if (amount === 0n || amount > voucher.amount)
            return `it covers 1 to ${voucher.amount} minor units, and the fare is ${amount}`;
        return (await hasValidSignatures(this.#networkId, voucher)) ? undefined : "it or its endorsement is not signed for this reserve on this network";
    }
    async mergeFares(fares, capturesOpenHolds) {
        const [items, groups] = [[], new Map()];
        const addItem = async (voucher, { tap, ...state }) => {
            const { owner, number, reference } = voucher;
            items.push({ voucher, tap, record: this.journal.getRecord(voucher), capture: { reserve: await computeReserveAddress(voucher), owner, number, reference, amount: tap.amount, ...state } });
        };
        for (const { voucher, tap } of fares) {
            const [detail, key] = [await this.#findInvalidField(voucher, tap), formatVoucherKey(voucher)];
            if (detail)
                await addItem(voucher, { tap, status: "lost", loss: "invalid", detail });
            else
                groups.set(key, { voucher, taps: [...(groups.get(key)?.taps ?? []), tap] });
        }
        for (const { voucher, taps } of groups.values()) {
            const record = this.journal.getRecord(voucher);
            const journaled = record && (record.type !== "hold" || record.status === "final") ? { type: record.type, amount: record.payment.amount, tapId: record.tap_id } : undefined;
            for (const result of mergeTaps(taps, journaled, capturesOpenHolds || record !== undefined))
                await addItem(voucher, result);
        }
        return items;
    }
    async sendFirstCapture(item) {
        if (!item.record && !this.journal.getJournaledCapture(item.voucher) && !this.journal.getFinalCapture(item.voucher))
            await this.#sendCapture(item);
    }
    async resumeCapture(item) {
        if (!item.isSignedInCall) {
            if (await this.#isNumberCaptured(item))
                return void (item.capture.status = "unattributed");
            if (!item.record || item.record.status === "final" || (await this.#isBeyondLedger(item.record)))
                return this.#sendCapture(item);
        }
        await this.#awaitCaptureEnd(item);
        if (item.capture.status === "unknown" && (await this.#allowsAnotherCapture(item)))
            await this.#sendCapture(item);
    }
    async resolveCapture(item) {
        while (item.capture.status === "unknown") {
            this.call.signal.throwIfAborted();
            await this.#awaitCaptureEnd(item);
            if (item.capture.status === "unknown" && !(await this.#explainRefusal(item)))
                await this.#sendCapture(item);
        }
    }
    async #sendCapture(item) {
        const { voucher, tap, record: previous } = item;
        this.call.signal.throwIfAborted();
        const lastEpoch = Math.max(await this.#getLastEpoch(), previous?.status === "duplicate" ? previous.payment.ranged.lastEpoch + 1 : 0);
        const payment = await signCapture(this.#networkId, this.key, voucher, tap.amount, lastEpoch);
        await this.journal.appendRecord((item.record = { status: "pending", payment, type: tap.type, tap_id: tap.tapId }));
        [item.isSignedInCall, item.isForeign] = [true, await this.#isProvenFinal(payment)];
        let declineTimer;
        const declineTimeout = new AbortController();
        const onDecline = () => void (declineTimer = setTimeout(() => declineTimeout.abort(), DECLINED_CAPTURE_TIMEOUT_MILLIS));
        const call = new CertifiedCall(this.call.context, AbortSignal.any([this.call.signal, declineTimeout.signal]));
        await this.#submitCapture(item, await call.createSubmission(payment, { onDecline }), Infinity).finally(() => clearTimeout(declineTimer));
    }
    async #awaitCaptureEnd(item) {
        const record = item.record;
        if (record.status !== "pending" || record.epoch)
            return;
        const timeoutMillis = item.isSignedInCall ? EXPLANATION_TIMEOUT_MILLIS : DEFAULT_TIMEOUT_MILLIS;
        if (await this.#submitCapture(item, await this.call.createSubmission(record.payment), timeoutMillis))
            return;
        item.record = { ...record, epoch: record.payment.ranged.lastEpoch };
        if (!item.isForeign)
            item.forgottenCapture = record.payment;
        this.call.signal.throwIfAborted();
    }
    async #submitCapture(item, submission, timeoutMillis) {
        const verdict = await submission.awaitVerdict(timeoutMillis);
        const failure = await submission.buildResult(verdict).then(() => undefined, (error) => error);
        if (verdict.kind === "unknown")
            return (item.submissionDetail ??= failure.message), false;
        if (verdict.value === "invalid_signature")
            throw failure;
        const record = { ...item.record, status: verdict.value.status, epoch: verdict.value.epoch };
        [item.record, item.submissionDetail] = [record, undefined];
        await (record.status === "final" ? this.#recordFinalCapture(item, record, !item.isForeign) : this.journal.appendRecord(record));
        return true;
    }
    #allowsAnotherCapture({ voucher, tap, capture, record }) {
        return runCertifiedCall(this.call.context, { timeoutMillis: 2 * DEFAULT_TIMEOUT_MILLIS, signal: this.call.signal }, async (call) => {
            const account = await call.readExistingAccount(capture.reserve, record?.epoch ?? 0);
            if (classifyRefusal(voucher, tap.amount, await readRefusalEvidence(call, voucher, account)).status !== "unknown")
                return false;
            const register = await call.readAccount(await computeRegisterAddress(capture.reserve, getRegisterIndex(voucher.number)), account.checkpoint.number);
            return isCapturable(voucher, register.nextSequence);
        }).catch(() => false);
    }
    async #isNumberCaptured({ voucher, capture }) {
        if (this.journal.getFinalCapture(voucher))
            return true;
        if (!this.journal.getJournaledCapture(voucher))
            return false;
        const address = await computeRegisterAddress(capture.reserve, getRegisterIndex(voucher.number));
        const options = { timeoutMillis: EXPLANATION_TIMEOUT_MILLIS, signal: this.call.signal };
        if (!this.#registerReads.has(address))
            this.#registerReads.set(address, runCertifiedCall(this.call.context, options, (call) => call.readAccount(address)));
        return !isCapturable(voucher, (await this.#registerReads.get(address)).nextSequence);
    }
    async #isBeyondLedger(record) {
        const header = await (this.#latestHeader ??= this.#createReader().getHeader().catch(() => undefined));
        return header !== undefined && isRecent(header) && record.payment.ranged.lastEpoch > header.checkpoint.number + MAX_CAPTURE_EPOCH_DISTANCE;
    }
    async #isProvenFinal(signed) {
        const isSought = ({ payer, amount, expiresAt, ranged }) => payer === signed.payer && amount === signed.amount && expiresAt === signed.expiresAt && ranged?.nonce === signed.ranged.nonce && ranged.lastEpoch === signed.ranged.lastEpoch;
        const sale = { payee: signed.payee, amount: signed.amount, reference: signed.reference };
        const { context } = this.call;
        const searchGateway = async (gateway, signal) => {
            let listedCount = 0;
            const found = await findProvenPayment(context, sale, gateway, (payment) => (listedCount++, isSought(payment)), signal);
            if (found || listedCount < MAX_SALE_PAYMENTS)
                return found !== undefined;
            const paymentId = await computePaymentId(this.#networkId, signed);
            const { body } = await context.link.fetchJson(gateway, `/v1/payments/${paymentId}`, signal);
            return body.status === "final" && "receipt" in (await queryReceipt([gateway], context.networkCheck, context.updater, paymentId, signal));
        };
        return this.#createReader().queryGateways(async (gateway, signal) => ({ value: await searchGateway(gateway, signal), rank: Infinity })).catch(() => false);
    }
    async attributeNumbers(items) {
        const signedKeys = new Map();
        for (const { voucher } of items.filter(({ capture }) => capture.loss !== "invalid")) {
            signedKeys.set(formatNumberKey(voucher), (signedKeys.get(formatNumberKey(voucher)) ?? new Set()).add(formatVoucherKey(voucher)));
        }
        for (const { voucher, capture } of items) {
            const journaled = this.journal.getJournaledCapture(voucher);
            if (journaled && capture.loss === "unfunded")
                capture.isOwnerDishonest = false;
            if (capture.status !== "unattributed")
                continue;
            const final = this.journal.getFinalCapture(voucher) ?? journaled;
            if (final && formatVoucherKey(getVoucher(final)) === formatVoucherKey(voucher))
                await this.#setCaptured(capture, "captured_earlier", final);
            else if (final)
                Object.assign(capture, { status: "lost", loss: "number_used", isOwnerDishonest: true, detail: undefined });
            else if (signedKeys.get(formatNumberKey(voucher)).size > 1)
                capture.isOwnerDishonest = true;
        }
    }
    attributeOverdrafts(items) {
        const [lateAmounts, termAmounts] = [new Map(), new Map()];
        const formatTermKey = (voucher) => `${formatReserveKey(voucher)} ${voucher.expiresAt}`;
        const addAmount = (amounts, key, amount) => amounts.set(key, (amounts.get(key) ?? 0n) + amount);
        const unfundedItems = new Map(items.filter(({ capture }) => capture.loss === "unfunded").map((item) => [formatVoucherKey(item.voucher), item]));
        for (const { status, payment, late } of this.journal.listRecords()) {
            const voucher = getVoucher(payment);
            if (late)
                addAmount(lateAmounts, formatReserveKey(voucher), payment.amount);
            else if (status === "refused" && !unfundedItems.has(formatVoucherKey(voucher)))
                addAmount(termAmounts, formatTermKey(voucher), payment.amount);
        }
        for (const { voucher, capture } of unfundedItems.values())
            addAmount(termAmounts, formatTermKey(voucher), capture.amount);
        for (const { voucher, capture } of unfundedItems.values()) {
            if (termAmounts.get(formatTermKey(voucher)) - capture.amount < (lateAmounts.get(formatReserveKey(voucher)) ?? 0n))
                capture.isOwnerDishonest = false;
        }
    }
    async checkLateCaptures() {
        const recordsByRegister = new Map();
        for (const record of this.#uncheckedLateRecords.splice(0)) {
            const address = await computeRegisterAddress(record.payment.payer, getRegisterIndex(getVoucher(record.payment).number));
            recordsByRegister.set(address, [...(recordsByRegister.get(address) ?? []), record]);
        }
        await runInSlots([...recordsByRegister], async ([address, records]) => {
            const minCheckpoint = Math.max(...records.map(({ epoch }) => epoch ?? 0));
            const register = await runCertifiedCall(this.call.context, { signal: this.call.signal }, (call) => call.readAccount(address, minCheckpoint)).catch(() => undefined);
            if (!register?.isVerified)
                return;
            const isTimely = (voucher) => !isCapturable(voucher, register.nextSequence) && precedesExpiry(register.checkpoint.cutoffMillis / 1000, voucher);
            await Promise.allSettled(records.filter(({ payment }) => isTimely(getVoucher(payment))).map((record) => this.journal.clearLateMark(record)));
        });
    }
    async #recordFinalCapture({ voucher, capture }, record, isOwn) {
        record = { ...record, late: hasExpired(voucher) || undefined };
        if (record.late && !this.journal.getFinalCapture(voucher))
            this.#uncheckedLateRecords.push(record);
        const [isFirst, written] = [isOwn && !this.journal.getFinalCapture(voucher) && !this.journal.getJournaledCapture(voucher), this.journal.appendRecord(record)];
        capture.status = "unattributed";
        await Promise.all([written, isFirst && this.#setCaptured(capture, "captured", record.payment)]);
    }
    async #setCaptured(capture, status, signed) {
        Object.assign(capture, { status, amount: signed.amount, paymentId: await computePaymentId(this.#networkId, signed), detail: undefined });
        delete capture.loss;
    }
    async #getLastEpoch() {
        if (!this.#lastEpoch || performance.now() >= this.#lastEpoch.expiryMillis) {
            const read = { value: this.call.computeLastEpoch(RESERVE_PAYMENT_LIFETIME_SECONDS), expiryMillis: Infinity };
            this.#lastEpoch = read;
            await read.value.finally(() => (read.expiryMillis = performance.now() + (RESERVE_PAYMENT_LIFETIME_SECONDS * 1000) / 2));
        }
        return this.#lastEpoch.value;
    }
    async explainExpiredHold(item) {
        const open = { ...item.capture };
        item.capture.status = "unknown";
        if (!(await this.#explainRefusal(item)) || item.capture.loss === "unfunded")
            item.capture = open;
    }
    async #explainRefusal(item) {
        const { voucher, tap, capture, record } = item;
        const journaled = this.journal.getJournaledCapture(voucher);
        const registerCheckpoint = await runCertifiedCall(this.call.context, { timeoutMillis: EXPLANATION_TIMEOUT_MILLIS, signal: this.call.signal }, async (call) => {
            for (let minCheckpoint = record?.epoch ?? 0;;) {
                const account = await call.readExistingAccount(capture.reserve, minCheckpoint);
                const { checkpoint, hasCurrentCheckpoint } = account;
                const register = await call.readAccountOrAbsence(await computeRegisterAddress(capture.reserve, getRegisterIndex(voucher.number)), checkpoint.number);
                const state = classifyRefusal(voucher, tap.amount, await readRefusalEvidence(call, voucher, account, register));
                if (state.status === "lost" && journaled && !register.isVerified) {
                    throw new Error(`the journal has the final capture ${await computePaymentId(this.#networkId, journaled)} of its number, but no gateway proves its register; list other gateways, or check a statement after a restore of the network`);
                }
                if (state.status !== "lost" || (hasCurrentCheckpoint && this.#startMillis - checkpoint.cutoffMillis <= MAX_CLOCK_OFFSET_MILLIS)) {
                    Object.assign(capture, state);
                    return register.checkpoint?.number ?? 0;
                }
                minCheckpoint = checkpoint.number + 1;
            }
        });
        if (capture.status === "unattributed" && !this.journal.getFinalCapture(voucher))
            await this.#recoverCapture(item, registerCheckpoint);
        return capture.status !== "unknown";
    }
    #createReader() {
        const { context, signal } = this.call;
        return new CheckpointReader(context.roots, context.ranking.gateways, DEFAULT_TIMEOUT_MILLIS, signal);
    }
    async #recoverCapture(item, checkpoint) {
        const { voucher, tap, capture, forgottenCapture } = item;
        const sale = { payee: voucher.operator, amount: tap.amount, reference: voucher.reference, minAmount: 1n };
        const isSought = ({ payer, amount, expiresAt, ranged }) => payer === capture.reserve && ranged?.kind === "capture" && ranged.nonce === voucher.number && expiresAt === voucher.expiresAt && amount <= voucher.amount;
        const found = await this.#createReader().queryGateways(async (gateway, querySignal) => {
            const value = await findProvenPayment(this.call.context, sale, gateway, isSought, querySignal);
            if (!value)
                throw new Error("it lists no such capture");
            return { value, rank: Infinity };
        }).catch(() => undefined);
        const payment = found && (await signCapture(this.#networkId, this.key, voucher, found.payment.amount, found.payment.ranged.lastEpoch));
        if (payment && (await computePaymentId(this.#networkId, payment)) === found.paymentId) {
            const isOwn = forgottenCapture !== undefined && (await computePaymentId(this.#networkId, forgottenCapture)) === found.paymentId;
            return this.#recordFinalCapture(item, { status: "final", payment, type: tap.type, tap_id: tap.tapId }, isOwn);
        }
        if (this.journal.getJournaledCapture(voucher))
            return;
        if (capture.loss !== "expired")
            capture.detail = "this journal has no final capture of its number, and no gateway proves one; use the journal that has it, or add an archive as a gateway";
        else if (await this.#hasNoPayment(sale, checkpoint))
            capture.status = "lost";
        else
            capture.detail = "a later term has overwritten its register, and this journal has no final capture of it; it is lost unless another journal has one";
    }
    #hasNoPayment(sale, last) {
        let missingCount = this.call.countAbsenceReports();
        return this.#createReader().queryGateways(async (gateway, signal) => {
            const query = { asksForProof: false, maxWaitMillis: 0, hasOtherAmounts: true, limit: 1, requiredEpochs: { first: 1, last } };
            if ((await new SaleReader(this.call.context, sale).fetchPayments(gateway, query, signal)).length > 0 || --missingCount > 0)
                throw new Error("too few gateways report that the sale has no payment");
            return { value: true, rank: Infinity };
        }).catch(() => false);
    }
}
