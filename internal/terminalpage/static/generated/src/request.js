import { decodeAddress, encodeAddress } from "./address.js";
import { decodeHex, encodeHex } from "./bytes.js";
import { checkLastEpoch, parseLastEpoch } from "./ranged.js";
import { checkExpiry, checkUint64, formatAmount, formatTime, parseAmount, parseTime } from "./values.js";
export function formatRequest({ payee, amount, reference, expiresAt, lastEpoch }) {
    decodeAddress(payee);
    decodeHex(reference, 16, "reference");
    const suffix = lastEpoch === undefined ? "" : `&last_epoch=${checkLastEpoch(lastEpoch)}`;
    return `voltra:${payee}?amount=${formatAmount(checkUint64(amount, 1n, "amount"))}&reference=${reference}&expires_at=${formatTime(checkExpiry(expiresAt))}${suffix}`;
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
    return {
        payee: encodeAddress(decodeAddress(match[1])),
        amount: parseAmount(getParameter("amount")),
        reference: encodeHex(decodeHex(getParameter("reference"), 16, "reference")),
        expiresAt: parseTime(getParameter("expires_at")),
        ...(parameters.has("last_epoch") && { lastEpoch: parseLastEpoch(getParameter("last_epoch")) }),
    };
}
