import { type Key, SaleMismatchError, type SignedPayment, createSecret, deriveReference, formatAmount, formatRequest, parsePayment } from "../src/index.js";
import { checkSale, hasValidSignature } from "../src/payment.js";
import { SaleAlerts } from "./alerts.js";
import { computePaidAmount } from "./amounts.js";
import { cancelSale, settleDebts } from "./debts.js";
import type { Devnet } from "./devnet.js";
import { MessageError, NETWORK_ERROR_TEXT, REFUND_NETWORK_ERROR_TEXT, type Status, describeError, getElement, parseTypedAmount, setText, showStatus } from "./dom.js";
import type { Faucet } from "./faucet.js";
import { SaleList, formatSummary } from "./list.js";
import { Refunds } from "./refunds.js";
import { Resolver } from "./resolver.js";
import { describeSale, isPayable, isUnresolved } from "./status.js";
import type { Store, StoredSale } from "./store.js";
import type { Watcher } from "./watcher.js";

const RENDER_INTERVAL_MILLIS = 500;
/** The key of the selected reference in sessionStorage, which each tab keeps across a reload. */
const SELECTION_KEY = "selected-reference";
const DRAFT_STATUS: Status = { state: "idle", headline: "No request yet", detail: "Press New sale to show its code." };
const PREPARING_STATUS: Status = { state: "pending", headline: "Preparing a test customer", detail: "" };

function parsePastedPayment(text: string, sale: StoredSale): SignedPayment {
  try {
    const payment = parsePayment(text);
    checkSale(payment, sale.request);
    return payment;
  } catch (error) {
    const problem = error instanceof SaleMismatchError ? "is for another sale: its payee, amount or reference differs" : "is not a signed payment";
    throw new MessageError(`The pasted text ${problem}. Nothing was sent.`);
  }
}

