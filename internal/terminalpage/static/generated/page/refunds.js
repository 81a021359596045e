import { waitMillis } from "../src/http.js";
import { OutcomeUnknownError, RefusedError, createReference, describeRefund, formatAmount } from "../src/index.js";
import { addRefunds, computeRefundableAmount, getPaymentKey, listPaidPayments } from "./amounts.js";
import { MessageError, getElement, parseTypedAmount } from "./dom.js";
const TIMEOUT_MILLIS = 3000;
const RETRY_INTERVAL_MILLIS = 500;
const CERTIFICATION_MILLIS = 30_000;
export function computeRefundedAmount(sales, checkpoint, nowMillis) {
    const isUndetermined = ({ outcome, epoch = Infinity, createdAtMillis }) => outcome !== "refused" && epoch > checkpoint && nowMillis < createdAtMillis + CERTIFICATION_MILLIS;
    if (sales.some(({ refunds }) => refunds?.some(isUndetermined)))
        return undefined;
    return sales.reduce((sum, sale) => sum + addRefunds(sale, ({ outcome }) => outcome !== "refused"), 0n);
}
export class Refunds {
    devnet;
    store;
    shop;
    #paymentSelect = getElement("refunded-payment");
    #amountInput = getElement("refund-amount");
    #runningReferences = new Set();
    #client;
    #shownText = "";
    constructor(devnet, store, shop) {
        this.devnet = devnet;
        this.store = store;
        this.shop = shop;
        this.#client = devnet.createClient();
    }
    showForm(sale) {
        const choices = sale ? listPaidPayments(sale).filter((paid) => computeRefundableAmount(sale, paid) > 0n) : [];
        const options = choices.map((paid) => new Option(`Up to ${formatAmount(computeRefundableAmount(sale, paid))} to wallet …${paid.payer.slice(-6)}`, getPaymentKey(paid)));
        const text = JSON.stringify([sale?.request.reference, options.map(({ text, value }) => [text, value])]);
        if (text === this.#shownText)
            return;
        this.#shownText = text;
        this.#amountInput.value = "";
        this.#paymentSelect.replaceChildren(...options);
        getElement("refund-form").hidden = options.length === 0;
    }
    async addRefund(sale) {
        const [amount, paymentKey] = [parseTypedAmount(this.#amountInput.value), this.#paymentSelect.value];
        const paid = listPaidPayments(sale).find((payment) => getPaymentKey(payment) === paymentKey);
        const refund = { paymentKey, payment: await this.#signRefund(paid, amount), createdAtMillis: this.devnet.getTimeMillis() };
        const stored = await this.store.updateRefunds(sale.request.reference, (current) => [...(current.refunds ?? []), ...(amount <= computeRefundableAmount(current, paid) ? [refund] : [])]);
        if (stored.refunds.at(-1) !== refund)
            throw new MessageError(`At most ${formatAmount(computeRefundableAmount(stored, paid))} of this payment is left to refund. Nothing was sent.`);
    }
    async #signRefund(paid, amount) {
        const { payee, reference } = await describeRefund(this.devnet.network.id, { sale: paid, id: createReference(), amount });
        const request = this.devnet.createSaleRequest(payee, amount, reference);
        if (request.lastEpoch === undefined)
            throw new MessageError("The network does not answer, so no refund was sent. Try again.");
        return this.devnet.signRequest(this.shop, 0n, request);
    }
    updateRuns(sales) {
        for (const { request, refunds = [] } of sales) {
            for (const refund of refunds.filter(({ outcome, payment }) => !outcome && !this.#runningReferences.has(payment.reference))) {
                this.#runningReferences.add(refund.payment.reference);
                void this.#resolveRefund(request.reference, refund);
            }
        }
    }
    async #resolveRefund(saleReference, { payment }) {
        const sendRefund = async () => {
            const fields = await this.#client.submitPayment(payment, payment, { timeoutMillis: TIMEOUT_MILLIS }).then(({ epoch }) => ({ outcome: "final", epoch }), (error) => {
                if (error instanceof RefusedError)
                    return { outcome: "refused" };
                throw error;
            });
            return this.store.updateRefunds(saleReference, ({ refunds }) => refunds.map((stored) => (stored.payment.reference === payment.reference ? { ...stored, ...fields } : stored)));
        };
        const logFailure = (error) => void (error instanceof OutcomeUnknownError || console.error(error));
        let stored = await sendRefund().catch(logFailure);
        while (!stored) {
            await waitMillis(RETRY_INTERVAL_MILLIS);
            stored = await navigator.locks.request("retry", sendRefund).catch(logFailure);
        }
    }
}
