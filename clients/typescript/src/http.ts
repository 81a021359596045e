const MAX_RESPONSE_BYTES = 2 << 20;
/** setTimeout fires at once for a longer delay. */
const MAX_TIMER_MILLIS = 2 ** 31 - 1;

export interface JsonResponse {
  status: number;
  body: Record<string, unknown>;
  retryAfterMillis: number;
  /** The clock of the gateway in Unix milliseconds, or NaN. */
  dateMillis: number;
}

/** Takes signal itself, because in Node.js 20 that of fetch does not end a body after a decoding error. */
async function readText(body: ReadableStream<Uint8Array>, signal: AbortSignal): Promise<string> {
  const decoder = new TextDecoder();
  let text = "";
  let byteCount = 0;
  const write = (chunk: Uint8Array) => {
    if ((byteCount += chunk.length) > MAX_RESPONSE_BYTES) throw new RangeError(`response exceeds ${MAX_RESPONSE_BYTES} bytes`);
    text += decoder.decode(chunk, { stream: true });
  };
  await body.pipeTo(new WritableStream({ write }), { signal });
  return text;
}

/** The error page of a proxy counts as an empty body, so that its status and Retry-After apply. */
function parseBody(text: string, status: number): JsonResponse["body"] {
  try {
    return JSON.parse(text) ?? {};
  } catch (error) {
    if (status === 429 || status >= 500) return {};
    throw error;
  }
}

/** Sends body with POST, or a GET without it. It follows no redirect and limits the size of the response. */
export async function fetchJson(url: string, signal: AbortSignal, body?: string): Promise<JsonResponse> {
  const post = body === undefined ? {} : { method: "POST", body, headers: { "content-type": "application/json" } };
  const response = await fetch(url, { ...post, signal, redirect: "manual" });
  const text = response.body ? await readText(response.body, signal) : "";
  const { status, headers } = response;
  const retryAfterMillis = 1000 * Number(headers.get("retry-after")) || 0;
  return { status, body: parseBody(text, status), retryAfterMillis, dateMillis: Date.parse(headers.get("date") ?? "") };
}

/** Resolves after millis, or as soon as signal aborts. */
export function waitMillis(millis: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const endWait = () => (clearTimeout(timer), signal?.removeEventListener("abort", endWait), resolve());
    const timer = setTimeout(endWait, signal?.aborted ? 0 : millis);
    signal?.addEventListener("abort", endWait);
  });
}

export function checkTimeout(timeoutMillis: number): void {
  if (typeof timeoutMillis !== "number" || Number.isNaN(timeoutMillis)) throw new RangeError("timeoutMillis must be a number");
}

/** Gives action a signal that aborts with signal, after timeoutMillis, or when action has settled. */
export async function runWithTimeout<T>(timeoutMillis: number, signal: AbortSignal | undefined, action: (signal: AbortSignal) => Promise<T>): Promise<T> {
  checkTimeout(timeoutMillis);
  const request = new AbortController();
  const abortRequest = () => request.abort();
  let timer: ReturnType<typeof setTimeout> | undefined;
  const startTimer = (millis: number) => {
    timer = millis > MAX_TIMER_MILLIS ? setTimeout(startTimer, MAX_TIMER_MILLIS, millis - MAX_TIMER_MILLIS) : setTimeout(abortRequest, millis);
  };
  startTimer(timeoutMillis);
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
