// Reads of certified checkpoints. client/checkpoint.go does the same.
import { decodeBase64 } from "./bytes.js";
import { type Header, decodeHeader } from "./header.js";
import { requireThat } from "./reader.js";
import { checkTimeout, fetchJson, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import type { Network } from "./network.js";
import { type RankedValue, fetchBody, queryPreferred } from "./query.js";
import type { Updater } from "./updates.js";

/** The age by the device's clock up to which a certified checkpoint needs no answer of a further gateway: the default timeout and the clock tolerance. */
const MAX_CHECKPOINT_AGE_MILLIS = 13_000;
const MAX_FALLBACK_MILLIS = 5000;
const MAX_CACHED_ROOT_COUNT = 1024;
export const POLL_INTERVAL_MILLIS = 250;

/** The snapshot roots whose certificates a client has verified or is fetching. */
export class CertifiedRoots {
  highestNumber = 0;
  readonly #roots = new Map<string, { isVerified: boolean; lastFetch?: Promise<unknown> }>();

  constructor(readonly network: Network, private readonly updater: Updater) {}

  /** Verifies the certificate of header, unless the client has done so. A concurrent fetch gets concurrentMillis, because its gateway can stall. */
  async certifyCheckpoint(gateway: string, header: Header, concurrentMillis: number, signal: AbortSignal): Promise<void> {
    const { checkpoint } = header;
    const root = this.#roots.get(checkpoint.snapshotRoot) ?? { isVerified: false };
    if (root.isVerified) return;
    if (this.#roots.size === MAX_CACHED_ROOT_COUNT) this.#roots.clear();
    this.#roots.set(checkpoint.snapshotRoot, root);
    const fetchCertificate = async (previousFetch?: Promise<unknown>) => {
      if (previousFetch) await Promise.race([previousFetch, waitMillis(concurrentMillis, signal)]);
      if (root.isVerified) return;
      const { certificate } = await this.updater.fetchCertified(gateway, `/v1/checkpoints/${checkpoint.number}/proof`, signal);
      await this.network.chain.verifyHeader(header, decodeBase64(`${certificate}`));
      this.network.recordHeader(header);
      [root.isVerified, this.highestNumber] = [true, Math.max(this.highestNumber, checkpoint.number)];
    };
    const fetched = fetchCertificate(root.lastFetch);
    root.lastFetch = fetched.catch(() => {}); // The caller gets the failure.
    return fetched;
  }
}

/** Uses the time floor, because an old checkpoint whose clocks were ahead can have any time. */
export function rankHeader({ timeFloorMillis, checkpoint }: Header): number {
  return Math.abs(Date.now() - timeFloorMillis) <= MAX_CHECKPOINT_AGE_MILLIS ? Infinity : checkpoint.number;
}

/** Reports whether header counts as current if no gateway proves a later one. The time floor lags after an outage. */
export function isRecent(header: Header): boolean {
  return rankHeader(header) === Infinity || Math.abs(Date.now() - header.timeMillis) <= MAX_CHECKPOINT_AGE_MILLIS;
}

/** Polls url while its checkpoint is not certified yet. */
export async function awaitCertified(url: string, signal: AbortSignal): Promise<Record<string, unknown>> {
  for (;;) {
    const { status, body } = await fetchJson(url, signal);
    if (status === 200) return body;
    if (body.code === "checkpoint_not_found") await waitMillis(POLL_INTERVAL_MILLIS, signal);
    if (body.code !== "checkpoint_not_found" || signal.aborted) throw new Error(`HTTP ${status} ${sanitizeCode(body.code)}`);
  }
}

/** The queries of one call, which share its timeout. */
export class CheckpointReader {
  readonly #startMillis = performance.now();

  constructor(readonly roots: CertifiedRoots, private readonly gateways: readonly string[], private readonly timeoutMillis: number, private readonly signal?: AbortSignal) {
    checkTimeout(timeoutMillis);
  }

  queryGateways<T>(fetchValue: (gateway: string, signal: AbortSignal) => Promise<RankedValue<T>>, maxFallbackMillis = MAX_FALLBACK_MILLIS): Promise<T> {
    const fallbackMillis = Math.min(this.#getRemainingMillis() / 2, maxFallbackMillis);
    return runWithTimeout(this.#getRemainingMillis(), this.signal, (signal) => queryPreferred(this.gateways, fallbackMillis, signal, (gateway) => fetchValue(gateway, signal)));
  }

  certifyHeader(gateway: string, header: Header, signal: AbortSignal): Promise<void> {
    return this.roots.certifyCheckpoint(gateway, header, Math.min(this.#getRemainingMillis() / 3, MAX_CHECKPOINT_AGE_MILLIS), signal);
  }

  /** Returns the verified header of the checkpoint with that number, or of the newest certified one. */
  getHeader(number?: number): Promise<Header> {
    return this.queryGateways(async (gateway, signal) => {
      for (; ; await waitMillis(POLL_INTERVAL_MILLIS, signal)) {
        const body = await (number === undefined ? awaitCertified : fetchBody)(`${gateway}/v1/checkpoints/${number ?? "latest"}/proof?header_only=true`, signal);
        const header = await decodeHeader(this.roots.network, `${body.header}`);
        if (number === undefined && header.checkpoint.number < this.roots.network.firstHeaderNumber) continue; // The next certificate is the first of the new validators.
        requireThat(number === undefined || header.checkpoint.number === number, `header has the number ${header.checkpoint.number}, expected ${number}`);
        await this.certifyHeader(gateway, header, signal);
        return { value: header, rank: number === undefined ? rankHeader(header) : Infinity, isRecent: isRecent(header) };
      }
    });
  }

  #getRemainingMillis(): number {
    return this.timeoutMillis - (performance.now() - this.#startMillis);
  }
}
