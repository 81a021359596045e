import { formatAmount } from "../src/index.js";
import { computeTip } from "./amounts.js";
import { type Status, getElement, setText } from "./dom.js";
import { hasPendingRefund, isRefundOwed, isUnresolved } from "./status.js";
import type { StoredSale } from "./store.js";

const PAGE_LENGTH = 20;

/** The list of sales. It always shows those without an outcome or with a refund, however old. */
export class SaleList {
  readonly #rows = new Map<string, HTMLElement>();
  #maxRowCount = PAGE_LENGTH;

  constructor(private readonly onSelect: (sale: StoredSale) => void, onGrow: () => void) {
    getElement("more-sales").addEventListener("click", () => {
      this.#maxRowCount += PAGE_LENGTH;
      onGrow();
    });
  }

  showSales(sales: StoredSale[], selectedReference: string | undefined, getStatus: (sale: StoredSale) => Status): void {
    const list = getElement("sales");
    const shown = sales.filter((sale, index) => index < this.#maxRowCount || isUnresolved(sale) || isRefundOwed(sale) || hasPendingRefund(sale) || this.#rows.has(sale.request.reference));
    shown.forEach((sale, index) => {
      const row = this.#rows.get(sale.request.reference) ?? this.#createRow(sale);
      const { state, headline } = getStatus(sale);
      row.dataset.state = state;
      row.ariaCurrent = `${sale.request.reference === selectedReference}`;
      setText(row.querySelector(".summary")!, formatSummary(sale) + (computeTip(sale) > 0n ? ` + ${formatAmount(computeTip(sale))} tip` : ""));
      setText(row.querySelector(".headline")!, headline);
      if (list.children[index] !== row) list.insertBefore(row, list.children[index] ?? null);
    });
    getElement("more-sales").hidden = shown.length === sales.length;
    const unresolvedCount = sales.filter((sale) => isUnresolved(sale) || hasPendingRefund(sale)).length;
    setText(getElement("unresolved-count"), unresolvedCount > 0 ? `${unresolvedCount} not confirmed yet` : "");
  }

  #createRow(sale: StoredSale): HTMLElement {
    const row = getElement<HTMLTemplateElement>("sale-row").content.firstElementChild!.cloneNode(true) as HTMLElement;
    setText(row.querySelector("time")!, new Date(sale.createdAtMillis).toLocaleString([], { dateStyle: "short", timeStyle: "medium" }));
    row.addEventListener("click", () => this.onSelect(sale));
    this.#rows.set(sale.request.reference, row);
    return row;
  }
}

export function formatSummary({ item, request }: StoredSale): string {
  return `${item}${item && " · "}${formatAmount(request.amount)}`;
}
