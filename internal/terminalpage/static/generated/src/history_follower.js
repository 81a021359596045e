import { ACCESS_DENIED_MESSAGE, ArchiveReader } from "./history.js";
import { runWithTimeout, waitMillis } from "./http.js";
const REQUEST_TIMEOUT_MILLIS = 30_000;
const RETRY_DELAY_MILLIS = 1000;
const LASTING_FAILURE_COUNT = 2;
const LASTING_CODE_PATTERN = /^HTTP \d+ (unauthorized|archive_disabled|route_not_found)$/;
export class HistoryReplacedError extends Error {
    name = "HistoryReplacedError";
}
class ArchiveFailure {
    gateway;
    error;
    #lastingCount = 0;
    #configurationNumber = 0;
    #isDenialRefuted = false;
    constructor(gateway) {
        this.gateway = gateway;
    }
    get isPermanent() {
        return this.#lastingCount >= LASTING_FAILURE_COUNT;
    }
    get isAccessDenied() {
        return this.error?.message === ACCESS_DENIED_MESSAGE && !this.#isDenialRefuted;
    }
    recordFailure(error, configurationNumber) {
        const isLasting = error instanceof RangeError || LASTING_CODE_PATTERN.test(error?.message ?? "");
        if (!isLasting || configurationNumber !== this.#configurationNumber)
            this.#lastingCount = 0;
        if (isLasting)
            this.#lastingCount++;
        [this.error, this.#configurationNumber] = [error, configurationNumber];
    }
    recordSuccess(gateway) {
        this.#isDenialRefuted = gateway !== this.gateway && (this.#isDenialRefuted || this.isAccessDenied);
        [this.error, this.#lastingCount] = [undefined, 0];
    }
}
export async function followHistory(updater, gateways, access, afterNumber, onHistory, { signal, onFailure, snapshotRoot: closingRoot }) {
    const failures = gateways.map((gateway) => new ArchiveFailure(gateway));
    const checkOpening = (snapshotRoot) => {
        if (closingRoot === undefined || closingRoot === "0".repeat(64) || snapshotRoot === closingRoot)
            return;
        throw new HistoryReplacedError("the network has replaced checkpoints that were already reported; compare the stored payments with a new statement before following again: " +
            `checkpoint ${afterNumber} has the snapshot root ${snapshotRoot}, expected ${closingRoot}`);
    };
    const followArchive = (gateway) => runWithTimeout(REQUEST_TIMEOUT_MILLIS, signal, async (streamSignal, restartTimeout) => {
        for (const stream = new ArchiveReader(updater, gateway, access, streamSignal, restartTimeout).readStream(afterNumber, checkOpening);;) {
            const next = await stream.next().catch((error) => ({ done: true, value: error }));
            if (next.value instanceof HistoryReplacedError)
                throw next.value;
            if (next.done || signal?.aborted)
                return next.value instanceof Error ? next.value : undefined;
            const { opening, closing } = next.value;
            checkOpening(opening.snapshotRoot);
            for (const failure of failures)
                failure.recordSuccess(gateway);
            [afterNumber, closingRoot] = [closing.checkpoint, closing.snapshotRoot];
            await onHistory(next.value);
        }
    });
    for (;;) {
        const startNumber = afterNumber;
        for (const failure of failures) {
            if (!signal?.aborted)
                failure.recordFailure(await followArchive(failure.gateway), updater.network.configurationNumber);
        }
        if (signal?.aborted)
            return;
        if (afterNumber > startNumber)
            continue;
        const errors = failures.flatMap(({ gateway, error }) => (error ? [new Error(`${gateway}: ${error.message}`, { cause: error })] : []));
        const joined = new AggregateError(errors, errors.map(({ message }) => message).join("; "));
        if (failures.every(({ isPermanent }) => isPermanent) || failures.some(({ isPermanent, isAccessDenied }) => isPermanent && isAccessDenied))
            throw joined;
        if (errors.length > 0)
            onFailure?.(joined);
        await waitMillis(RETRY_DELAY_MILLIS, signal);
    }
}