/** The sale form and the list of sales. All that it shows follows from the store and from the selected reference. */
export class Till {
  readonly #itemInput = getElement<HTMLInputElement>("item");
  readonly #amountInput = getElement<HTMLInputElement>("amount");
  readonly #tipCheckbox = getElement<HTMLInputElement>("allows-tip");
  readonly #resolver: Resolver;
  readonly #refunds: Refunds;
  readonly #list: SaleList;
  readonly #alerts = new SaleAlerts(
    (shown) => void this.#runAction(() => this.store.changeSale(shown.request.reference, (current) => ({ ...settleDebts(current, shown), isPaymentUnseen: false }))),
    (shown) => void this.#runAction(() => this.#markPaymentSeen(shown)),
  );
  /** The paid amount at which this tab has last called markPaymentSeen while rendering, by reference. */
  readonly #seenAmounts = new Map<string, bigint>();
  #sales: StoredSale[] = [];
  /** The sale that the form shows. It is undefined after an edit, until the form is stored as a new sale. */
  #selectedReference: string | undefined;
  /** Counts the edits and selections, so that an action can tell that the form has changed under it. */
  #formVersion = 0;
  #lastPaidReference: string | undefined;
  #preparedReference: string | undefined;
  #isBusy = false;
  #errorText = "";
  #wasOffline = false;

  constructor(private readonly devnet: Devnet, private readonly store: Store, private readonly watcher: Watcher, private readonly faucet: Faucet, private readonly shop: Key) {
    this.#refunds = new Refunds(devnet, store, shop);
    this.#resolver = new Resolver(devnet, store, () => this.#renderTill());
    this.#list = new SaleList((sale) => {
      this.#showSale(sale);
      this.#focusStatus();
      this.#scrollToSale();
    }, () => this.#renderTill());
  }

  /** Shows the sale of this tab before a reload, or the newest, or a new one if there is none. */
  async startTill(): Promise<void> {
    this.store.onChange = () => void this.#loadSales();
    await this.#loadSales();
    const initial = this.#sales.find(({ request }) => request.reference === sessionStorage.getItem(SELECTION_KEY)) ?? this.#sales[0];
    if (initial) this.#showSale(initial);
    else await this.#runAction(() => this.#createSale());

    getElement("sale-form").addEventListener("input", () => this.#selectSale(undefined));
    // Without an edit, Enter or the second half of a double click would cover the shown sale with an identical one. Enter follows only a paid one.
    document.addEventListener("keydown", (event) => {
      if (event.key !== "Enter") return;
      const [shown, target] = [this.#getSelectedSale(), event.target as HTMLElement];
      const isBlocked = shown !== undefined && (event.repeat || computePaidAmount(shown) === 0n);
      if (isBlocked && target.matches("#sale-form input")) event.preventDefault();
      if (shown && !isBlocked && target.matches("body, #sale-status")) getElement<HTMLFormElement>("sale-form").requestSubmit();
    });
    getElement("new-sale").addEventListener("click", (event) => {
      if (event.detail > 1 && this.#selectedReference) event.preventDefault();
    });
    getElement("sale-form").addEventListener("submit", (event) => {
      event.preventDefault();
      void this.#runAction(() => this.#createSale());
    });
    getElement("refund-form").addEventListener("submit", (event) => {
      event.preventDefault();
      void this.#runAction(() => this.#refunds.addRefund(this.#getSelectedSale()!));
    });
    getElement("pay").addEventListener("click", () => this.#runAction(() => this.#payWithTestCustomer()));
    getElement("submit-signed").addEventListener("click", () => this.#runAction(() => this.#payWithPastedText()));
    getElement("cancel").addEventListener("click", () => this.#runAction(() => this.#cancelSale()));
    getElement<HTMLFieldSetElement>("sale-controls").disabled = false;
    this.#scrollToSale();
    setInterval(() => this.#renderTill(), RENDER_INTERVAL_MILLIS);
  }

  async #loadSales(): Promise<void> {
    this.#sales = await this.store.listSales();
    this.#resolver.updateRuns(this.#sales, this.#lastPaidReference);
    this.#refunds.updateRuns(this.#sales);
    this.#renderTill();
  }

  #getSelectedSale(): StoredSale | undefined {
    return this.#sales.find((sale) => sale.request.reference === this.#selectedReference);
  }

  #selectSale(reference: string | undefined): void {
    this.#selectedReference = reference;
    if (reference) sessionStorage.setItem(SELECTION_KEY, reference);
    this.#formVersion++;
    this.#errorText = "";
    this.#renderTill();
  }

  #showSale(sale: StoredSale): void {
    [this.#itemInput.value, this.#amountInput.value] = [sale.item, formatAmount(sale.request.amount)];
    this.#tipCheckbox.checked = sale.request.minAmount !== undefined;
    this.#selectSale(sale.request.reference);
  }

  /** Enter in the status box starts the next sale. Unlike a field, the box opens no on-screen keyboard. */
  #focusStatus(): void {
    getElement("sale-status").focus({ preventScroll: true });
  }

  /** If not both fit the screen, the code takes precedence over the status. */
  #scrollToSale(): void {
    for (const id of ["sale-status", "qr"]) getElement(id).scrollIntoView({ block: "nearest" });
  }

  #markPaymentSeen({ request }: StoredSale): Promise<StoredSale> {
    return this.store.changeSale(request.reference, () => ({ isPaymentUnseen: false }));
  }

  async #runAction(action: () => Promise<unknown>): Promise<void> {
    if (this.#isBusy) return;
    [this.#isBusy, this.#errorText] = [true, ""];
    // A button loses the focus when it is disabled.
    if (document.activeElement instanceof HTMLButtonElement) this.#focusStatus();
    this.#renderTill();
    try {
      await action();
      await this.#loadSales();
    } catch (error) {
      this.#errorText = describeError(error);
    }
    [this.#isBusy, this.#preparedReference] = [false, undefined];
    this.#renderTill();
    if (this.#errorText) getElement("sale-error").scrollIntoView({ block: "nearest" });
    else this.#scrollToSale();
  }

  async #createSale(): Promise<StoredSale> {
    this.#selectSale(undefined);
    const [item, amount, formVersion, secret] = [this.#itemInput.value.trim(), parseTypedAmount(this.#amountInput.value, "Amount"), this.#formVersion, createSecret()];
    const tipFields = this.#tipCheckbox.checked && { minAmount: amount };
    const request = { ...this.devnet.createSaleRequest(this.shop.address, amount, await deriveReference(secret)), ...tipFields };
    const sale = { item, request, secret, createdAtMillis: this.devnet.getTimeMillis() };
    await this.store.addSale(sale);
    await this.#loadSales();
    if (formVersion === this.#formVersion) this.#selectSale(request.reference);
    return sale;
  }

  async #payWithTestCustomer(): Promise<void> {
    const { request } = this.#getSelectedSale() ?? (await this.#createSale());
    const tipText = request.minAmount === undefined ? "" : getElement<HTMLInputElement>("tip").value;
    const amount = request.amount + (/^[\s0.,]*$/.test(tipText) ? 0n : parseTypedAmount(tipText, "Tip"));
    this.#preparedReference = request.reference;
    this.#renderTill();
    const customer = await this.faucet.createCustomer(amount);
    // After an edit of the form, the sale is no longer the one that the cashier sees.
    if (this.#selectedReference === request.reference) await this.#attachPayment(await this.devnet.signRequest(customer, 0n, { ...request, amount }));
  }

  async #payWithPastedText(): Promise<void> {
    const payment = parsePastedPayment(getElement<HTMLTextAreaElement>("signed-payment").value, this.#getSelectedSale()!);
    if (!(await hasValidSignature(this.devnet.network.id, payment))) throw new MessageError("The pasted payment has an invalid signature. Nothing was sent.");
    await this.#attachPayment(payment);
  }

  /** The resolver sends the payment once it is stored. */
  async #attachPayment(payment: SignedPayment): Promise<void> {
    this.#lastPaidReference = payment.reference;
    const stored = await this.store.updateSale(payment.reference, (sale) => (isPayable(sale, this.devnet.getTimeMillis()) ? { payment } : {}));
    if (stored.payment?.signature !== payment.signature) throw new MessageError("This sale takes no further payment. Nothing was sent.");
  }

  async #cancelSale(): Promise<void> {
    const change = cancelSale(this.#getSelectedSale()!, this.devnet.getTimeMillis());
    await this.store.updateSale(this.#selectedReference!, () => change);
  }

  #renderTill(): void {
    const [sale, nowMillis] = [this.#getSelectedSale(), this.devnet.getTimeMillis()];
    const isOpen = sale !== undefined && isPayable(sale, nowMillis);
    this.watcher.watchSale(document.hidden ? undefined : sale);
    const { balanceCheck } = this.watcher;
    if (this.#wasOffline && !balanceCheck.hasFailed && this.#errorText === NETWORK_ERROR_TEXT) this.#errorText = "";
    if (this.#errorText === REFUND_NETWORK_ERROR_TEXT && this.devnet.hasRecentCheckpoint()) this.#errorText = "";
    this.#wasOffline = balanceCheck.hasFailed;
    const getStatus = (shown: StoredSale) => describeSale(shown, this.#resolver.getProgress(shown), this.watcher.getBalanceCheck(shown), nowMillis);
    const isPreparing = isOpen && this.#preparedReference === sale.request.reference;
    showStatus(getElement("sale-status"), isPreparing ? PREPARING_STATUS : sale ? getStatus(sale) : DRAFT_STATUS);
    setText(getElement("sale-summary"), sale ? formatSummary(sale) : "");
    setText(getElement("sale-error"), this.#errorText);

    const [uri, image] = [isOpen ? formatRequest(sale.request) : "", getElement<HTMLImageElement>("qr")];
    const hasImageFailed = isOpen && image.complete && image.naturalWidth === 0;
    if (getElement("uri").textContent !== uri || hasImageFailed) {
      // Without this, the browser shows the previous code until the next has loaded.
      image.removeAttribute("src");
      if (isOpen) image.src = `qr.png?uri=${encodeURIComponent(uri)}`;
    }
    image.hidden = !isOpen;
    setText(getElement("uri"), uri);

    const isCancellable = sale !== undefined && !sale.isCancelled && (isOpen || isUnresolved(sale));
    for (const [id, isEnabled] of [["new-sale", true], ["pay", !sale || isOpen], ["submit-signed", isOpen], ["cancel", isCancellable]] as const) {
      getElement<HTMLButtonElement>(id).disabled = this.#isBusy || !isEnabled;
    }
    getElement("tip-label").hidden = sale ? !isOpen || sale.request.minAmount === undefined : !this.#tipCheckbox.checked;
    getElement<HTMLButtonElement>("refund").disabled = this.#isBusy;
    this.#refunds.showForm(sale);
    this.#list.showSales(this.#sales, this.#selectedReference, getStatus);
    this.#alerts.showAlerts(this.#sales, this.#selectedReference, getStatus);
    if (sale?.isPaymentUnseen && !document.hidden && this.#seenAmounts.get(sale.request.reference) !== computePaidAmount(sale)) {
      this.#seenAmounts.set(sale.request.reference, computePaidAmount(sale));
      this.#markPaymentSeen(sale).catch(console.error); // After a failed write, the sale gets a notice.
    }
  }
}
