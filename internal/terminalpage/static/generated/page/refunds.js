import { waitMillis } from "../src/http.js";
import { OutcomeUnknownError, RefusedError, createReference, describeRefund, formatAmount } from "../src/index.js";
import { addRefunds, computeRefundableAmount, getPaymentKey, listPaidPayments } from "./amounts.js";
import { classifyRefund, listDebts } from "./debts.js";
import { MessageError, REFUND_NETWORK_ERROR_TEXT, getElement, parseTypedAmount } from "./dom.js";
import { abbreviateAddress } from "./status.js";
const TIMEOUT_MILLIS = 3000;
const RETRY_INTERVAL_MILLIS = 500;
const CERTIFICATION_MILLIS = 30_000;
export function computeRefundedBounds(sales, checkpoint, nowMillis) {
    const isPaid = ({ outcome, epoch = Infinity }) => outcome === "final" && epoch <= checkpoint;
    const isPossible = ({ outcome }) => outcome !== "refused";
    if (sales.some(({ refunds }) => refunds?.some((refund) => isPossible(refund) && !isPaid(refund) && nowMillis < refund.createdAtMillis + CERTIFICATION_MILLIS)))
        return undefined;
    const addSelected = (isSelected) => sales.reduce((sum, sale) => sum + addRefunds(sale, isSelected), 0n);
    return { minAmount: addSelected(isPaid), maxAmount: addSelected(isPossible) };
}
function findDefaultKey(sale, keys) {
    const owedKeys = listDebts(sale).map(({ key }) => key).filter((key) => keys.includes(key));
    const candidates = owedKeys.length > 0 ? owedKeys : keys;
    return candidates.find((key) => key === sale.refunds?.at(-1)?.paymentKey) ?? candidates[0];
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
    #shownReference;
    #chosenKey;
    #isSubmitted = false;
    constructor(devnet, store, shop) {
        this.devnet = devnet;
        this.store = store;
        this.shop = shop;
        this.#client = devnet.createClient();
        this.#paymentSelect.addEventListener("change", () => (this.#chosenKey = this.#paymentSelect.value));
        this.#amountInput.addEventListener("input", () => (this.#isSubmitted = false));
    }
    showForm(sale) {
        const choices = sale ? listPaidPayments(sale).filter((paid) => computeRefundableAmount(sale, paid) > 0n) : [];
        const options = choices.map((paid) => new Option(`Wallet ${abbreviateAddress(paid.payer)}, up to ${formatAmount(computeRefundableAmount(sale, paid))}`, getPaymentKey(paid)));
        const text = JSON.stringify([sale?.request.reference, options.map(({ text, value }) => [text, value])]);
        if (text === this.#shownText)
            return;
        if (sale?.request.reference !== this.#shownReference || options.length === 0)
            [this.#chosenKey, this.#isSubmitted] = [undefined, false];
        [this.#shownText, this.#shownReference] = [text, sale?.request.reference];
        this.#amountInput.value = "";
        this.#paymentSelect.replaceChildren(...options);
        if (options.length > 0)
            this.#paymentSelect.value = this.#chosenKey ?? findDefaultKey(sale, choices.map(getPaymentKey));
        getElement("refund-form").hidden = options.length === 0;
    }
    async addRefund(sale) {
        if (this.#isSubmitted)
            return;
        const [amount, paymentKey] = [parseTypedAmount(this.#amountInput.value, "Amount to refund"), this.#paymentSelect.value];
        const paid = listPaidPayments(sale).find((payment) => getPaymentKey(payment) === paymentKey);
        if (!paid)
            throw new MessageError("Choose the payment to refund. Nothing was sent.");
        this.#chosenKey = paymentKey;
        const payment = await this.#signRefund(paid, amount);
        const stored = await this.store.updateRefunds(sale.request.reference, (current) => {
            const refund = { paymentKey, payment, createdAtMillis: this.devnet.getTimeMillis(), ...classifyRefund(current, paymentKey, amount) };
            return [...(current.refunds ?? []), ...(amount <= computeRefundableAmount(current, paid) ? [refund] : [])];
        });
        if (stored.refunds.at(-1)?.payment !== payment)
            throw new MessageError(`At most ${formatAmount(computeRefundableAmount(stored, paid))} of this payment is left to refund. Nothing was sent.`);
        [this.#isSubmitted, this.#amountInput.value] = [true, ""];
    }
    async #signRefund(paid, amount) {
        const { payee, reference } = await describeRefund(this.devnet.network.id, { sale: paid, id: createReference(), amount });
        const request = this.devnet.createSaleRequest(payee, amount, reference);
        if (request.lastEpoch === undefined)
            throw new MessageError(REFUND_NETWORK_ERROR_TEXT);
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
            const options = { timeoutMillis: TIMEOUT_MILLIS };
            const result = this.devnet.needsExpiryVoid(payment) ? this.#client.cancelPayment(payment, this.shop, options) : this.#client.submitPayment(payment, payment, options);
            const fields = await result.then(({ epoch }) => ({ outcome: "final", epoch }), (error) => {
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
