import { OutcomeUnknownError, RefusedError, parseAmount } from "../src/index.js";

/** What a status box shows. The texts are for a cashier, so they hold no ID, URL or code. */
export interface Status {
  state: "idle" | "pending" | "unknown" | "final" | "refund" | "refused" | "closed" | "error";
  headline: string;
  detail: string;
}

export const NETWORK_ERROR_TEXT = "The network does not answer, so the test customer sent no payment. Try again.";
export const REFUND_NETWORK_ERROR_TEXT = "The network does not answer, so no refund was sent. Try again.";

/** An error whose message is for the cashier. */
export class MessageError extends Error {}

/** Accepts a decimal comma, and no digits on one side of the separator. "1,000" is an error in either reading. */
export function parseTypedAmount(text: string, fieldName: string): bigint {
  try {
    return parseAmount(text.trim().replace(",", ".").replace(/^\./, "0.").replace(/^(\d+)\.$/, "$1"));
  } catch {
    throw new MessageError(`${fieldName}: Enter an amount above zero, with at most two decimals and no thousands separator, such as 3.50 or 1000.00.`);
  }
}

export function getElement<T extends Element = HTMLElement>(id: string): T {
  const element = document.querySelector<T>(`#${id}`);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/** Never parses text as HTML. An unchanged text stays, so that a selection survives and a screen reader is silent. */
export function setText(element: Element, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}

export function showStatus(box: HTMLElement, { state, headline, detail }: Status): void {
  box.dataset.state = state;
  setText(box.querySelector(".headline")!, headline);
  setText(box.querySelector(".detail")!, detail);
}

/** Describes an action that failed before it sent a payment to the shop. */
export function describeError(error: unknown): string {
  if (error instanceof MessageError) return error.message;
  console.error(error);
  if (error instanceof DOMException) return "The browser cannot save sales. Free some storage, or allow this site to store data, and try again.";
  const isNetworkError = error instanceof OutcomeUnknownError || error instanceof RefusedError || error instanceof AggregateError;
  return isNetworkError ? NETWORK_ERROR_TEXT : "The terminal failed. Reload the page.";
}
