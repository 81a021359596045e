const MAX_RESPONSE_BYTES = 2 << 20;
const MAX_TIMER_MILLIS = 2 ** 31 - 1;
async function readText(body, signal) {
    const decoder = new TextDecoder();
    let text = "";
    let byteCount = 0;
    const write = (chunk) => {
        if ((byteCount += chunk.length) > MAX_RESPONSE_BYTES)
            throw new RangeError(`response exceeds ${MAX_RESPONSE_BYTES} bytes`);
        text += decoder.decode(chunk, { stream: true });
    };
    await body.pipeTo(new WritableStream({ write }), { signal });
    return text;
}
function parseBody(text, status) {
    try {
        return JSON.parse(text) ?? {};
    }
    catch (error) {
        if (status === 429 || status >= 500)
            return {};
        throw error;
    }
}
export async function fetchJson(url, signal, body) {
    const post = body === undefined ? {} : { method: "POST", body, headers: { "content-type": "application/json" } };
    const response = await fetch(url, { ...post, signal, redirect: "manual" });
    const text = response.body ? await readText(response.body, signal) : "";
    const { status, headers } = response;
    const retryAfterMillis = 1000 * Number(headers.get("retry-after")) || 0;
    return { status, body: parseBody(text, status), retryAfterMillis, dateMillis: Date.parse(headers.get("date") ?? "") };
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
        return await action(request.signal);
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
