import { decodeAddress, encodeAddress } from "./address.js";
import { checkBytes, computeHash, concatenateBytes, decodeBase64, decodeHex, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { SaleMismatchError } from "./errors.js";
import { checkExpiry, checkUint64, formatTime, parseTime, parseUint64 } from "./values.js";
import { verifyByZip215 } from "./zip215.js";
const DOMAIN = encodeText("voltra/payment/1");
export const VOID_DOMAIN = encodeText("voltra/void/1");
const PKCS8_PREFIX = decodeHex("302e020100300506032b657004220420", 16, "prefix");
const FIELD_NAMES = ["payer", "sequence", "payee", "amount", "expires_at", "reference", "signature"];
function encodeFields(payment, minAmount = 1n) {
    return concatenateBytes(decodeAddress(payment.payer), encodeUint64(checkUint64(payment.sequence, 0n, "sequence")), decodeAddress(payment.payee), encodeUint64(checkUint64(payment.amount, minAmount, "amount")), encodeUint64(BigInt(checkExpiry(payment.expiresAt))), decodeHex(payment.reference, 16, "reference"));
}
export function encodePayment(networkId, payment) {
    return concatenateBytes(DOMAIN, decodeHex(networkId, 32, "networkId"), encodeFields(payment));
}
export async function computePaymentId(networkId, payment) {
    return encodeHex(await computeHash(encodePayment(networkId, payment)));
}
export async function computeRivalId(networkId, refused, rival) {
    const spend = { ...refused, payee: `${rival.payee}`, amount: parseUint64(rival.amount, "amount"), expiresAt: parseTime(`${rival.expires_at}`), reference: `${rival.reference}` };
    const rivalId = encodeHex(await computeHash(DOMAIN, decodeHex(networkId, 32, "networkId"), encodeFields(spend, 0n)));
    if (rivalId === (await computePaymentId(networkId, refused)))
        throw new RangeError("the rival is the payment itself");
    return rivalId;
}
export async function hasValidSignature(networkId, signed) {
    return verifyByZip215(decodeAddress(signed.payer), await computeHash(encodePayment(networkId, signed)), decodeHex(signed.signature, 64, "signature"));
}
export function formatPayment(signed) {
    encodeFields(signed);
    const { payer, sequence, payee, amount, expiresAt, reference, signature } = signed;
    return JSON.stringify({ payer, sequence: `${sequence}`, payee, amount: `${amount}`, expires_at: formatTime(expiresAt), reference, signature });
}
export function parsePayment(json) {
    const { payment_id: _, ...fields } = JSON.parse(json) ?? {};
    const unknown = Object.keys(fields).find((name) => !FIELD_NAMES.some((known) => known === name));
    if (unknown !== undefined)
        throw new RangeError(`${JSON.stringify(unknown)} is an unknown field`);
    const missing = FIELD_NAMES.find((name) => typeof fields[name] !== "string");
    if (missing)
        throw new RangeError(`${missing} is missing or is not a JSON string`);
    const signed = {
        payer: encodeAddress(decodeAddress(fields.payer)),
        sequence: parseUint64(fields.sequence, "sequence"),
        payee: encodeAddress(decodeAddress(fields.payee)),
        amount: parseUint64(fields.amount, "amount"),
        expiresAt: parseTime(fields.expires_at),
        reference: fields.reference.toLowerCase(),
        signature: encodeHex(decodeHex(fields.signature, 64, "signature")),
    };
    encodeFields(signed);
    return signed;
}
export function checkSale(payment, sale) {
    for (const field of ["payee", "amount", "reference"]) {
        if (`${payment[field]}`.toLowerCase() !== `${sale[field]}`.toLowerCase()) {
            throw new SaleMismatchError(`payment has the ${field} ${payment[field]}, expected ${sale[field]}`);
        }
    }
}
export function createReference() {
    return encodeHex(crypto.getRandomValues(new Uint8Array(16)));
}
export class Key {
    address;
    #privateKey;
    constructor(privateKey, address) {
        this.address = address;
        this.#privateKey = privateKey;
    }
    static async importSeed(seed) {
        checkBytes(seed, 32, "seed");
        const privateKey = await crypto.subtle.importKey("pkcs8", concatenateBytes(PKCS8_PREFIX, seed), "Ed25519", true, ["sign"]);
        const { x } = await crypto.subtle.exportKey("jwk", privateKey);
        return new Key(privateKey, encodeAddress(decodeBase64(x.replaceAll("-", "+").replaceAll("_", "/"))));
    }
    static async deriveTestWallet(index) {
        if (!Number.isSafeInteger(index) || index < 0)
            throw new RangeError("index must be an integer of at least 0");
        return Key.importSeed(await computeHash(encodeText("voltra-devnet-wallet"), encodeUint64(BigInt(index))));
    }
    async signPayment(networkId, fields) {
        const { sequence, payee, amount, expiresAt, reference } = fields;
        const payment = { payer: this.address, sequence, payee, amount, expiresAt, reference };
        return { ...payment, signature: await this.#signHash(encodePayment(networkId, payment)) };
    }
    async signVoid(paymentId) {
        return this.#signHash(VOID_DOMAIN, decodeHex(paymentId, 32, "paymentId"));
    }
    async #signHash(...parts) {
        return encodeHex(new Uint8Array(await crypto.subtle.sign("Ed25519", this.#privateKey, await computeHash(...parts))));
    }
}
