import { decodeAddress, encodeAddress } from "./address.js";
import { decodeHex, encodeHex } from "./bytes.js";
import { checkLastEpoch, parseLastEpoch } from "./ranged.js";
import { checkExpiry, checkUint64, formatAmount, formatTime, parseAmount, parseTime } from "./values.js";
const PARAMETER_NAMES = ["amount", "min_amount", "reference", "expires_at", "last_epoch", "reusable"];
function checkDefaultAmount({ amount, minAmount = 0n }) {
    if (amount !== 0n && amount < minAmount)
        throw new RangeError(`amount is ${amount}, expected 0 or at least minAmount`);
}
export function formatRequest(request, optionalFields = {}) {
    const { payee, amount, minAmount, reference, expiresAt, lastEpoch, isReusable } = request;
    decodeAddress(payee);
    decodeHex(reference, 16, "reference");
    checkDefaultAmount(request);
    const pairs = [
        (amount !== 0n || minAmount === undefined) && `amount=${formatAmount(checkUint64(amount, 1n, "amount"))}`,
        minAmount !== undefined && `min_amount=${formatAmount(checkUint64(minAmount, 1n, "minAmount"))}`,
        `reference=${reference}`,
        isReusable ? "reusable=true" : `expires_at=${formatTime(checkExpiry(expiresAt))}`,
        !isReusable && lastEpoch !== undefined && `last_epoch=${checkLastEpoch(lastEpoch)}`,
    ];
    for (const [name, value] of Object.entries(optionalFields)) {
        if (name === "" || PARAMETER_NAMES.includes(name) || name.startsWith("req-"))
            throw new RangeError(`${JSON.stringify(name)} is not the name of an optional field`);
        pairs.push(`${encodeURIComponent(name)}=${encodeURIComponent(value)}`);
    }
    return `voltra:${payee}?${pairs.filter(Boolean).join("&")}`;
}
export function parseRequest(uri) {
    const match = /^voltra:([^?]*)\?(.*)$/i.exec(uri.trim());
    if (!match)
        throw new RangeError("a payment request must have the form voltra:ADDRESS?PARAMETERS");
    const parameters = new URLSearchParams(match[2].replaceAll("+", "%2B"));
    parameters.forEach((_, name) => {
        if (name.startsWith("req-"))
            throw new RangeError(`${JSON.stringify(name)} is an unknown parameter that a wallet must not ignore`);
    });
    const getParameter = (name) => {
        const values = parameters.getAll(name);
        if (values.length !== 1)
            throw new RangeError(`the parameter ${name} of a payment request occurs ${values.length} times, expected once`);
        return values[0];
    };
    const isReusable = parameters.has("reusable");
    if (isReusable && (getParameter("reusable") !== "true" || parameters.has("expires_at") || parameters.has("last_epoch"))) {
        throw new RangeError("the parameter reusable must be true, and excludes expires_at and last_epoch");
    }
    const request = {
        payee: encodeAddress(decodeAddress(match[1])),
        amount: parameters.has("min_amount") && !parameters.has("amount") ? 0n : parseAmount(getParameter("amount")),
        reference: encodeHex(decodeHex(getParameter("reference"), 16, "reference")),
        expiresAt: isReusable ? 0 : parseTime(getParameter("expires_at")),
        ...(parameters.has("last_epoch") && { lastEpoch: parseLastEpoch(getParameter("last_epoch")) }),
        ...(parameters.has("min_amount") && { minAmount: parseAmount(getParameter("min_amount")) }),
        ...(isReusable && { isReusable }),
    };
    checkDefaultAmount(request);
    return request;
}
