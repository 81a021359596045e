const MAX_RESPONSE_BYTES = 2 << 20;
const MAX_ELEMENT_COUNT = 1024;
const UNTHROTTLED_BYTES = 128 << 10;
const THROTTLED_BYTES_PER_MILLISECOND = (8 << 20) / 1000;
const MAX_TIMER_MILLIS = 2 ** 31 - 1;
const GATEWAY_FIELDS = ["payment_id", "payments", "network_id", "header", "next_sequence", "ranges"];
export const BATCH_PATH = "/v1/payments/batch";
export const MAX_BATCH_LINES = 64;
export class NotAGatewayError extends Error {
}
export class ConnectionError extends TypeError {
}
const throttleEndMillis = new Map();
function reserveBytes(url, byteCount) {
    const [gateway, nowMillis] = [url.slice(0, url.lastIndexOf("/v1/")), performance.now()];
    const endMillis = Math.max(throttleEndMillis.get(gateway) ?? 0, nowMillis) + byteCount / THROTTLED_BYTES_PER_MILLISECOND;
    throttleEndMillis.set(gateway, endMillis);
    return endMillis - nowMillis - MAX_RESPONSE_BYTES / THROTTLED_BYTES_PER_MILLISECOND;
}
async function readText(url, body, signal) {
    const decoder = new TextDecoder();
    let text = "";
    let byteCount = 0;
    const write = async (chunk) => {
        if ((byteCount += chunk.length) > MAX_RESPONSE_BYTES)
            throw new RangeError(`response exceeds ${MAX_RESPONSE_BYTES} bytes`);
        text += decoder.decode(chunk, { stream: true });
        const delayMillis = byteCount > UNTHROTTLED_BYTES ? reserveBytes(url, Math.min(chunk.length, byteCount - UNTHROTTLED_BYTES)) : 0;
        if (delayMillis > 0)
            await waitMillis(delayMillis, signal);
    };
    await body.pipeTo(new WritableStream({ write }), { signal });
    return text;
}
export function parseLimitedJson(text, maxElementCount = MAX_ELEMENT_COUNT) {
    let elementCount = 0;
    for (const delimiter of ",[{") {
        for (let index = text.indexOf(delimiter); index >= 0; index = text.indexOf(delimiter, index + 1)) {
            if (++elementCount > maxElementCount)
                throw new RangeError(`response exceeds ${maxElementCount} JSON elements`);
        }
    }
    return JSON.parse(text);
}
function parseBody(text, status) {
    try {
        return parseLimitedJson(text) ?? {};
    }
    catch (error) {
        if (status === 429 || status >= 500 || error instanceof SyntaxError)
            return {};
        throw error;
    }
}
function parseLines(text) {
    const lines = text.trimEnd().split("\n", MAX_BATCH_LINES + 1).map((line) => parseBody(line, 200));
    return { ...lines[0], lines };
}
export async function fetchJson(url, signal, body, onHeaders, postHeaders = {}) {
    const post = body === undefined ? {} : { method: "POST", body, headers: { "content-type": "application/json", ...postHeaders } };
    const response = await fetch(url, { ...post, signal, redirect: "manual" }).catch((error) => {
        const code = error instanceof TypeError && sanitizeCode(error.cause?.code);
        throw code ? new ConnectionError(`fetch failed with ${code}`, { cause: error.cause }) : error;
    });
    onHeaders?.(response.status);
    const text = response.body ? await readText(url, response.body, signal) : "";
    const { status, headers } = response;
    const retryAfterMillis = Number(headers.get("retry-after-ms")) || 1000 * Number(headers.get("retry-after")) || 0;
    const fields = status === 200 && url.includes(`${BATCH_PATH}?`) ? parseLines(text) : parseBody(text, status);
    const isSuccess = status === 200 || status === 202;
    const isFromGateway = isSuccess ? GATEWAY_FIELDS.some((name) => fields[name] !== undefined) : sanitizeCode(fields.code) !== "";
    if (isSuccess && !isFromGateway)
        throw new NotAGatewayError("the response is not that of a gateway; the network can have a captive portal");
    const dateMillis = isFromGateway ? Date.parse(headers.get("date") ?? "") : NaN;
    return { status, body: fields, retryAfterMillis, dateMillis, isFromGateway, bodyLength: text.length, configurationNumber: Number(headers.get("voltra-configuration")) };
}
export function getBody({ status, body }) {
    if (status !== 200)
        throw new Error(`HTTP ${status} ${sanitizeCode(body.code)}`);
    return body;
}
export function waitMillis(millis, signal) {
    return new Promise((resolve) => {
        const endWait = () => (clearTimeout(timer), signal?.removeEventListener("abort", endWait), resolve());
        const timer = setTimeout(endWait, signal?.aborted ? 0 : millis);
        signal?.addEventListener("abort", endWait);
    });
}
export function checkTimeout(timeoutMillis) {
    if (typeof timeoutMillis !== "number" || Number.isNaN(timeoutMillis))
        throw new RangeError("timeoutMillis must be a number");
}
export async function runWithTimeout(timeoutMillis, signal, action) {
    checkTimeout(timeoutMillis);
    const request = new AbortController();
    const abortRequest = () => request.abort();
    let timer;
    const startTimer = (millis) => {
        timer = millis > MAX_TIMER_MILLIS ? setTimeout(startTimer, MAX_TIMER_MILLIS, millis - MAX_TIMER_MILLIS) : setTimeout(abortRequest, millis);
    };
    startTimer(timeoutMillis);
    if (signal?.aborted)
        abortRequest();
    signal?.addEventListener("abort", abortRequest);
    try {
        return await action(request.signal, () => (clearTimeout(timer), request.signal.aborted || startTimer(timeoutMillis)));
    }
    finally {
        signal?.removeEventListener("abort", abortRequest);
        clearTimeout(timer);
        abortRequest();
    }
}
export function sanitizeCode(value) {
    return typeof value === "string" && /^\w{1,64}$/.test(value) ? value : "";
}
