import { createReference } from "./payment.js";
import { checkUint64, formatAmount, parseUint64 } from "./values.js";
import { computeReserveAddress, hasValidSignatures, parseVoucher } from "./voucher.js";
export class VoucherRejectedError extends Error {
    name = "VoucherRejectedError";
}
const DEFAULT_CAPTURE_MARGIN_SECONDS = 48 * 3600;
function rejectUnless(isMet, cause) {
    if (!isMet)
        throw new VoucherRejectedError(`the voucher is rejected: ${cause}`);
}
function listKeys({ owner, voucherKey, number, expiresAt, signature, endorsement }, type) {
    const reserveKey = `${owner} ${voucherKey}`;
    return { numberKey: `${reserveKey} ${number} ${expiresAt} ${type === "completion"}`, holdKey: `hold ${signature}`, totalKeys: [endorsement.signature, reserveKey] };
}
export class FareReader {
    options;
    #totals = new Map();
    #numberKeys = new Set();
    constructor(options) {
        this.options = options;
        checkUint64(options.limit, 1n, "limit");
        for (const { type, amount, voucher } of options.log ?? [])
            this.#countFare(parseVoucher(voucher), type, parseUint64(amount, "amount"));
    }
    async acceptVoucher(text, { amount, reference = "", isReusable }, type = "single") {
        if (isReusable && type !== "completion")
            throw new RangeError("the request is reusable, so one voucher would pass at every reader; each tap needs a request with a new random reference");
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
        const { numberKey, totalKeys } = listKeys(voucher, type);
        const [ofEndorsement, ofReserve] = totalKeys.map((key) => (this.#totals.get(key) ?? 0n) + this.#computeExposure(voucher, type, amount));
        rejectUnless(!this.#numberKeys.has(numberKey), `this reader has accepted number ${voucher.number} of the reserve before`);
        rejectUnless((ofEndorsement ?? 0n) <= voucher.endorsement.amount, `the fares at this reader would exceed the endorsed ${formatAmount(voucher.endorsement.amount)}`);
        rejectUnless((ofReserve ?? 0n) <= limit, `the fares of the reserve would exceed this reader's limit of ${formatAmount(limit)}`);
        this.#countFare(voucher, type, amount);
        return { type, amount: `${amount}`, voucher: text.trim(), tap_id: createReference() };
    }
    #computeExposure(voucher, type, amount) {
        const heldAmount = type === "completion" ? this.#totals.get(listKeys(voucher, type).holdKey) ?? 0n : 0n;
        return amount > heldAmount ? amount - heldAmount : 0n;
    }
    #countFare(voucher, type, amount) {
        const [{ numberKey, holdKey, totalKeys }, exposure] = [listKeys(voucher, type), this.#computeExposure(voucher, type, amount)];
        for (const key of type === "hold" ? [...totalKeys, holdKey] : totalKeys)
            this.#totals.set(key, (this.#totals.get(key) ?? 0n) + exposure);
        this.#numberKeys.add(numberKey);
    }
}
