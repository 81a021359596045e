import { computeHash, decodeHex, encodeHex, encodeText } from "./bytes.js";
import { OutcomeUnknownError } from "./errors.js";
import { fetchJson, sanitizeCode } from "./http.js";
import { checkSale, computePaymentId, formatPayment, parsePayment } from "./payment.js";
import { checkUint64 } from "./values.js";
import { ZERO_SIGNATURE } from "./void.js";
export class RefundDeclinedError extends Error {
    code;
    name = "RefundDeclinedError";
    constructor(code, detail) {
        super(`no refund was signed: ${code}: ${detail}`);
        this.code = code;
    }
}
const REFUND_DOMAIN = encodeText("voltra/refund/1");
const MAX_DETAIL_LENGTH = 300;
export async function describeRefund(networkId, { sale, id, amount }) {
    if (typeof id !== "string" || !/^[!-~]{1,64}$/.test(id))
        throw new RangeError("the refund ID must be 1 to 64 ASCII letters, digits or punctuation marks");
    const saleId = await computePaymentId(networkId, sale.ranged ? { ...sale, sequence: 0n, ranged: { ...sale.ranged, nonce: 0, replaces: "" } } : sale);
    const digest = await computeHash(REFUND_DOMAIN, decodeHex(saleId, 32, "saleId"), encodeText(id));
    return { payee: sale.payer, amount: checkUint64(amount, 1n, "amount"), reference: encodeHex(digest.subarray(0, 16)) };
}
export async function postRefund({ url, token }, refund, expected, signal) {
    const { sale, id, amount, receipt } = refund;
    const requestBody = JSON.stringify({ sale: JSON.parse(formatPayment({ ...sale, signature: ZERO_SIGNATURE })), refund_id: id, amount: `${amount}`, receipt });
    try {
        const { status, body } = await fetchJson(`${url.replace(/\/+$/, "")}/v1/refunds`, signal, requestBody, undefined, { authorization: `Bearer ${token}` });
        const code = sanitizeCode(body.code);
        if (code && status >= 400 && status < 500)
            throw new RefundDeclinedError(code, `${body.detail}`.slice(0, MAX_DETAIL_LENGTH).replace(/\p{C}/gu, " "));
        if (status !== 200 && status !== 202)
            throw new Error(`HTTP ${status} ${code}`);
        const payment = parsePayment(JSON.stringify(body.payment));
        checkSale(payment, expected);
        if (payment.payer !== sale.payee.toLowerCase())
            throw new Error("its payment is not from the payee of the sale");
        return { payment, ...(body.repeat === true && body.status === "final" && { repeat: { epoch: Number(body.epoch), paidAtMillis: Date.parse(`${body.paid_at}`) || undefined } }) };
    }
    catch (error) {
        throw error instanceof RefundDeclinedError ? error : new OutcomeUnknownError("", `refund service ${url}: ${error.message}`);
    }
}
