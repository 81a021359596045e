const MAX_RESPONSE_BYTES = 2 << 20;
/** Exceeds the 225 elements of a full sale response. A parsed element is much larger than its JSON. */
const MAX_ELEMENT_COUNT = 1024;
/** Exceeds an outcome with the longest attestations of all named attestors. */
const UNTHROTTLED_BYTES = 128 << 10;
/** Applies to the further bytes of all responses of one gateway. */
const THROTTLED_BYTES_PER_MILLISECOND = (8 << 20) / 1000;
/** setTimeout fires at once for a longer delay. */
const MAX_TIMER_MILLIS = 2 ** 31 - 1;
/** Every successful response of a gateway has one of these, and the page of a captive portal has none. */
const GATEWAY_FIELDS = ["payment_id", "payments", "network_id", "header", "next_sequence", "ranges"];

export const BATCH_PATH = "/v1/payments/batch";
/** The most payments that this SDK sends in one request. */
export const MAX_BATCH_LINES = 64;

export class NotAGatewayError extends Error {}

/** A failure of fetch whose message has the code of its cause, such as CERT_HAS_EXPIRED. Browsers disclose none. */
export class ConnectionError extends TypeError {}

export interface JsonResponse {
  status: number;
  body: Record<string, unknown>;
  retryAfterMillis: number;
  /** The clock of the gateway in Unix milliseconds, or NaN. */
  dateMillis: number;
  /** False for the error of a proxy or of a captive portal. */
  isFromGateway: boolean;
  bodyLength: number;
  /** The number of the gateway's latest configuration, unverified. */
  configurationNumber: number;
}

/** When the throttled bytes of each gateway so far are within the rate, for all clients. */
const throttleEndMillis = new Map<string, number>();

/** Returns the delay in milliseconds after byteCount further bytes from the gateway of url. It allows a burst of MAX_RESPONSE_BYTES. */
function reserveBytes(url: string, byteCount: number): number {
  const [gateway, nowMillis] = [url.slice(0, url.lastIndexOf("/v1/")), performance.now()];
  const endMillis = Math.max(throttleEndMillis.get(gateway) ?? 0, nowMillis) + byteCount / THROTTLED_BYTES_PER_MILLISECOND;
  throttleEndMillis.set(gateway, endMillis);
  return endMillis - nowMillis - MAX_RESPONSE_BYTES / THROTTLED_BYTES_PER_MILLISECOND;
}

/** Takes signal itself, because in Node.js 20 that of fetch does not end a body after a decoding error. */
async function readText(url: string, body: ReadableStream<Uint8Array>, signal: AbortSignal): Promise<string> {
  const decoder = new TextDecoder();
  let text = "";
  let byteCount = 0;
  const write = async (chunk: Uint8Array) => {
    if ((byteCount += chunk.length) > MAX_RESPONSE_BYTES) throw new RangeError(`response exceeds ${MAX_RESPONSE_BYTES} bytes`);
    text += decoder.decode(chunk, { stream: true });
    const delayMillis = byteCount > UNTHROTTLED_BYTES ? reserveBytes(url, Math.min(chunk.length, byteCount - UNTHROTTLED_BYTES)) : 0;
    if (delayMillis > 0) await waitMillis(delayMillis, signal);
  };
  await body.pipeTo(new WritableStream({ write }), { signal });
  return text;
}

/** Is JSON.parse for at most maxElementCount elements. The count is an upper bound, because it includes the characters in strings. */
export function parseLimitedJson<T>(text: string, maxElementCount = MAX_ELEMENT_COUNT): T {
  let elementCount = 0;
  for (const delimiter of ",[{") {
    for (let index = text.indexOf(delimiter); index >= 0; index = text.indexOf(delimiter, index + 1)) {
      if (++elementCount > maxElementCount) throw new RangeError(`response exceeds ${maxElementCount} JSON elements`);
    }
  }
  return JSON.parse(text);
}

/** The page of a proxy or of a captive portal counts as an empty body, so that its status and Retry-After apply. */
function parseBody(text: string, status: number): JsonResponse["body"] {
  try {
    return parseLimitedJson<JsonResponse["body"] | null>(text) ?? {};
  } catch (error) {
    if (status === 429 || status >= 500 || error instanceof SyntaxError) return {};
    throw error;
  }
}

/** Returns the fields of the first line of a batch's response, and all lines in the field lines. */
function parseLines(text: string): JsonResponse["body"] {
  const lines = text.trimEnd().split("\n", MAX_BATCH_LINES + 1).map((line) => parseBody(line, 200));
  return { ...lines[0], lines };
}

/** Sends body with POST, or a GET without it. It follows no redirect and limits the size of the response. */
export async function fetchJson(url: string, signal: AbortSignal, body?: string, onHeaders?: (status: number) => void, postHeaders = {}): Promise<JsonResponse> {
  const post = body === undefined ? {} : { method: "POST", body, headers: { "content-type": "application/json", ...postHeaders } };
  const response = await fetch(url, { ...post, signal, redirect: "manual" }).catch((error) => {
    const code = error instanceof TypeError && sanitizeCode((error.cause as { code?: unknown } | undefined)?.code);
    throw code ? new ConnectionError(`fetch failed with ${code}`, { cause: error.cause }) : error;
  });
  onHeaders?.(response.status);
  const text = response.body ? await readText(url, response.body, signal) : "";
  const { status, headers } = response;
  const retryAfterMillis = Number(headers.get("retry-after-ms")) || 1000 * Number(headers.get("retry-after")) || 0;
  const fields = status === 200 && url.includes(`${BATCH_PATH}?`) ? parseLines(text) : parseBody(text, status);
  const isSuccess = status === 200 || status === 202;
  const isFromGateway = isSuccess ? GATEWAY_FIELDS.some((name) => fields[name] !== undefined) : sanitizeCode(fields.code) !== "";
  if (isSuccess && !isFromGateway) throw new NotAGatewayError("the response is not that of a gateway; the network can have a captive portal");
  const dateMillis = isFromGateway ? Date.parse(headers.get("date") ?? "") : NaN;
  return { status, body: fields, retryAfterMillis, dateMillis, isFromGateway, bodyLength: text.length, configurationNumber: Number(headers.get("voltra-configuration")) };
}

/** Throws unless the status is 200. */
export function getBody({ status, body }: JsonResponse): JsonResponse["body"] {
  if (status !== 200) throw new Error(`HTTP ${status} ${sanitizeCode(body.code)}`);
  return body;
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
export async function runWithTimeout<T>(timeoutMillis: number, signal: AbortSignal | undefined, action: (signal: AbortSignal, restartTimeout: () => void) => Promise<T>): Promise<T> {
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
    return await action(request.signal, () => (clearTimeout(timer), request.signal.aborted || startTimer(timeoutMillis)));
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
