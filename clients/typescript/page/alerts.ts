import { computePaidAmount } from "./amounts.js";
import { type Status, getElement, setText } from "./dom.js";
import { formatSummary } from "./list.js";
import { isRefundOwed } from "./status.js";
import type { StoredSale } from "./store.js";

/** The notices above the form: every sale with a refund, and the paid sales that the form no longer shows. */
export class SaleAlerts {
  /** The sales that were unpaid when this tab loaded or that its form has shown, less those whose notice the cashier has had. */
  #coveredReferences: Set<string> | undefined;
  #selectedReference: string | undefined;
  #shownText = "";

  constructor(private readonly onSettle: (sale: StoredSale) => void) {}

  showAlerts(sales: StoredSale[], selectedReference: string | undefined, getStatus: (sale: StoredSale) => Status): void {
    const paidSales = sales.filter((sale) => computePaidAmount(sale) > 0n);
    const covered = (this.#coveredReferences ??= new Set(sales.filter((sale) => !paidSales.includes(sale)).map(({ request }) => request.reference)));
    if (this.#selectedReference && this.#selectedReference !== selectedReference) {
      for (const sale of paidSales) covered.delete(sale.request.reference);
      covered.add(this.#selectedReference);
    }
    this.#selectedReference = selectedReference;
    const isCovered = ({ request }: StoredSale) => request.reference !== selectedReference && covered.has(request.reference);
    const alerts = paidSales.filter((sale) => isRefundOwed(sale) || isCovered(sale)).map((sale) => ({ sale, status: getStatus(sale) }));
    const text = JSON.stringify(alerts.map(({ sale, status }) => [sale.request.reference, status]));
    if (text === this.#shownText) return;
    this.#shownText = text;
    getElement("sale-alerts").replaceChildren(...alerts.map(({ sale, status }) => this.#createAlert(sale, status)));
  }

  #createAlert(sale: StoredSale, { state, headline, detail }: Status): HTMLElement {
    const alert = getElement<HTMLTemplateElement>("sale-alert").content.firstElementChild!.cloneNode(true) as HTMLElement;
    const [summary, button] = [`${formatSummary(sale)}: ${headline}.`, alert.querySelector("button")!];
    alert.dataset.state = state;
    setText(alert.querySelector("span")!, state === "refund" ? `${summary} ${detail}` : `Earlier sale, ${summary}`);
    if (state === "refund") button.addEventListener("click", () => this.onSettle(sale));
    else button.remove();
    return alert;
  }
}
