const MAX_RESPONSE_BYTES = 2 << 20;

export interface JsonResponse {
  status: number;
  body: Record<string, unknown>;
  retryAfterMillis: number;
  /** The clock of the gateway in Unix milliseconds, or NaN. */
  dateMillis: number;
}

/** Sends body with POST, or a GET without it. It follows no redirect and limits the size of the response. */
export async function fetchJson(url: string, signal: AbortSignal, body?: string): Promise<JsonResponse> {
  const post = body === undefined ? {} : { method: "POST", body, headers: { "content-type": "application/json" } };
  const response = await fetch(url, { ...post, signal, redirect: "error" });
  const decoder = new TextDecoder();
  let text = "";
  let byteCount = 0;
  for (const reader = response.body?.getReader(); reader; ) {
    const { done, value } = await reader.read();
    if (done) break;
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

/** Resolves after millis, or as soon as signal aborts. */
export function waitMillis(millis: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const endWait = () => (clearTimeout(timer), signal?.removeEventListener("abort", endWait), resolve());
    const timer = setTimeout(endWait, signal?.aborted ? 0 : millis);
    signal?.addEventListener("abort", endWait);
  });
}

/** Gives action a signal that aborts with signal, after timeoutMillis, or when action has settled. */
export async function runWithTimeout<T>(timeoutMillis: number, signal: AbortSignal | undefined, action: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const request = new AbortController();
  const abortRequest = () => request.abort();
  const timer = setTimeout(abortRequest, timeoutMillis);
  if (signal?.aborted) abortRequest();
  signal?.addEventListener("abort", abortRequest);
  try {
    return await action(request.signal);
  } finally {
    signal?.removeEventListener("abort", abortRequest);
    clearTimeout(timer);
    abortRequest();
  }
}

/** Returns value if it is a short identifier, so that a gateway cannot inject text into messages. */
export function sanitizeCode(value: unknown): string {
  return typeof value === "string" && /^\w{1,64}$/.test(value) ? value : "";
}
