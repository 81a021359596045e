// Reads of certified checkpoints. client/checkpoint.go does the same.
import { decodeBase64 } from "./bytes.js";
import { type Header, decodeHeader } from "./header.js";
import { requireThat } from "./reader.js";
import { checkTimeout, getBody, runWithTimeout, waitMillis } from "./http.js";
import type { Network } from "./network.js";
import { type RankedValue, queryPreferred } from "./query.js";
import type { Updater } from "./updates.js";

/** The age by the device's clock up to which a certified checkpoint needs no answer of a further gateway: the default timeout and the clock tolerance. */
const MAX_CHECKPOINT_AGE_MILLIS = 13_000;
const MAX_FALLBACK_MILLIS = 5000;
const MAX_CACHED_ROOT_COUNT = 1024;
export const POLL_INTERVAL_MILLIS = 250;

/** Orders checkpoints. A recent one with a lower number and a later time follows a restore of the network, after which the time floor lags. */
export type ChainPosition = { number: number; timeMillis: number };

export const isAfter = (position: ChainPosition, header: Header) => position.number > header.checkpoint.number && (position.timeMillis >= header.timeMillis || !isRecent(header));

/** The snapshot roots whose certificates a client has verified or is fetching. */
export class CertifiedRoots {
  newest: ChainPosition = { number: 0, timeMillis: 0 };
  readonly #roots = new Map<string, { isVerified: boolean; lastFetches: Map<string, Promise<unknown>> }>();

  constructor(readonly network: Network, readonly updater: Updater) {}

  /** Verifies the certificate of header, unless the client has done so. A concurrent fetch gets a third of remainingMillis, or on a slow link its whole transfer if that fits. */
  async certifyCheckpoint(gateway: string, header: Header, remainingMillis: number, signal: AbortSignal): Promise<void> {
    const { checkpoint } = header;
    const root = this.#roots.get(checkpoint.snapshotRoot) ?? { isVerified: false, lastFetches: new Map() };
    if (root.isVerified) return;
    if (this.#roots.size === MAX_CACHED_ROOT_COUNT) this.#roots.clear();
    this.#roots.set(checkpoint.snapshotRoot, root);
    const [{ link }, concurrentMillis] = [this.updater, Math.min(remainingMillis / 3, MAX_CHECKPOINT_AGE_MILLIS)];
    const transferMillis = link.getTransferMillis(this.network.chain.latest.quorum);
    const fetchCertificate = async (previousFetch?: Promise<unknown>) => {
      if (previousFetch) await Promise.race([previousFetch, waitMillis(concurrentMillis, signal)]);
      if (root.isVerified) return;
      const { certificate } = await this.updater.fetchCertified(gateway, `/v1/checkpoints/${checkpoint.number}/proof`, signal);
      await this.network.chain.verifyHeader(header, decodeBase64(`${certificate}`));
      this.network.recordHeader(header);
      root.isVerified = true;
      if (!isAfter(this.newest, header)) this.newest = { number: checkpoint.number, timeMillis: header.timeMillis };
    };
    // Other gateways can name other checkpoints.
    if (transferMillis > 0) return link.runInTurn(Math.max(concurrentMillis, transferMillis < remainingMillis ? transferMillis : 0), signal, fetchCertificate);
    const fetched = fetchCertificate(root.lastFetches.get(gateway)); // A gateway that stalls holds up no download from another.
    root.lastFetches.set(gateway, fetched.catch(() => {})); // The caller gets the failure.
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

  /** Polls path while its checkpoint is not certified yet. */
  async awaitCertified(gateway: string, path: string, signal: AbortSignal): Promise<Record<string, unknown>> {
    for (;;) {
      const response = await this.roots.updater.link.fetchJson(gateway, path, signal);
      if (response.body.code === "checkpoint_not_found") await waitMillis(POLL_INTERVAL_MILLIS, signal);
      if (response.body.code !== "checkpoint_not_found" || signal.aborted) return getBody(response);
    }
  }

  certifyHeader(gateway: string, header: Header, signal: AbortSignal): Promise<void> {
    return this.roots.certifyCheckpoint(gateway, header, this.#getRemainingMillis(), signal);
  }

  /** Returns the verified header of the checkpoint with that number, or of the newest certified one. Once isSufficient holds, no further gateway is asked for a newer one. */
  getHeader(number?: number, isSufficient = () => false): Promise<Header> {
    const path = `/v1/checkpoints/${number ?? "latest"}/proof?header_only=true`;
    return this.queryGateways(async (gateway, signal) => {
      for (; ; await waitMillis(POLL_INTERVAL_MILLIS, signal)) {
        const body = await (number === undefined ? this.awaitCertified(gateway, path, signal) : this.roots.updater.link.fetchJson(gateway, path, signal).then(getBody));
        const header = await decodeHeader(this.roots.network, `${body.header}`);
        if (number === undefined && header.checkpoint.number < this.roots.network.firstHeaderNumber) continue; // The next certificate is the first of the new validators.
        requireThat(number === undefined || header.checkpoint.number === number, `header has the number ${header.checkpoint.number}, expected ${number}`);
        await this.certifyHeader(gateway, header, signal);
        return { value: header, rank: number === undefined && !isSufficient() ? rankHeader(header) : Infinity, isRecent: isRecent(header) };
      }
    });
  }

  #getRemainingMillis(): number {
    return this.timeoutMillis - (performance.now() - this.#startMillis);
  }
}
