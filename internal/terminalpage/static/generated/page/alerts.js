import { computePaidAmount } from "./amounts.js";
import { getElement, setText } from "./dom.js";
import { formatSummary } from "./list.js";
import { hasPendingRefund, isRefundOwed } from "./status.js";
const LATE_PAYMENT_TEXT = "It was paid while the terminal showed something else. Hand over the goods if you have not, or refund the payment.";
export class SaleAlerts {
    onSettle;
    onDismiss;
    #previousReference;
    #selectedReference;
    #shownText = "";
    constructor(onSettle, onDismiss) {
        this.onSettle = onSettle;
        this.onDismiss = onDismiss;
    }
    showAlerts(sales, selectedReference, getStatus) {
        if (this.#selectedReference && this.#selectedReference !== selectedReference)
            this.#previousReference = this.#selectedReference;
        this.#selectedReference = selectedReference;
        const isCovered = (sale) => sale.request.reference !== selectedReference && (sale.isPaymentUnseen || hasPendingRefund(sale) || sale.request.reference === this.#previousReference);
        const alerts = sales.filter((sale) => computePaidAmount(sale) > 0n && (isRefundOwed(sale) || isCovered(sale))).map((sale) => ({ sale, status: getStatus(sale) }));
        const text = JSON.stringify(alerts.map(({ sale, status }) => [sale.request.reference, sale.isPaymentUnseen, status]));
        if (text === this.#shownText)
            return;
        this.#shownText = text;
        getElement("sale-alerts").replaceChildren(...alerts.map(({ sale, status }) => this.#createAlert(sale, status)));
    }
    #createAlert(sale, { state, headline, detail }) {
        const alert = getElement("sale-alert").content.firstElementChild.cloneNode(true);
        const [summary, button] = [`${formatSummary(sale)}: ${headline}.`, alert.querySelector("button")];
        const needsAttention = state === "refund" || hasPendingRefund(sale);
        const isLate = !needsAttention && sale.isPaymentUnseen;
        alert.dataset.state = isLate ? "unknown" : state;
        setText(alert.querySelector("span"), needsAttention ? `${summary} ${detail}` : `Earlier sale, ${summary}${isLate ? ` ${LATE_PAYMENT_TEXT}` : ""}`);
        if (isLate)
            setText(button, "Dismiss");
        if (isLate || state === "refund")
            button.addEventListener("click", (event) => event.detail > 1 || (isLate ? this.onDismiss(sale) : this.onSettle(sale)));
        else
            button.remove();
        return alert;
    }
}
