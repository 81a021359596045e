// A depot's record of its captures. It has the lines of the journal of client/depot.go.
import type { Fare } from "../fare_reader.js";
import { type SignedPayment, formatPayment, parsePayment } from "../payment.js";
import type { Voucher } from "../voucher.js";
import type { WalletStorage } from "../wallet/storage.js";
import { formatObject, parseObject } from "./checksum.js";
import { getVoucher } from "./payments.js";

/** The latest capture of a voucher, with the type and the tap_id of the fare whose amount it captures. */
export interface JournalRecord {
  status: "pending" | "final" | "refused" | "duplicate";
  payment: SignedPayment;
  /** That of the outcome. No earlier checkpoint can explain a refusal, because it can precede a deposit. */
  epoch?: number;
  type: Fare["type"];
  tap_id?: string;
  /** The capture is final, its voucher had expired when this was recorded, and no earlier checkpoint was proven to have it. */
  late?: true | undefined;
}

export const formatReserveKey = ({ owner, operator, voucherKey }: Voucher): string => `${owner} ${operator} ${voucherKey}`;
export const formatNumberKey = (voucher: Voucher): string => `${formatReserveKey(voucher)} ${voucher.number} ${voucher.expiresAt}`;
/** Covers the signed fields. */
export const formatVoucherKey = (voucher: Voucher): string => `${formatNumberKey(voucher)} ${voucher.amount} ${voucher.reference}`;

export class CaptureJournal {
  readonly #records = new Map<string, JournalRecord>();
  /** The last final capture of each number in the storage as it was opened, and the first one since. */
  readonly #journaledCaptures = new Map<string, SignedPayment>();
  readonly #finalCaptures = new Map<string, SignedPayment>();
  #unwrittenLines: string[] = [];
  #lastWrite: Promise<void> = Promise.resolve();

  constructor(private readonly storage: Pick<WalletStorage, "appendLines">, lines: readonly string[]) {
    for (const line of lines.filter((text) => text.trim())) {
      const record = parseObject<JournalRecord>(line).value;
      if (!record.payment) throw new RangeError('a line lacks the field "payment", so the storage is no journal of captures');
      const payment = parsePayment(JSON.stringify(record.payment));
      this.#records.set(formatVoucherKey(getVoucher(payment)), { ...record, payment });
      if (record.status === "final") this.#journaledCaptures.set(formatNumberKey(getVoucher(payment)), payment);
    }
  }

  getRecord(voucher: Voucher): JournalRecord | undefined {
    return this.#records.get(formatVoucherKey(voucher));
  }

  /** Returns the latest record of each voucher. */
  listRecords(): Iterable<JournalRecord> {
    return this.#records.values();
  }

  /** Returns an earlier call's final capture of the voucher's number. A restore of the network can have lost it. */
  getJournaledCapture(voucher: Voucher): SignedPayment | undefined {
    return this.#journaledCaptures.get(formatNumberKey(voucher));
  }

  /** Returns this call's final capture of the voucher's number, which can be that of another voucher. */
  getFinalCapture(voucher: Voucher): SignedPayment | undefined {
    return this.#finalCaptures.get(formatNumberKey(voucher));
  }

  /** Resolves once record is durable. Records that arrive during a write share the next one, and none follows a failed one. */
  appendRecord(record: JournalRecord): Promise<void> {
    return this.#indexRecord(record) ? this.#writeRecord(record) : this.#lastWrite;
  }

  /** Appends record, a final capture of this call, again without the mark "late". */
  async clearLateMark(record: JournalRecord): Promise<void> {
    const cleared = { ...record, late: undefined };
    await this.#writeRecord(cleared);
    this.#records.set(formatVoucherKey(getVoucher(record.payment)), cleared);
  }

  #writeRecord(record: JournalRecord): Promise<void> {
    if (this.#unwrittenLines.push(formatObject({ ...record, payment: JSON.parse(formatPayment(record.payment)) })) === 1) {
      this.#lastWrite = this.#lastWrite.then(() => this.storage.appendLines(this.#unwrittenLines.splice(0)));
    }
    return this.#lastWrite;
  }

  /** Omits a second final capture of a number. That is the first one again, found for a voucher that differs only in its amount. */
  #indexRecord(record: JournalRecord): boolean {
    const voucher = getVoucher(record.payment);
    if (record.status === "final" && this.getFinalCapture(voucher)) return false;
    if (record.status === "final") this.#finalCaptures.set(formatNumberKey(voucher), record.payment);
    this.#records.set(formatVoucherKey(voucher), record);
    return true;
  }
}
