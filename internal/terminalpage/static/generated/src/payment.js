import { decodeAddress, encodeAddress } from "./address.js";
import { checkBytes, computeHash, concatenateBytes, decodeBase64, decodeHex, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { SaleMismatchError } from "./errors.js";
import { MAX_REPLACED_COUNT, RANGED_FIELD_NAMES, TRANSFER_KIND, encodeRangedFields, formatSequenceFields, parseSequenceFields } from "./ranged.js";
import { checkExpiry, checkUint64, formatTime, parseTime, parseUint64 } from "./values.js";
import { verifyByZip215 } from "./zip215.js";
const DOMAIN = encodeText("voltra/payment/1");
const RANGED_DOMAIN = encodeText("voltra/payment/2");
const REQUEST_DOMAIN = encodeText("voltra/request/1");
export const VOID_DOMAIN = encodeText("voltra/void/1");
export const ZERO_REFERENCE = "0".repeat(32);
const PKCS8_PREFIX = decodeHex("302e020100300506032b657004220420", 16, "prefix");
const FIELD_NAMES = ["payer", "payee", "amount", "expires_at", "reference", "signature"];
const CREDENTIAL_NAMES = new Map([["lock", ["owner", "operator"]], ["capture", ["owner", "voucher_amount", "voucher_signature"]], ["release", ["operator"]]]);
function encodeRequestFields(payment, minAmount = 1n) {
    return concatenateBytes(decodeAddress(payment.payee), encodeUint64(checkUint64(payment.amount, minAmount, "amount")), encodeUint64(BigInt(checkExpiry(payment.expiresAt))), decodeHex(payment.reference, 16, "reference"));
}
function encodeFields(payment, minAmount = 1n) {
    const sequence = encodeUint64(checkUint64(payment.sequence, 0n, "sequence"));
    return concatenateBytes(decodeAddress(payment.payer), sequence, encodeRequestFields(payment, minAmount), payment.ranged ? encodeRangedFields(payment.ranged) : []);
}
function encodeSpend(networkId, spend, minAmount) {
    return concatenateBytes(spend.ranged ? RANGED_DOMAIN : DOMAIN, decodeHex(networkId, 32, "networkId"), encodeFields(spend, minAmount));
}
export function encodePayment(networkId, payment) {
    return encodeSpend(networkId, payment, 1n);
}
export async function computeRequestKey(payment, { lastEpoch }) {
    const epochBytes = encodeUint64(BigInt(lastEpoch));
    const digest = await computeHash(REQUEST_DOMAIN, [TRANSFER_KIND], decodeAddress(payment.payer), encodeRequestFields(payment), epochBytes);
    return encodeHex(concatenateBytes(digest.subarray(0, 16), epochBytes));
}
export async function computePaymentId(networkId, payment) {
    return encodeHex(await computeHash(encodePayment(networkId, payment)));
}
export async function computeSpendId(networkId, spend) {
    return encodeHex(await computeHash(encodeSpend(networkId, spend, 0n)));
}
export async function computeRivalId(networkId, refused, rival) {
    if (refused.ranged)
        throw new RangeError("a rival refuses no ranged payment, which can spend a later coin");
    const spend = {
        ...parseSequenceFields({ ...rival, sequence: `${refused.sequence}` }), payer: refused.payer, payee: `${rival.payee}`,
        amount: parseUint64(rival.amount, "amount"), expiresAt: parseTime(`${rival.expires_at}`), reference: `${rival.reference}`,
    };
    const rivalId = await computeSpendId(networkId, spend);
    if (rivalId === (await computePaymentId(networkId, refused)))
        throw new RangeError("the rival is the payment itself");
    return rivalId;
}
export async function hasValidSignature(networkId, signed) {
    const { payer, payee, ranged, credentials } = signed;
    const authorizer = !ranged?.kind ? payer : ranged.kind === "lock" ? credentials?.owner : payee;
    return verifyByZip215(decodeAddress(signed.signer ?? authorizer ?? payer), await computeHash(encodePayment(networkId, signed)), decodeHex(signed.signature, 64, "signature"));
}
export function formatPayment(signed) {
    encodeFields(signed);
    const { payer, payee, amount, expiresAt, reference, signature, signer, credentials: { owner, operator, voucherKey, voucherAmount, voucherSignature } = {} } = signed;
    return JSON.stringify({
        payer, ...formatSequenceFields(signed), payee, amount: `${amount}`, expires_at: formatTime(expiresAt), reference, signature, signer,
        owner, operator, voucher_key: voucherKey, voucher_amount: voucherAmount?.toString(), voucher_signature: voucherSignature,
    });
}
function parseCredentials({ owner, operator, voucher_key, voucher_amount, voucher_signature }) {
    const parseAddress = (text) => encodeAddress(decodeAddress(text));
    return {
        ...(owner && { owner: parseAddress(owner) }), ...(operator && { operator: parseAddress(operator) }), ...(voucher_key && { voucherKey: parseAddress(voucher_key) }),
        ...(voucher_amount && { voucherAmount: parseUint64(voucher_amount, "voucher_amount") }),
        ...(voucher_signature && { voucherSignature: encodeHex(decodeHex(voucher_signature, 64, "voucher_signature")) }),
    };
}
export function parsePayment(json) {
    const { payment_id: _, ...fields } = JSON.parse(json) ?? {};
    const credentialNames = CREDENTIAL_NAMES.get(fields.kind);
    const optionalNames = credentialNames ? ["signer", "voucher_key"] : ["signer"];
    const names = [...FIELD_NAMES, ...(credentialNames ?? []), ...("kind" in fields ? RANGED_FIELD_NAMES.filter((name) => name !== "replaces" || name in fields) : ["sequence"]), ...optionalNames.filter((name) => name in fields)];
    const unknown = Object.keys(fields).find((name) => !names.includes(name));
    if (unknown !== undefined)
        throw new RangeError(`${JSON.stringify(unknown)} is an unknown field`);
    const missing = names.find((name) => typeof fields[name] !== "string");
    if (missing)
        throw new RangeError(`${missing} is missing or is not a JSON string`);
    const signed = {
        payer: encodeAddress(decodeAddress(fields.payer)),
        ...parseSequenceFields(fields),
        payee: encodeAddress(decodeAddress(fields.payee)),
        amount: parseUint64(fields.amount, "amount"),
        expiresAt: parseTime(fields.expires_at),
        reference: fields.reference.toLowerCase(),
        signature: encodeHex(decodeHex(fields.signature, 64, "signature")),
    };
    if (signed.ranged?.kind)
        signed.credentials = parseCredentials(fields);
    if ("signer" in fields)
        signed.signer = encodeAddress(decodeAddress(fields.signer));
    encodeFields(signed);
    return signed;
}
export function acceptsAmount({ amount, minAmount }, paidAmount) {
    return minAmount === undefined ? paidAmount === amount : paidAmount >= checkUint64(minAmount, 1n, "minAmount");
}
export function checkSale(payment, sale) {
    if (sale.minAmount !== undefined && !acceptsAmount(sale, payment.amount))
        throw new SaleMismatchError(`payment has the amount ${payment.amount}, expected at least ${sale.minAmount}`);
    for (const field of sale.minAmount === undefined ? ["payee", "amount", "reference"] : ["payee", "reference"]) {
        if (`${payment[field]}`.toLowerCase() !== `${sale[field]}`.toLowerCase()) {
            throw new SaleMismatchError(`payment has the ${field} ${payment[field]}, expected ${sale[field]}`);
        }
    }
}
export function createReference() {
    return encodeHex(crypto.getRandomValues(new Uint8Array(16)));
}
export class Key {
    publicKey;
    address;
    #signMessage;
    constructor(signMessage, publicKey, address = publicKey) {
        this.publicKey = publicKey;
        this.address = address;
        this.#signMessage = signMessage;
    }
    static wrapSigner(signer) {
        const publicKey = decodeAddress(signer.address);
        return new Key(async (message) => {
            const signature = new Uint8Array(await signer.signMessage(message));
            if (signature.length !== 64 || !(await verifyByZip215(publicKey, message, signature)))
                throw new Error(`the signer has returned an invalid signature for key ${signer.address}`);
            return signature;
        }, encodeAddress(publicKey));
    }
    withAccount(address) {
        return new Key(this.#signMessage, this.publicKey, encodeAddress(decodeAddress(address)));
    }
    get signer() {
        return this.publicKey === this.address ? undefined : this.publicKey;
    }
    static async importSeed(seed) {
        checkBytes(seed, 32, "seed");
        const privateKey = await crypto.subtle.importKey("pkcs8", concatenateBytes(PKCS8_PREFIX, seed), "Ed25519", true, ["sign"]);
        const { x } = await crypto.subtle.exportKey("jwk", privateKey);
        return new Key(async (message) => new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, message)), encodeAddress(decodeBase64(x.replaceAll("-", "+").replaceAll("_", "/"))));
    }
    static async deriveTestWallet(index) {
        if (!Number.isSafeInteger(index) || index < 0)
            throw new RangeError("index must be an integer of at least 0");
        return Key.importSeed(await computeHash(encodeText("voltra-devnet-wallet"), encodeUint64(BigInt(index))));
    }
    async signPayment(networkId, fields, { replaces = [] } = {}) {
        const { sequence, payee, amount, expiresAt, reference, lastEpoch = fields.ranged?.lastEpoch } = fields;
        if (!acceptsAmount(fields, amount))
            throw new RangeError(`amount is ${amount}, expected the payer's choice of at least ${fields.minAmount}`);
        if (fields.isReusable && !expiresAt)
            throw new RangeError("a reusable request has no expiry, so the payer must set expiresAt");
        if (lastEpoch === undefined && (sequence === undefined || replaces.length > 0))
            throw new RangeError("a request without lastEpoch requires a sequence, and replaces no payment");
        if (replaces.length > MAX_REPLACED_COUNT || replaces.some(({ ranged, payer }) => !ranged || payer !== this.address)) {
            throw new RangeError(`replaces must hold at most ${MAX_REPLACED_COUNT} ranged payments of this key`);
        }
        const payment = { payer: this.address, sequence: sequence ?? 0n, payee, amount, expiresAt, reference };
        if (lastEpoch !== undefined) {
            const keys = await Promise.all(replaces.map((replaced) => computeRequestKey(replaced, replaced.ranged)));
            payment.ranged = { lastEpoch, nonce: crypto.getRandomValues(new Uint16Array(1))[0], replaces: keys.join("") };
        }
        return this.signFields(networkId, payment);
    }
    async signFields(networkId, fields) {
        return this.signForPayer(networkId, { ...fields, payer: this.address });
    }
    async signForPayer(networkId, payment) {
        return { ...payment, signature: await this.#signHash(encodePayment(networkId, payment)), ...(this.signer && { signer: this.signer }) };
    }
    async signVoid(paymentId) {
        return this.#signHash(VOID_DOMAIN, decodeHex(paymentId, 32, "paymentId"));
    }
    async signText(domain, text) {
        const message = encodeText(`voltra/${domain} ${text}`);
        if (message.length <= 32)
            throw new RangeError("text must start with a network ID");
        return encodeHex(await this.#signMessage(message));
    }
    async signReserveFields(domain, fields) {
        return this.#signHash(encodeText(`voltra/${domain}`), fields);
    }
    async #signHash(...parts) {
        return encodeHex(await this.#signMessage(await computeHash(...parts)));
    }
}
