import { formatPayment, parsePayment } from "../payment.js";
import { formatObject, parseObject } from "./checksum.js";
import { getVoucher } from "./payments.js";
export const formatReserveKey = ({ owner, operator, voucherKey }) => `${owner} ${operator} ${voucherKey}`;
export const formatNumberKey = (voucher) => `${formatReserveKey(voucher)} ${voucher.number} ${voucher.expiresAt}`;
export const formatVoucherKey = (voucher) => `${formatNumberKey(voucher)} ${voucher.amount} ${voucher.reference}`;
export class CaptureJournal {
    storage;
    #records = new Map();
    #journaledCaptures = new Map();
    #finalCaptures = new Map();
    #unwrittenLines = [];
    #lastWrite = Promise.resolve();
    constructor(storage, lines) {
        this.storage = storage;
        for (const line of lines.filter((text) => text.trim())) {
            const record = parseObject(line).value;
            if (!record.payment)
                throw new RangeError('a line lacks the field "payment", so the storage is no journal of captures');
            const payment = parsePayment(JSON.stringify(record.payment));
            this.#records.set(formatVoucherKey(getVoucher(payment)), { ...record, payment });
            if (record.status === "final")
                this.#journaledCaptures.set(formatNumberKey(getVoucher(payment)), payment);
        }
    }
    getRecord(voucher) {
        return this.#records.get(formatVoucherKey(voucher));
    }
    listRecords() {
        return this.#records.values();
    }
    getJournaledCapture(voucher) {
        return this.#journaledCaptures.get(formatNumberKey(voucher));
    }
    getFinalCapture(voucher) {
        return this.#finalCaptures.get(formatNumberKey(voucher));
    }
    appendRecord(record) {
        return this.#indexRecord(record) ? this.#writeRecord(record) : this.#lastWrite;
    }
    async clearLateMark(record) {
        const cleared = { ...record, late: undefined };
        await this.#writeRecord(cleared);
        this.#records.set(formatVoucherKey(getVoucher(record.payment)), cleared);
    }
    #writeRecord(record) {
        if (this.#unwrittenLines.push(formatObject({ ...record, payment: JSON.parse(formatPayment(record.payment)) })) === 1) {
            this.#lastWrite = this.#lastWrite.then(() => this.storage.appendLines(this.#unwrittenLines.splice(0)));
        }
        return this.#lastWrite;
    }
    #indexRecord(record) {
        const voucher = getVoucher(record.payment);
        if (record.status === "final" && this.getFinalCapture(voucher))
            return false;
        if (record.status === "final")
            this.#finalCaptures.set(formatNumberKey(voucher), record.payment);
        this.#records.set(formatVoucherKey(voucher), record);
        return true;
    }
}
