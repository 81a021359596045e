import { verifyCertifiedHeader, verifyHistory } from "./history_proof.js";
import { sanitizeCode } from "./http.js";
import { requireThat } from "./reader.js";
export const MAX_HISTORY_COUNT = 1000;
export const ACCESS_DENIED_MESSAGE = "HTTP 401 unauthorized";
const MAX_MESSAGE_LENGTH = 6 << 20;
const STREAM_LIFETIME_MILLIS = 300_000;
const MIN_PROGRESS_LENGTH = 64 << 10;
async function* readLines(response, onChunk) {
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let pending = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        onChunk(chunk.value.length);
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
    restartTimeout;
    constructor(updater, gateway, access, signal, restartTimeout = () => { }) {
        this.updater = updater;
        this.gateway = gateway;
        this.access = access;
        this.signal = signal;
        this.restartTimeout = restartTimeout;
    }
    async #fetchRanges() {
        return (await this.updater.fetchCertified(this.gateway, "/v1/archive", this.signal)).ranges;
    }
    async #openRoute(route, linePrefix = "") {
        const target = `/v1/archive/accounts/${this.access.address}/${route}`;
        const { header, decryptResponse } = await this.access.authorizeRequest(target);
        const response = await fetch(this.gateway + target, { headers: { authorization: header }, signal: this.signal, redirect: "manual" });
        let [startMillis, receivedLength] = [0, 0];
        const lines = readLines(response, (length) => {
            if ((receivedLength += length) < MIN_PROGRESS_LENGTH || performance.now() - startMillis > STREAM_LIFETIME_MILLIS)
                return;
            receivedLength = 0;
            this.restartTimeout();
        });
        if (response.status !== 200)
            throw new Error(`HTTP ${response.status} ${sanitizeCode(/"code":"(\w+)"/.exec((await lines.next()).value)?.[1])}`);
        return async () => {
            [startMillis, receivedLength] = [performance.now(), 0];
            this.restartTimeout();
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
    async #selectFirstCheckpoint(firstNumber, lastNumber, count) {
        const fetchNewest = (to, limit) => this.#fetchRoute(`payments?from=${firstNumber}&to=${to}&limit=${limit}&order=desc&voids=true`);
        const newest = await fetchNewest(lastNumber, count);
        const number = Math.min((newest.next_cursor && newest.payments.at(-1)?.checkpoint) || firstNumber, lastNumber);
        return number > firstNumber && (await fetchNewest(number - 1, 1)).payments.length > 0 ? number : firstNumber;
    }
    async listNewest(lastNumber, count) {
        const range = (await this.#fetchRanges()).filter(({ first_checkpoint }) => first_checkpoint <= (lastNumber ?? Infinity)).at(-1);
        const last = lastNumber ?? range?.last_checkpoint ?? 0;
        if (!range || last > range.last_checkpoint)
            throw new Error(`the archive does not cover checkpoint ${last}`);
        const first = await this.#selectFirstCheckpoint(range.first_checkpoint, last, count);
        const [opening, closing] = await Promise.all([this.#fetchRoute(`balances/${first - 1}`), this.#fetchRoute(`balances/${last}`)]);
        if (!closing.proof)
            throw new Error("the archive reports that the account does not exist");
        const history = await verifyHistory(this.updater.network, this.access.address, [first - 1, last], opening, closing, (cursor) => this.#fetchRoute(`payments?from=${first}&to=${last}&limit=${MAX_HISTORY_COUNT}&voids=true&proofs=true&cursor=${encodeURIComponent(cursor)}`));
        history.payments.reverse();
        return history;
    }
    async *readStream(afterNumber, onAbsence) {
        const newestNumber = (await this.#fetchRanges()).at(-1)?.last_checkpoint ?? 0;
        let opening = await this.#fetchRoute(`balances/${afterNumber}`).catch((error) => {
            if (error.message !== ACCESS_DENIED_MESSAGE || newestNumber >= afterNumber)
                throw error;
            throw new Error(`the archive is behind checkpoint ${afterNumber}, and can lack a replacement of the key: ${error.message}`);
        });
        if (!opening.proof && afterNumber > 0)
            onAbsence((await verifyCertifiedHeader(this.updater.network, opening, afterNumber)).checkpoint.snapshotRoot);
        const readEvent = await this.#openRoute(`events?from=${afterNumber + 1}`, "data:");
        const readNextPage = async () => (await readEvent()) ?? Promise.reject(new Error("the stream has ended within a range"));
        for (const endMillis = performance.now() + STREAM_LIFETIME_MILLIS; performance.now() < endMillis;) {
            const first = await readEvent();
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
