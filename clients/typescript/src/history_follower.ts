// Follows the payments of an account through several archives. client/history_follower.go does the same.
import { ACCESS_DENIED_MESSAGE, ArchiveReader } from "./history.js";
import type { History } from "./history_proof.js";
import { runWithTimeout, waitMillis } from "./http.js";
import type { ReadAccess } from "./read_access.js";
import type { Updater } from "./updates.js";

const REQUEST_TIMEOUT_MILLIS = 30_000;
const RETRY_DELAY_MILLIS = 1000;
/** The number of consecutive lasting failures after which a follower expects nothing more from a gateway. */
const LASTING_FAILURE_COUNT = 2;
/** A repetition of the request does not change these. not_covered is not among them, because an archive can be behind or fill a gap. */
const LASTING_CODE_PATTERN = /^HTTP \d+ (unauthorized|archive_disabled|route_not_found)$/;

/** The validators have certified another snapshot with the number of one that a follower has reported, as after a restore from a backup. */
export class HistoryReplacedError extends Error {
  override readonly name = "HistoryReplacedError";
}

export interface FollowOptions {
  signal?: AbortSignal;
  /** The stored closing.snapshotRoot of the checkpoint from which the follower resumes. Another root, except one of zeros, causes a HistoryReplacedError. */
  snapshotRoot?: string;
  /** Gets the failure of each gateway, at most once a second, while none delivers and the follower keeps trying. */
  onFailure?: (error: AggregateError) => void;
}

/** The attempts of a follower at one gateway. */
class ArchiveFailure {
  error: Error | undefined;
  /** The consecutive lasting failures since the last History of any gateway. */
  #lastingCount = 0;
  #configurationNumber = 0;
  /** True if another gateway has accepted the access that this one denies. */
  #isDenialRefuted = false;

  constructor(readonly gateway: string) {}

  get isPermanent(): boolean {
    return this.#lastingCount >= LASTING_FAILURE_COUNT;
  }

  get isAccessDenied(): boolean {
    return this.error?.message === ACCESS_DENIED_MESSAGE && !this.#isDenialRefuted;
  }

  /** Restarts the count after a change of the validators, which fails a verification until the next request has fetched it. */
  recordFailure(error: Error | undefined, configurationNumber: number): void {
    const isLasting = error instanceof RangeError || LASTING_CODE_PATTERN.test(error?.message ?? "");
    if (!isLasting || configurationNumber !== this.#configurationNumber) this.#lastingCount = 0;
    if (isLasting) this.#lastingCount++;
    [this.error, this.#configurationNumber] = [error, configurationNumber];
  }

  recordSuccess(gateway: string): void {
    this.#isDenialRefuted = gateway !== this.gateway && (this.#isDenialRefuted || this.isAccessDenied);
    [this.error, this.#lastingCount] = [undefined, 0];
  }
}

export async function followHistory(
  updater: Updater, gateways: readonly string[], access: ReadAccess, afterNumber: number, onHistory: (history: History) => unknown, { signal, onFailure, snapshotRoot: closingRoot }: FollowOptions,
): Promise<void> {
  const failures = gateways.map((gateway) => new ArchiveFailure(gateway));
  const checkOpening = (snapshotRoot: string) => {
    if (closingRoot === undefined || closingRoot === "0".repeat(64) || snapshotRoot === closingRoot) return;
    throw new HistoryReplacedError("the network has replaced checkpoints that were already reported; compare the stored payments with a new statement before following again: " +
      `checkpoint ${afterNumber} has the snapshot root ${snapshotRoot}, expected ${closingRoot}`);
  };
  /** Returns the failure of gateway, and throws the errors that end the follower. */
  const followArchive = (gateway: string) => runWithTimeout(REQUEST_TIMEOUT_MILLIS, signal, async (streamSignal, restartTimeout) => {
    for (const stream = new ArchiveReader(updater, gateway, access, streamSignal, restartTimeout).readStream(afterNumber, checkOpening); ; ) {
      const next = await stream.next().catch((error: Error) => ({ done: true as const, value: error }));
      if (next.value instanceof HistoryReplacedError) throw next.value;
      if (next.done || signal?.aborted) return next.value instanceof Error ? next.value : undefined;
      const { opening, closing } = next.value;
      checkOpening(opening.snapshotRoot);
      for (const failure of failures) failure.recordSuccess(gateway);
      [afterNumber, closingRoot] = [closing.checkpoint, closing.snapshotRoot];
      await onHistory(next.value);
    }
  });
  for (;;) {
    const startNumber = afterNumber;
    for (const failure of failures) {
      if (!signal?.aborted) failure.recordFailure(await followArchive(failure.gateway), updater.network.configurationNumber);
    }
    if (signal?.aborted) return;
    if (afterNumber > startNumber) continue;
    const errors = failures.flatMap(({ gateway, error }) => (error ? [new Error(`${gateway}: ${error.message}`, { cause: error })] : []));
    const joined = new AggregateError(errors, errors.map(({ message }) => message).join("; "));
    if (failures.every(({ isPermanent }) => isPermanent) || failures.some(({ isPermanent, isAccessDenied }) => isPermanent && isAccessDenied)) throw joined;
    if (errors.length > 0) onFailure?.(joined);
    await waitMillis(RETRY_DELAY_MILLIS, signal);
  }
}
