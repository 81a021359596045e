// Reads and follows the payments of an account from archives. client/history.go does the same.
import { type BalanceProof, type History, type Page, verifyHistory } from "./history_proof.js";
import { runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import type { ReadAccess } from "./read_access.js";
import { requireThat } from "./reader.js";
import type { Updater } from "./updates.js";

export const MAX_HISTORY_COUNT = 1000;
const MAX_MESSAGE_LENGTH = 6 << 20;
const REQUEST_TIMEOUT_MILLIS = 30_000;
const STREAM_LIFETIME_MILLIS = 300_000;
const RETRY_DELAY_MILLIS = 1000;
/** A repetition of the request does not change these. not_covered is not among them, because an archive can be behind or fill a gap. */
const LASTING_CODE_PATTERN = /^HTTP \d+ (unauthorized|archive_disabled|route_not_found)$/;

/** Yields the lines of response, including a last one without a line break. */
async function* readLines(response: Response): AsyncGenerator<string> {
  const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
  let pending = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = chunk.value.split("\n");
    lines[0] = pending + lines[0];
    requireThat(lines[0].length <= MAX_MESSAGE_LENGTH, `a message exceeds ${MAX_MESSAGE_LENGTH} bytes`);
    pending = lines.pop()!;
    yield* lines;
  }
  if (pending) yield pending;
}

/** The requests about one account to one gateway. */
export class ArchiveReader {
  constructor(private readonly updater: Updater, private readonly gateway: string, private readonly access: ReadAccess, private readonly signal: AbortSignal) {}

  /** Returns the covered ranges, once the network has the validators that the gateway names. */
  async #fetchRanges(): Promise<{ first_checkpoint: number; last_checkpoint: number }[]> {
    return (await this.updater.fetchCertified(this.gateway, "/v1/archive", this.signal)).ranges as never;
  }

  /** Returns a function that reads the next body or event, or undefined at the end. */
  async #openRoute<T>(route: string, linePrefix = ""): Promise<() => Promise<T | undefined>> {
    const target = `/v1/archive/accounts/${this.access.address}/${route}`;
    const { header, decryptResponse } = await this.access.authorizeRequest(target);
    const response = await fetch(this.gateway + target, { headers: { authorization: header }, signal: this.signal, redirect: "manual" });
    const lines = readLines(response);
    if (response.status !== 200) throw new Error(`HTTP ${response.status} ${sanitizeCode(/"code":"(\w+)"/.exec((await lines.next()).value)?.[1])}`);
    return async () => {
      for (let line = await lines.next(); !line.done; line = await lines.next()) {
        if (line.value.startsWith(linePrefix)) return decryptResponse<T>(line.value.slice(linePrefix.length));
      }
      return undefined;
    };
  }

  async #fetchRoute<T>(route: string): Promise<T> {
    return (await (await this.#openRoute<T>(route))()) ?? Promise.reject(new Error("the response is empty"));
  }

  async listNewest(lastNumber: number | undefined, count: number): Promise<History> {
    const range = (await this.#fetchRanges()).filter(({ first_checkpoint }) => first_checkpoint <= (lastNumber ?? Infinity)).at(-1);
    const last = lastNumber ?? range?.last_checkpoint ?? 0;
    if (!range || last > range.last_checkpoint) throw new Error(`the archive does not cover checkpoint ${last}`);
    // This page is unproven, and only selects the first checkpoint.
    const newest = await this.#fetchRoute<Page>(`payments?from=${range.first_checkpoint}&to=${last}&limit=${count}&order=desc&voids=true`);
    const first = Math.min((newest.next_cursor && newest.payments.at(-1)?.checkpoint) || range.first_checkpoint, last);
    const [opening, closing] = await Promise.all([this.#fetchRoute<BalanceProof>(`balances/${first - 1}`), this.#fetchRoute<BalanceProof>(`balances/${last}`)]);
    if (!closing.proof) throw new Error("the archive reports that the account does not exist");
    const history = await verifyHistory(this.updater.network, this.access.address, [first - 1, last], opening, closing, (cursor) =>
      this.#fetchRoute(`payments?from=${first}&to=${last}&limit=${MAX_HISTORY_COUNT}&voids=true&proofs=true&cursor=${encodeURIComponent(cursor)}`));
    history.payments.reverse();
    return history;
  }

  /** Yields the consecutive histories after afterNumber until the stream ends. It calls onEvent for each event. */
  async *readStream(afterNumber: number, onEvent: () => void): AsyncGenerator<History> {
    await this.#fetchRanges();
    let opening = await this.#fetchRoute<BalanceProof>(`balances/${afterNumber}`);
    const readEvent = await this.#openRoute<Page>(`events?from=${afterNumber + 1}`, "data:");
    const readNextPage = async () => (onEvent(), await readEvent()) ?? Promise.reject(new Error("the stream has ended within a range"));
    for (const endMillis = performance.now() + STREAM_LIFETIME_MILLIS; performance.now() < endMillis; ) {
      const first = (onEvent(), await readEvent());
      if (!first) return;
      requireThat(first.closing !== undefined && first.last_checkpoint > afterNumber, `an event starts no range after checkpoint ${afterNumber}`);
      if (!first.closing.proof && !opening.proof) continue; // The first proof of the account covers these checkpoints too.
      yield await verifyHistory(this.updater.network, this.access.address, [afterNumber, first.last_checkpoint], opening, first.closing, async (cursor) => (cursor ? readNextPage() : first));
      [opening, afterNumber] = [first.closing, first.last_checkpoint];
    }
  }
}

export async function followHistory(
  updater: Updater, gateways: readonly string[], access: ReadAccess, afterNumber: number, onHistory: (history: History) => unknown, signal?: AbortSignal,
): Promise<void> {
  let failures: Error[] = [];
  for (let index = 0; !signal?.aborted; index = (index + 1) % gateways.length) {
    const startNumber = afterNumber;
    const failure = await runWithTimeout(REQUEST_TIMEOUT_MILLIS, signal, async (streamSignal, restartTimeout) => {
      for (const stream = new ArchiveReader(updater, gateways[index]!, access, streamSignal).readStream(afterNumber, restartTimeout); ; ) {
        const next = await stream.next().catch((error: Error) => ({ done: true as const, value: error }));
        if (next.done || signal?.aborted) return next.value instanceof Error ? next.value : undefined;
        await onHistory(next.value);
        afterNumber = next.value.closing.checkpoint;
      }
    });
    // A change of the validators fails one verification, and the next request then fetches it.
    if (afterNumber > startNumber || !(failure instanceof RangeError || LASTING_CODE_PATTERN.test(failure?.message ?? ""))) failures = [];
    else if (failures.push(new Error(`${gateways[index]}: ${failure!.message}`, { cause: failure })) === 2 * gateways.length) {
      const last = failures.slice(gateways.length);
      throw new AggregateError(last, last.map(({ message }) => message).join("; "));
    }
    if (afterNumber === startNumber && index === gateways.length - 1) await waitMillis(RETRY_DELAY_MILLIS, signal);
  }
}
