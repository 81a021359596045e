import { verifyHistory } from "./history_proof.js";
import { runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import { requireThat } from "./reader.js";
export const MAX_HISTORY_COUNT = 1000;
const MAX_MESSAGE_LENGTH = 6 << 20;
const REQUEST_TIMEOUT_MILLIS = 30_000;
const STREAM_LIFETIME_MILLIS = 300_000;
const RETRY_DELAY_MILLIS = 1000;
const LASTING_CODE_PATTERN = /^HTTP \d+ (unauthorized|archive_disabled|route_not_found)$/;
async function* readLines(response) {
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let pending = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        const lines = chunk.value.split("\n");
        lines[0] = pending + lines[0];
        requireThat(lines[0].length <= MAX_MESSAGE_LENGTH, `a message exceeds ${MAX_MESSAGE_LENGTH} bytes`);
        pending = lines.pop();
        yield* lines;
    }
    if (pending)
        yield pending;
}
export class ArchiveReader {
    updater;
    gateway;
    access;
    signal;
    constructor(updater, gateway, access, signal) {
        this.updater = updater;
        this.gateway = gateway;
        this.access = access;
        this.signal = signal;
    }
    async #fetchRanges() {
        return (await this.updater.fetchCertified(this.gateway, "/v1/archive", this.signal)).ranges;
    }
    async #openRoute(route, linePrefix = "") {
        const target = `/v1/archive/accounts/${this.access.address}/${route}`;
        const { header, decryptResponse } = await this.access.authorizeRequest(target);
        const response = await fetch(this.gateway + target, { headers: { authorization: header }, signal: this.signal, redirect: "manual" });
        const lines = readLines(response);
        if (response.status !== 200)
            throw new Error(`HTTP ${response.status} ${sanitizeCode(/"code":"(\w+)"/.exec((await lines.next()).value)?.[1])}`);
        return async () => {
            for (let line = await lines.next(); !line.done; line = await lines.next()) {
                if (line.value.startsWith(linePrefix))
                    return decryptResponse(line.value.slice(linePrefix.length));
            }
            return undefined;
        };
    }
    async #fetchRoute(route) {
        return (await (await this.#openRoute(route))()) ?? Promise.reject(new Error("the response is empty"));
    }
    async listNewest(lastNumber, count) {
        const range = (await this.#fetchRanges()).filter(({ first_checkpoint }) => first_checkpoint <= (lastNumber ?? Infinity)).at(-1);
        const last = lastNumber ?? range?.last_checkpoint ?? 0;
        if (!range || last > range.last_checkpoint)
            throw new Error(`the archive does not cover checkpoint ${last}`);
        const newest = await this.#fetchRoute(`payments?from=${range.first_checkpoint}&to=${last}&limit=${count}&order=desc&voids=true`);
        const first = Math.min((newest.next_cursor && newest.payments.at(-1)?.checkpoint) || range.first_checkpoint, last);
        const [opening, closing] = await Promise.all([this.#fetchRoute(`balances/${first - 1}`), this.#fetchRoute(`balances/${last}`)]);
        if (!closing.proof)
            throw new Error("the archive reports that the account does not exist");
        const history = await verifyHistory(this.updater.network, this.access.address, [first - 1, last], opening, closing, (cursor) => this.#fetchRoute(`payments?from=${first}&to=${last}&limit=${MAX_HISTORY_COUNT}&voids=true&proofs=true&cursor=${encodeURIComponent(cursor)}`));
        history.payments.reverse();
        return history;
    }
    async *readStream(afterNumber, onEvent) {
        await this.#fetchRanges();
        let opening = await this.#fetchRoute(`balances/${afterNumber}`);
        const readEvent = await this.#openRoute(`events?from=${afterNumber + 1}`, "data:");
        const readNextPage = async () => (onEvent(), await readEvent()) ?? Promise.reject(new Error("the stream has ended within a range"));
        for (const endMillis = performance.now() + STREAM_LIFETIME_MILLIS; performance.now() < endMillis;) {
            const first = (onEvent(), await readEvent());
            if (!first)
                return;
            requireThat(first.closing !== undefined && first.last_checkpoint > afterNumber, `an event starts no range after checkpoint ${afterNumber}`);
            if (!first.closing.proof && !opening.proof)
                continue;
            yield await verifyHistory(this.updater.network, this.access.address, [afterNumber, first.last_checkpoint], opening, first.closing, async (cursor) => (cursor ? readNextPage() : first));
            [opening, afterNumber] = [first.closing, first.last_checkpoint];
        }
    }
}
export async function followHistory(updater, gateways, access, afterNumber, onHistory, signal) {
    let failures = [];
    for (let index = 0; !signal?.aborted; index = (index + 1) % gateways.length) {
        const startNumber = afterNumber;
        const failure = await runWithTimeout(REQUEST_TIMEOUT_MILLIS, signal, async (streamSignal, restartTimeout) => {
            for (const stream = new ArchiveReader(updater, gateways[index], access, streamSignal).readStream(afterNumber, restartTimeout);;) {
                const next = await stream.next().catch((error) => ({ done: true, value: error }));
                if (next.done || signal?.aborted)
                    return next.value instanceof Error ? next.value : undefined;
                await onHistory(next.value);
                afterNumber = next.value.closing.checkpoint;
            }
        });
        if (afterNumber > startNumber || !(failure instanceof RangeError || LASTING_CODE_PATTERN.test(failure?.message ?? "")))
            failures = [];
        else if (failures.push(new Error(`${gateways[index]}: ${failure.message}`, { cause: failure })) === 2 * gateways.length) {
            const last = failures.slice(gateways.length);
            throw new AggregateError(last, last.map(({ message }) => message).join("; "));
        }
        if (afterNumber === startNumber && index === gateways.length - 1)
            await waitMillis(RETRY_DELAY_MILLIS, signal);
    }
}
