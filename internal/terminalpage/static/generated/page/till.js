import { SaleMismatchError, createSecret, deriveReference, formatAmount, formatRequest, parsePayment } from "../src/index.js";
import { checkSale, hasValidSignature } from "../src/payment.js";
import { SaleAlerts } from "./alerts.js";
import { computePaidAmount } from "./amounts.js";
import { cancelSale, settleDebts } from "./debts.js";
import { MessageError, NETWORK_ERROR_TEXT, REFUND_NETWORK_ERROR_TEXT, describeError, getElement, parseTypedAmount, setText, showStatus } from "./dom.js";
import { SaleList, formatSummary } from "./list.js";
import { Refunds } from "./refunds.js";
import { Resolver } from "./resolver.js";
import { describeSale, isPayable, isUnresolved } from "./status.js";
const RENDER_INTERVAL_MILLIS = 500;
const SELECTION_KEY = "selected-reference";
const DRAFT_STATUS = { state: "idle", headline: "No request yet", detail: "Press New sale to show its code." };
const PREPARING_STATUS = { state: "pending", headline: "Preparing a test customer", detail: "" };
function parsePastedPayment(text, sale) {
    try {
        const payment = parsePayment(text);
        checkSale(payment, sale.request);
        return payment;
    }
    catch (error) {
        const problem = error instanceof SaleMismatchError ? "is for another sale: its payee, amount or reference differs" : "is not a signed payment";
        throw new MessageError(`The pasted text ${problem}. Nothing was sent.`);
    }
}
export class Till {
    devnet;
    store;
    watcher;
    faucet;
    shop;
    #itemInput = getElement("item");
    #amountInput = getElement("amount");
    #tipCheckbox = getElement("allows-tip");
    #resolver;
    #refunds;
    #list;
    #alerts = new SaleAlerts((shown) => void this.#runAction(() => this.store.changeSale(shown.request.reference, (current) => ({ ...settleDebts(current, shown), isPaymentUnseen: false }))), (shown) => void this.#runAction(() => this.#markPaymentSeen(shown)));
    #seenAmounts = new Map();
    #sales = [];
    #selectedReference;
    #formVersion = 0;
    #lastPaidReference;
    #preparedReference;
    #isBusy = false;
    #errorText = "";
    #wasOffline = false;
    constructor(devnet, store, watcher, faucet, shop) {
        this.devnet = devnet;
        this.store = store;
        this.watcher = watcher;
        this.faucet = faucet;
        this.shop = shop;
        this.#refunds = new Refunds(devnet, store, shop);
        this.#resolver = new Resolver(devnet, store, () => this.#renderTill());
        this.#list = new SaleList((sale) => {
            this.#showSale(sale);
            this.#focusStatus();
            this.#scrollToSale();
        }, () => this.#renderTill());
    }
    async startTill() {
        this.store.onChange = () => void this.#loadSales();
        await this.#loadSales();
        const initial = this.#sales.find(({ request }) => request.reference === sessionStorage.getItem(SELECTION_KEY)) ?? this.#sales[0];
        if (initial)
            this.#showSale(initial);
        else
            await this.#runAction(() => this.#createSale());
        getElement("sale-form").addEventListener("input", () => this.#selectSale(undefined));
        document.addEventListener("keydown", (event) => {
            if (event.key !== "Enter")
                return;
            const [shown, target] = [this.#getSelectedSale(), event.target];
            const isBlocked = shown !== undefined && (event.repeat || computePaidAmount(shown) === 0n);
            if (isBlocked && target.matches("#sale-form input"))
                event.preventDefault();
            if (shown && !isBlocked && target.matches("body, #sale-status"))
                getElement("sale-form").requestSubmit();
        });
        getElement("new-sale").addEventListener("click", (event) => {
            if (event.detail > 1 && this.#selectedReference)
                event.preventDefault();
        });
        getElement("sale-form").addEventListener("submit", (event) => {
            event.preventDefault();
            void this.#runAction(() => this.#createSale());
        });
        getElement("refund-form").addEventListener("submit", (event) => {
            event.preventDefault();
            void this.#runAction(() => this.#refunds.addRefund(this.#getSelectedSale()));
        });
        getElement("pay").addEventListener("click", () => this.#runAction(() => this.#payWithTestCustomer()));
        getElement("submit-signed").addEventListener("click", () => this.#runAction(() => this.#payWithPastedText()));
        getElement("cancel").addEventListener("click", () => this.#runAction(() => this.#cancelSale()));
        getElement("sale-controls").disabled = false;
        this.#scrollToSale();
        setInterval(() => this.#renderTill(), RENDER_INTERVAL_MILLIS);
    }
    async #loadSales() {
        this.#sales = await this.store.listSales();
        this.#resolver.updateRuns(this.#sales, this.#lastPaidReference);
        this.#refunds.updateRuns(this.#sales);
        this.#renderTill();
    }
    #getSelectedSale() {
        return this.#sales.find((sale) => sale.request.reference === this.#selectedReference);
    }
    #selectSale(reference) {
        this.#selectedReference = reference;
        if (reference)
            sessionStorage.setItem(SELECTION_KEY, reference);
        this.#formVersion++;
        this.#errorText = "";
        this.#renderTill();
    }
    #showSale(sale) {
        [this.#itemInput.value, this.#amountInput.value] = [sale.item, formatAmount(sale.request.amount)];
        this.#tipCheckbox.checked = sale.request.minAmount !== undefined;
        this.#selectSale(sale.request.reference);
    }
    #focusStatus() {
        getElement("sale-status").focus({ preventScroll: true });
    }
    #scrollToSale() {
        for (const id of ["sale-status", "qr"])
            getElement(id).scrollIntoView({ block: "nearest" });
    }
    #markPaymentSeen({ request }) {
        return this.store.changeSale(request.reference, () => ({ isPaymentUnseen: false }));
    }
    async #runAction(action) {
        if (this.#isBusy)
            return;
        [this.#isBusy, this.#errorText] = [true, ""];
        if (document.activeElement instanceof HTMLButtonElement)
            this.#focusStatus();
        this.#renderTill();
        try {
            await action();
            await this.#loadSales();
        }
        catch (error) {
            this.#errorText = describeError(error);
        }
        [this.#isBusy, this.#preparedReference] = [false, undefined];
        this.#renderTill();
        if (this.#errorText)
            getElement("sale-error").scrollIntoView({ block: "nearest" });
        else
            this.#scrollToSale();
    }
    async #createSale() {
        this.#selectSale(undefined);
        const [item, amount, formVersion, secret] = [this.#itemInput.value.trim(), parseTypedAmount(this.#amountInput.value, "Amount"), this.#formVersion, createSecret()];
        const tipFields = this.#tipCheckbox.checked && { minAmount: amount };
        const request = { ...this.devnet.createSaleRequest(this.shop.address, amount, await deriveReference(secret)), ...tipFields };
        const sale = { item, request, secret, createdAtMillis: this.devnet.getTimeMillis() };
        await this.store.addSale(sale);
        await this.#loadSales();
        if (formVersion === this.#formVersion)
            this.#selectSale(request.reference);
        return sale;
    }
    async #payWithTestCustomer() {
        const { request } = this.#getSelectedSale() ?? (await this.#createSale());
        const tipText = request.minAmount === undefined ? "" : getElement("tip").value;
        const amount = request.amount + (/^[\s0.,]*$/.test(tipText) ? 0n : parseTypedAmount(tipText, "Tip"));
        this.#preparedReference = request.reference;
        this.#renderTill();
        const customer = await this.faucet.createCustomer(amount);
        if (this.#selectedReference === request.reference)
            await this.#attachPayment(await this.devnet.signRequest(customer, 0n, { ...request, amount }));
    }
    async #payWithPastedText() {
        const payment = parsePastedPayment(getElement("signed-payment").value, this.#getSelectedSale());
        if (!(await hasValidSignature(this.devnet.network.id, payment)))
            throw new MessageError("The pasted payment has an invalid signature. Nothing was sent.");
        await this.#attachPayment(payment);
    }
    async #attachPayment(payment) {
        this.#lastPaidReference = payment.reference;
        const stored = await this.store.updateSale(payment.reference, (sale) => (isPayable(sale, this.devnet.getTimeMillis()) ? { payment } : {}));
        if (stored.payment?.signature !== payment.signature)
            throw new MessageError("This sale takes no further payment. Nothing was sent.");
    }
    async #cancelSale() {
        const change = cancelSale(this.#getSelectedSale(), this.devnet.getTimeMillis());
        await this.store.updateSale(this.#selectedReference, () => change);
    }
    #renderTill() {
        const [sale, nowMillis] = [this.#getSelectedSale(), this.devnet.getTimeMillis()];
        const isOpen = sale !== undefined && isPayable(sale, nowMillis);
        this.watcher.watchSale(document.hidden ? undefined : sale);
        const { balanceCheck } = this.watcher;
        if (this.#wasOffline && !balanceCheck.hasFailed && this.#errorText === NETWORK_ERROR_TEXT)
            this.#errorText = "";
        if (this.#errorText === REFUND_NETWORK_ERROR_TEXT && this.devnet.hasRecentCheckpoint())
            this.#errorText = "";
        this.#wasOffline = balanceCheck.hasFailed;
        const getStatus = (shown) => describeSale(shown, this.#resolver.getProgress(shown), this.watcher.getBalanceCheck(shown), nowMillis);
        const isPreparing = isOpen && this.#preparedReference === sale.request.reference;
        showStatus(getElement("sale-status"), isPreparing ? PREPARING_STATUS : sale ? getStatus(sale) : DRAFT_STATUS);
        setText(getElement("sale-summary"), sale ? formatSummary(sale) : "");
        setText(getElement("sale-error"), this.#errorText);
        const [uri, image] = [isOpen ? formatRequest(sale.request) : "", getElement("qr")];
        const hasImageFailed = isOpen && image.complete && image.naturalWidth === 0;
        if (getElement("uri").textContent !== uri || hasImageFailed) {
            image.removeAttribute("src");
            if (isOpen)
                image.src = `qr.png?uri=${encodeURIComponent(uri)}`;
        }
        image.hidden = !isOpen;
        setText(getElement("uri"), uri);
        const isCancellable = sale !== undefined && !sale.isCancelled && (isOpen || isUnresolved(sale));
        for (const [id, isEnabled] of [["new-sale", true], ["pay", !sale || isOpen], ["submit-signed", isOpen], ["cancel", isCancellable]]) {
            getElement(id).disabled = this.#isBusy || !isEnabled;
        }
        getElement("tip-label").hidden = sale ? !isOpen || sale.request.minAmount === undefined : !this.#tipCheckbox.checked;
        getElement("refund").disabled = this.#isBusy;
        this.#refunds.showForm(sale);
        this.#list.showSales(this.#sales, this.#selectedReference, getStatus);
        this.#alerts.showAlerts(this.#sales, this.#selectedReference, getStatus);
        if (sale?.isPaymentUnseen && !document.hidden && this.#seenAmounts.get(sale.request.reference) !== computePaidAmount(sale)) {
            this.#seenAmounts.set(sale.request.reference, computePaidAmount(sale));
            this.#markPaymentSeen(sale).catch(console.error);
        }
    }
}
