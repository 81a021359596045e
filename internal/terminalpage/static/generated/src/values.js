const MAX_UINT64 = 2n ** 64n - 1n;
const MAX_EXPIRES_AT = 253402300799;
export function checkUint64(value, minimum, field) {
    if (typeof value !== "bigint" || value < minimum || value > MAX_UINT64) {
        throw new RangeError(`${field} must be a bigint from ${minimum} to ${MAX_UINT64}`);
    }
    return value;
}
export function checkExpiry(expiresAt) {
    if (!Number.isInteger(expiresAt) || expiresAt < 0 || expiresAt > MAX_EXPIRES_AT) {
        throw new RangeError(`expiresAt must be whole Unix seconds from 0 to ${MAX_EXPIRES_AT}`);
    }
    return expiresAt;
}
export function parseAmount(text) {
    const match = /^(\d{1,32})(?:\.(\d{1,2}))?$/.exec(text);
    if (typeof text !== "string" || !match)
        throw new RangeError("amount must be a string of digits with at most 2 decimal places, such as 3.50");
    const amount = BigInt(match[1] + (match[2] ?? "").padEnd(2, "0"));
    if (amount < 1n || amount > MAX_UINT64)
        throw new RangeError(`amount must be from 0.01 to ${formatAmount(MAX_UINT64)}`);
    return amount;
}
export function formatAmount(amount) {
    const digits = checkUint64(amount, 0n, "amount").toString().padStart(3, "0");
    return `${digits.slice(0, -2)}.${digits.slice(-2)}`;
}
export function parseUint64(text, field) {
    if (typeof text !== "string" || !/^\d{1,32}$/.test(text) || BigInt(text) > MAX_UINT64) {
        throw new RangeError(`${field} must be a decimal string from 0 to ${MAX_UINT64}`);
    }
    return BigInt(text);
}
export function formatTime(seconds) {
    return new Date(seconds * 1000).toISOString().replace(".000", "");
}
export function parseTime(text) {
    const match = /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(?:\.0+)?(Z|[+-]\d\d:\d\d)$/.exec(text.toUpperCase());
    const seconds = match ? Date.parse(match[1] + match[2]) / 1000 : NaN;
    if (!match || !(seconds >= 0 && seconds <= MAX_EXPIRES_AT) || formatTime(Date.parse(`${match[1]}Z`) / 1000) !== `${match[1]}Z`) {
        throw new RangeError("expires_at must be an RFC 3339 time in whole seconds, in the years 1970 to 9999");
    }
    return seconds;
}
