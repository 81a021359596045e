const MAX_RESPONSE_BYTES = 2 << 20;
export async function fetchJson(url, signal, body) {
    const post = body === undefined ? {} : { method: "POST", body, headers: { "content-type": "application/json" } };
    const response = await fetch(url, { ...post, signal, redirect: "error" });
    const decoder = new TextDecoder();
    let text = "";
    let byteCount = 0;
    for (const reader = response.body?.getReader(); reader;) {
        const { done, value } = await reader.read();
        if (done)
            break;
        if ((byteCount += value.length) > MAX_RESPONSE_BYTES) {
            await reader.cancel();
            throw new RangeError(`response exceeds ${MAX_RESPONSE_BYTES} bytes`);
        }
        text += decoder.decode(value, { stream: true });
    }
    const { status, headers } = response;
    const retryAfterMillis = 1000 * Number(headers.get("retry-after")) || 0;
    return { status, body: JSON.parse(text) ?? {}, retryAfterMillis, dateMillis: Date.parse(headers.get("date") ?? "") };
}
export function waitMillis(millis, signal) {
    return new Promise((resolve) => {
        const endWait = () => (clearTimeout(timer), signal?.removeEventListener("abort", endWait), resolve());
        const timer = setTimeout(endWait, signal?.aborted ? 0 : millis);
        signal?.addEventListener("abort", endWait);
    });
}
export async function runWithTimeout(timeoutMillis, signal, action) {
    const request = new AbortController();
    const abortRequest = () => request.abort();
    const timer = setTimeout(abortRequest, timeoutMillis);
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
