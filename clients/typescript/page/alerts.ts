import { computePaidAmount } from "./amounts.js";
import { type Status, getElement, setText } from "./dom.js";
import { formatSummary } from "./list.js";
import { hasPendingRefund, isRefundOwed } from "./status.js";
import type { StoredSale } from "./store.js";

const LATE_PAYMENT_TEXT = "It was paid while the terminal showed something else. Hand over the goods if you have not, or refund the payment.";

/** The notices above the form. A debt, a pending refund and a payment that the form has never shown follow from the store, so they outlast a reload. */
export class SaleAlerts {
  /** The sale that the form showed last before the present one. Its notice lasts until the next selection. */
  #previousReference: string | undefined;
  #selectedReference: string | undefined;
  #shownText = "";

  constructor(private readonly onSettle: (sale: StoredSale) => void, private readonly onDismiss: (sale: StoredSale) => void) {}

  showAlerts(sales: StoredSale[], selectedReference: string | undefined, getStatus: (sale: StoredSale) => Status): void {
    if (this.#selectedReference && this.#selectedReference !== selectedReference) this.#previousReference = this.#selectedReference;
    this.#selectedReference = selectedReference;
    const isCovered = (sale: StoredSale) => sale.request.reference !== selectedReference && (sale.isPaymentUnseen || hasPendingRefund(sale) || sale.request.reference === this.#previousReference);
    const alerts = sales.filter((sale) => computePaidAmount(sale) > 0n && (isRefundOwed(sale) || isCovered(sale))).map((sale) => ({ sale, status: getStatus(sale) }));
    const text = JSON.stringify(alerts.map(({ sale, status }) => [sale.request.reference, sale.isPaymentUnseen, status]));
    if (text === this.#shownText) return;
    this.#shownText = text;
    getElement("sale-alerts").replaceChildren(...alerts.map(({ sale, status }) => this.#createAlert(sale, status)));
  }

  #createAlert(sale: StoredSale, { state, headline, detail }: Status): HTMLElement {
    const alert = getElement<HTMLTemplateElement>("sale-alert").content.firstElementChild!.cloneNode(true) as HTMLElement;
    const [summary, button] = [`${formatSummary(sale)}: ${headline}.`, alert.querySelector("button")!];
    const needsAttention = state === "refund" || hasPendingRefund(sale);
    const isLate = !needsAttention && sale.isPaymentUnseen;
    alert.dataset.state = isLate ? "unknown" : state;
    setText(alert.querySelector("span")!, needsAttention ? `${summary} ${detail}` : `Earlier sale, ${summary}${isLate ? ` ${LATE_PAYMENT_TEXT}` : ""}`);
    if (isLate) setText(button, "Dismiss");
    // The second click of a double click can hit the button of the next notice, which has moved under the pointer.
    if (isLate || state === "refund") button.addEventListener("click", (event) => event.detail > 1 || (isLate ? this.onDismiss(sale) : this.onSettle(sale)));
    else button.remove();
    return alert;
  }
}
