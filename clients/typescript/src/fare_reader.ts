// A reader's check of vouchers, without a connection. client/fare_reader.go does the same.
import { createReference } from "./payment.js";
import { checkUint64, formatAmount, parseUint64 } from "./values.js";
import { type EndorsedVoucher, computeReserveAddress, hasValidSignatures, parseVoucher } from "./voucher.js";

/** A voucher that a reader has accepted. A hold is a tap-in, and a completion is the tap-out with the amount to capture for it. */
export interface Fare {
  type: "single" | "hold" | "completion";
  /** Minor units, as a decimal string. */
  amount: string;
  voucher: string;
  /** Tells two taps with one voucher from one that is uploaded twice. */
  tap_id?: string;
}

export interface FareReaderOptions {
  networkId: string;
  operator: string;
  /** The most that one log accepts of one reserve, in minor units. It bounds what a dishonest owner can cost at this reader. */
  limit: bigint;
  /** The public keys whose endorsements count. The default is operator. */
  endorsementKeys?: readonly string[];
  /** The time that a voucher must have left for its upload and capture. The default is 48 hours. */
  captureMarginSeconds?: number;
  /** The addresses of the reserves that have caused a loss, in lower case. The address of an owner denies all its reserves. */
  denied?: ReadonlySet<string>;
  /** The fares that the present log already holds. */
  log?: readonly Fare[];
}

export class VoucherRejectedError extends Error {
  override readonly name = "VoucherRejectedError";
}

const DEFAULT_CAPTURE_MARGIN_SECONDS = 48 * 3600;

function rejectUnless(isMet: boolean, cause: string): void {
  if (!isMet) throw new VoucherRejectedError(`the voucher is rejected: ${cause}`);
}

/** Returns the keys under which a reader counts a voucher. */
function listKeys({ owner, voucherKey, number, expiresAt, signature, endorsement }: EndorsedVoucher, type: Fare["type"]) {
  const reserveKey = `${owner} ${voucherKey}`;
  return { numberKey: `${reserveKey} ${number} ${expiresAt} ${type === "completion"}`, holdKey: `hold ${signature}`, totalKeys: [endorsement.signature, reserveKey] };
}

export class FareReader {
  readonly #totals = new Map<string, bigint>();
  readonly #numberKeys = new Set<string>();

  constructor(private readonly options: FareReaderOptions) {
    checkUint64(options.limit, 1n, "limit");
    for (const { type, amount, voucher } of options.log ?? []) this.#countFare(parseVoucher(voucher), type, parseUint64(amount, "amount"));
  }

  /**
   * Verifies a voucher for the request of this tap, whose reference must be new and random. A completion needs none. It returns the fare to append to
   * the log, as one line of JSON, before the gate opens. Client.captureFares and `voltra reserve capture` take that log. An accepted voucher is not final.
   * It throws a VoucherRejectedError, or a RangeError if text is no voucher or the request is reusable.
   */
  async acceptVoucher(text: string, { amount, reference = "", isReusable }: { amount: bigint; reference?: string; isReusable?: boolean }, type: Fare["type"] = "single"): Promise<Fare> {
    if (isReusable && type !== "completion") throw new RangeError("the request is reusable, so one voucher would pass at every reader; each tap needs a request with a new random reference");
    const { networkId, operator, endorsementKeys = [operator], captureMarginSeconds = DEFAULT_CAPTURE_MARGIN_SECONDS, denied, limit } = this.options;
    const voucher = parseVoucher(text);
    rejectUnless(voucher.operator === operator.toLowerCase(), `its operator is ${voucher.operator}, expected ${operator}`);
    rejectUnless(checkUint64(amount, 1n, "amount") <= voucher.amount, `it covers ${formatAmount(voucher.amount)}, and the fare is ${formatAmount(amount)}`);
    rejectUnless(endorsementKeys.some((key) => key.toLowerCase() === voucher.endorsement.key), `its endorsement is by the unknown key ${voucher.endorsement.key}`);
    rejectUnless(await hasValidSignatures(networkId, voucher), "it or its endorsement is not signed for this reserve on this network");
    if (type !== "completion") {
      rejectUnless(/[^0]/.test(reference) && voucher.reference === reference.toLowerCase(), `its reference is ${voucher.reference}, expected the non-zero ${reference} of this tap`);
      rejectUnless(voucher.expiresAt >= Date.now() / 1000 + captureMarginSeconds, `it leaves less than ${captureMarginSeconds} s for its capture`);
    }
    rejectUnless(voucher.expiresAt > Date.now() / 1000, "it has expired");
    rejectUnless(!denied?.has(await computeReserveAddress(voucher)), "its reserve is denied");
    rejectUnless(!denied?.has(voucher.owner), `its owner ${voucher.owner} is denied`);
    // No await follows, so concurrent taps count each other.
    const { numberKey, totalKeys } = listKeys(voucher, type);
    const [ofEndorsement, ofReserve] = totalKeys.map((key) => (this.#totals.get(key) ?? 0n) + this.#computeExposure(voucher, type, amount));
    rejectUnless(!this.#numberKeys.has(numberKey), `this reader has accepted number ${voucher.number} of the reserve before`);
    rejectUnless((ofEndorsement ?? 0n) <= voucher.endorsement.amount, `the fares at this reader would exceed the endorsed ${formatAmount(voucher.endorsement.amount)}`);
    rejectUnless((ofReserve ?? 0n) <= limit, `the fares of the reserve would exceed this reader's limit of ${formatAmount(limit)}`);
    this.#countFare(voucher, type, amount);
    return { type, amount: `${amount}`, voucher: text.trim(), tap_id: createReference() };
  }

  /** Returns what a fare adds to the totals. A hold in the same log has counted for its completion. */
  #computeExposure(voucher: EndorsedVoucher, type: Fare["type"], amount: bigint): bigint {
    const heldAmount = type === "completion" ? this.#totals.get(listKeys(voucher, type).holdKey) ?? 0n : 0n;
    return amount > heldAmount ? amount - heldAmount : 0n;
  }

  #countFare(voucher: EndorsedVoucher, type: Fare["type"], amount: bigint): void {
    const [{ numberKey, holdKey, totalKeys }, exposure] = [listKeys(voucher, type), this.#computeExposure(voucher, type, amount)];
    for (const key of type === "hold" ? [...totalKeys, holdKey] : totalKeys) this.#totals.set(key, (this.#totals.get(key) ?? 0n) + exposure);
    this.#numberKeys.add(numberKey);
  }
}
