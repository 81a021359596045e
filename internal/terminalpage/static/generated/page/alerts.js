import { computePaidAmount } from "./amounts.js";
import { getElement, setText } from "./dom.js";
import { formatSummary } from "./list.js";
import { isRefundOwed } from "./status.js";
export class SaleAlerts {
    onSettle;
    #coveredReferences;
    #selectedReference;
    #shownText = "";
    constructor(onSettle) {
        this.onSettle = onSettle;
    }
    showAlerts(sales, selectedReference, getStatus) {
        const paidSales = sales.filter((sale) => computePaidAmount(sale) > 0n);
        const covered = (this.#coveredReferences ??= new Set(sales.filter((sale) => !paidSales.includes(sale)).map(({ request }) => request.reference)));
        if (this.#selectedReference && this.#selectedReference !== selectedReference) {
            for (const sale of paidSales)
                covered.delete(sale.request.reference);
            covered.add(this.#selectedReference);
        }
        this.#selectedReference = selectedReference;
        const isCovered = ({ request }) => request.reference !== selectedReference && covered.has(request.reference);
        const alerts = paidSales.filter((sale) => isRefundOwed(sale) || isCovered(sale)).map((sale) => ({ sale, status: getStatus(sale) }));
        const text = JSON.stringify(alerts.map(({ sale, status }) => [sale.request.reference, status]));
        if (text === this.#shownText)
            return;
        this.#shownText = text;
        getElement("sale-alerts").replaceChildren(...alerts.map(({ sale, status }) => this.#createAlert(sale, status)));
    }
    #createAlert(sale, { state, headline, detail }) {
        const alert = getElement("sale-alert").content.firstElementChild.cloneNode(true);
        const [summary, button] = [`${formatSummary(sale)}: ${headline}.`, alert.querySelector("button")];
        alert.dataset.state = state;
        setText(alert.querySelector("span"), state === "refund" ? `${summary} ${detail}` : `Earlier sale, ${summary}`);
        if (state === "refund")
            button.addEventListener("click", () => this.onSettle(sale));
        else
            button.remove();
        return alert;
    }
}
