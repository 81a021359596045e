import { OutcomeUnknownError, RefusedError, parseAmount } from "../src/index.js";
export const NETWORK_ERROR_TEXT = "The network does not answer, so the test customer sent no payment. Try again.";
export const REFUND_NETWORK_ERROR_TEXT = "The network does not answer, so no refund was sent. Try again.";
export class MessageError extends Error {
}
export function parseTypedAmount(text, fieldName) {
    try {
        return parseAmount(text.trim().replace(",", ".").replace(/^\./, "0.").replace(/^(\d+)\.$/, "$1"));
    }
    catch {
        throw new MessageError(`${fieldName}: Enter an amount above zero, with at most two decimals and no thousands separator, such as 3.50 or 1000.00.`);
    }
}
export function getElement(id) {
    const element = document.querySelector(`#${id}`);
    if (!element)
        throw new Error(`the page has no element with id ${id}`);
    return element;
}
export function setText(element, text) {
    if (element.textContent !== text)
        element.textContent = text;
}
export function showStatus(box, { state, headline, detail }) {
    box.dataset.state = state;
    setText(box.querySelector(".headline"), headline);
    setText(box.querySelector(".detail"), detail);
}
export function describeError(error) {
    if (error instanceof MessageError)
        return error.message;
    console.error(error);
    if (error instanceof DOMException)
        return "The browser cannot save sales. Free some storage, or allow this site to store data, and try again.";
    const isNetworkError = error instanceof OutcomeUnknownError || error instanceof RefusedError || error instanceof AggregateError;
    return isNetworkError ? NETWORK_ERROR_TEXT : "The terminal failed. Reload the page.";
}
