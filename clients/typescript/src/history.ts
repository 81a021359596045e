// Reads the payments of an account from one archive. internal/statement does the same.
import { type BalanceProof, type History, type Page, verifyCertifiedHeader, verifyHistory } from "./history_proof.js";
import { sanitizeCode } from "./http.js";
import type { ReadAccess } from "./read_access.js";
import { requireThat } from "./reader.js";
import type { Updater } from "./updates.js";

export const MAX_HISTORY_COUNT = 1000;
export const ACCESS_DENIED_MESSAGE = "HTTP 401 unauthorized";
const MAX_MESSAGE_LENGTH = 6 << 20;
const STREAM_LIFETIME_MILLIS = 300_000;
/** This much of a message restarts the timeout of a stream, until the message has taken STREAM_LIFETIME_MILLIS. */
const MIN_PROGRESS_LENGTH = 64 << 10;

/** Yields the lines of response, including a last one without a line break. It passes onChunk the length of each received part. */
async function* readLines(response: Response, onChunk: (length: number) => void): AsyncGenerator<string> {
  const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
  let pending = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    onChunk(chunk.value.length);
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
  /** restartTimeout is called at the start of each body or event, and while that makes progress. */
  constructor(
    private readonly updater: Updater, private readonly gateway: string, private readonly access: ReadAccess, private readonly signal: AbortSignal, private readonly restartTimeout = () => {},
  ) {}

  /** Returns the covered ranges, once the network has the validators that the gateway names. */
  async #fetchRanges(): Promise<{ first_checkpoint: number; last_checkpoint: number }[]> {
    return (await this.updater.fetchCertified(this.gateway, "/v1/archive", this.signal)).ranges as never;
  }

  /** Returns a function that reads the next body or event, or undefined at the end. */
  async #openRoute<T>(route: string, linePrefix = ""): Promise<() => Promise<T | undefined>> {
    const target = `/v1/archive/accounts/${this.access.address}/${route}`;
    const { header, decryptResponse } = await this.access.authorizeRequest(target);
    const response = await fetch(this.gateway + target, { headers: { authorization: header }, signal: this.signal, redirect: "manual" });
    let [startMillis, receivedLength] = [0, 0];
    const lines = readLines(response, (length) => {
      if ((receivedLength += length) < MIN_PROGRESS_LENGTH || performance.now() - startMillis > STREAM_LIFETIME_MILLIS) return;
      receivedLength = 0;
      this.restartTimeout();
    });
    if (response.status !== 200) throw new Error(`HTTP ${response.status} ${sanitizeCode(/"code":"(\w+)"/.exec((await lines.next()).value)?.[1])}`);
    return async () => {
      [startMillis, receivedLength] = [performance.now(), 0];
      this.restartTimeout();
      for (let line = await lines.next(); !line.done; line = await lines.next()) {
        if (line.value.startsWith(linePrefix)) return decryptResponse<T>(line.value.slice(linePrefix.length));
      }
      return undefined;
    };
  }

  async #fetchRoute<T>(route: string): Promise<T> {
    return (await (await this.#openRoute<T>(route))()) ?? Promise.reject(new Error("the response is empty"));
  }

  /** Returns the unproven start of the newest count payments. That is firstNumber unless an earlier payment remains, because the account can be missing from the snapshot before its first payment. */
  async #selectFirstCheckpoint(firstNumber: number, lastNumber: number, count: number): Promise<number> {
    const fetchNewest = (to: number, limit: number) => this.#fetchRoute<Page>(`payments?from=${firstNumber}&to=${to}&limit=${limit}&order=desc&voids=true`);
    const newest = await fetchNewest(lastNumber, count);
    const number = Math.min((newest.next_cursor && newest.payments.at(-1)?.checkpoint) || firstNumber, lastNumber);
    return number > firstNumber && (await fetchNewest(number - 1, 1)).payments.length > 0 ? number : firstNumber;
  }

  async listNewest(lastNumber: number | undefined, count: number): Promise<History> {
    const range = (await this.#fetchRanges()).filter(({ first_checkpoint }) => first_checkpoint <= (lastNumber ?? Infinity)).at(-1);
    const last = lastNumber ?? range?.last_checkpoint ?? 0;
    if (!range || last > range.last_checkpoint) throw new Error(`the archive does not cover checkpoint ${last}`);
    const first = await this.#selectFirstCheckpoint(range.first_checkpoint, last, count);
    const [opening, closing] = await Promise.all([this.#fetchRoute<BalanceProof>(`balances/${first - 1}`), this.#fetchRoute<BalanceProof>(`balances/${last}`)]);
    if (!closing.proof) throw new Error("the archive reports that the account does not exist");
    const history = await verifyHistory(this.updater.network, this.access.address, [first - 1, last], opening, closing, (cursor) =>
      this.#fetchRoute(`payments?from=${first}&to=${last}&limit=${MAX_HISTORY_COUNT}&voids=true&proofs=true&cursor=${encodeURIComponent(cursor)}`));
    history.payments.reverse();
    return history;
  }

  /** Yields the consecutive histories after afterNumber until the stream ends. An account that does not exist has none, so onAbsence gets the verified snapshot root of afterNumber. */
  async *readStream(afterNumber: number, onAbsence: (snapshotRoot: string) => void): AsyncGenerator<History> {
    const newestNumber = (await this.#fetchRanges()).at(-1)?.last_checkpoint ?? 0;
    let opening = await this.#fetchRoute<BalanceProof>(`balances/${afterNumber}`).catch((error: Error) => {
      if (error.message !== ACCESS_DENIED_MESSAGE || newestNumber >= afterNumber) throw error;
      throw new Error(`the archive is behind checkpoint ${afterNumber}, and can lack a replacement of the key: ${error.message}`);
    });
    if (!opening.proof && afterNumber > 0) onAbsence((await verifyCertifiedHeader(this.updater.network, opening, afterNumber)).checkpoint.snapshotRoot);
    const readEvent = await this.#openRoute<Page>(`events?from=${afterNumber + 1}`, "data:");
    const readNextPage = async () => (await readEvent()) ?? Promise.reject(new Error("the stream has ended within a range"));
    for (const endMillis = performance.now() + STREAM_LIFETIME_MILLIS; performance.now() < endMillis; ) {
      const first = await readEvent();
      if (!first) return;
      requireThat(first.closing !== undefined && first.last_checkpoint > afterNumber, `an event starts no range after checkpoint ${afterNumber}`);
      if (!first.closing.proof && !opening.proof) continue; // The first proof of the account covers these checkpoints too.
      yield await verifyHistory(this.updater.network, this.access.address, [afterNumber, first.last_checkpoint], opening, first.closing, async (cursor) => (cursor ? readNextPage() : first));
      [opening, afterNumber] = [first.closing, first.last_checkpoint];
    }
  }
}
