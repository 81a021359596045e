import { OutcomeUnknownError } from "../errors.js";
import { runWithTimeout, waitMillis } from "../http.js";
import { computePaymentId } from "../payment.js";
import { DEFAULT_TIMEOUT_MILLIS } from "../submission.js";
import { isVerifiedPaid } from "./record.js";
import { describeUnknown } from "./requests.js";
import { QUERY_TIMEOUT_MILLIS } from "./state.js";
import { compactRecords, formatHeader, formatWrite, parseLines } from "./storage.js";
const MIN_COMPACTION_LINE_COUNT = 4096;
const isCallTask = (task) => "call" in task && task.call !== 0;
export class WalletHost {
    machine;
    storage;
    requests;
    lineCount;
    onSettle;
    writeError;
    #lifetime = new AbortController();
    #running = new Set();
    #lastStep = Promise.resolve();
    #lastWrite = Promise.resolve();
    #unwrittenLines = [];
    #compactionLineCount;
    #taskEnd = new AbortController();
    #lastCall = 0;
    constructor(machine, storage, requests, lineCount, onSettle) {
        this.machine = machine;
        this.storage = storage;
        this.requests = requests;
        this.lineCount = lineCount;
        this.onSettle = onSettle;
        this.#compactionLineCount = 3 * machine.sales.size + MIN_COMPACTION_LINE_COUNT;
    }
    async syncWrites() {
        await this.#lastWrite;
        return this.writeError === undefined;
    }
    #queueWrite(writeStorage) {
        this.#lastWrite = this.#lastWrite.then(async () => {
            if (this.writeError === undefined)
                await writeStorage();
        }).catch((error) => void (this.writeError = error ?? new Error("the storage has failed")));
    }
    #trackPromise(promise) {
        const settled = promise.catch(() => { }).then(() => this.#running.delete(settled));
        this.#running.add(settled);
        return promise;
    }
    #applyEvent(event) {
        const step = this.#lastStep.then(async () => {
            if (this.writeError !== undefined)
                await this.machine.applyEvent(Date.now(), { type: "writeFailed" });
            const actions = await this.machine.applyEvent(Date.now(), event);
            if (actions.writes.length > 0 && this.#unwrittenLines.push(...actions.writes.map(formatWrite)) === actions.writes.length)
                this.#queueWrite(() => this.#appendLines());
            for (const task of actions.tasks)
                if (!isCallTask(task))
                    void this.#trackPromise(this.#runBackgroundTask(task));
            if (!("call" in event)) {
                this.#taskEnd.abort();
                this.#taskEnd = new AbortController();
            }
            return { ...actions, taskEnd: this.#taskEnd.signal };
        });
        this.#lastStep = step.catch(() => { });
        return step;
    }
    async #appendLines() {
        const lines = this.#unwrittenLines.splice(0);
        await this.storage.appendLines(lines);
        if ((this.lineCount += lines.length) < this.#compactionLineCount)
            return;
        this.#compactionLineCount = Infinity;
        void this.#trackPromise(this.#compactLog());
    }
    async #compactLog() {
        const { networkId, key, retentionMillis } = this.machine.config;
        const certifiedMillis = await this.requests.createReader(QUERY_TIMEOUT_MILLIS, this.#lifetime.signal).getHeader().then((header) => header.timeFloorMillis, () => 0);
        this.#queueWrite(async () => {
            const header = formatHeader(networkId, key.address);
            const { counters, records } = parseLines(await this.storage.readLines(), header);
            const retained = compactRecords(records, (Math.min(Date.now(), certifiedMillis) - retentionMillis) / 1000);
            await this.storage.replaceLines([header, formatWrite({ counters }), ...retained.map((record) => formatWrite({ counters, record }))]);
            [this.lineCount, this.#compactionLineCount] = [retained.length, 3 * retained.length + MIN_COMPACTION_LINE_COUNT];
        });
    }
    async #runPaymentTask(task, signal) {
        const { settlement, ended } = (await this.syncWrites()) ? await this.requests.runPaymentTask(task, signal, () => void this.#trackPromise(this.#applyEvent({ type: "gapClaimed", task: task.id })))
            : describeUnknown(task, new OutcomeUnknownError(await computePaymentId(this.machine.config.networkId, task.signed), `a write has failed: ${this.writeError}`));
        if (!this.#lifetime.signal.aborted || ended.status !== "pending" || ended.isForgotten)
            await this.#applyEvent(ended);
        if (task.isReported && ended.status !== "pending")
            queueMicrotask(() => this.onSettle?.(settlement));
        return settlement;
    }
    #findNewestSale() {
        let newest;
        for (const { record } of this.machine.sales.values())
            if (isVerifiedPaid(record) && (record.epoch ?? 0) >= (newest?.epoch ?? 0))
                newest = record;
        return newest;
    }
    async #refuteSale(record, outerSignal) {
        if (!record || this.machine.config.trustsGateways)
            return [];
        const task = { kind: "observe", id: 0, call: 0, signed: record.signed, timeoutMillis: QUERY_TIMEOUT_MILLIS, graceMillis: 0 };
        const { ended } = await runWithTimeout(task.timeoutMillis, outerSignal, (signal) => this.requests.runPaymentTask(task, signal));
        return ended.status === "refused" ? [{ type: "saleRefuted", record }] : [];
    }
    async compareOutcome(record, callerSignal) {
        const [{ counters, account }, signal] = [this.machine, AbortSignal.any([this.#lifetime.signal, ...(callerSignal ? [callerSignal] : [])])];
        if (counters.skippedAtMillis <= 0 || !account.latestRead.isConnected || signal.aborted)
            return;
        await this.#trackPromise(this.#refuteSale(record, signal).then((refutations) => Promise.all(refutations.map((event) => this.#applyEvent(event)))));
    }
    #runBackgroundTask(task) {
        const timeoutMillis = ("graceMillis" in task ? task.graceMillis : 0) + (task.timeoutMillis || DEFAULT_TIMEOUT_MILLIS);
        return runWithTimeout(timeoutMillis, this.#lifetime.signal, async (signal) => {
            if (task.kind === "readAccount") {
                const [read, refutations] = await Promise.all([this.requests.readAccount(signal), this.#refuteSale(this.#findNewestSale(), signal)]);
                return Promise.all([{ type: "accountReadEnded", ...read }, ...refutations].map((event) => this.#applyEvent(event)));
            }
            if (task.kind === "proveAccount")
                return this.#applyEvent({ type: "accountProofEnded", ...(await this.requests.proveAccount(task, signal, this.#lifetime.signal)) });
            if (task.kind === "searchAmount")
                return this.#applyEvent({ type: "amountSearchEnded", task: task.id, ...(await this.requests.findPaidAmount(task.request, signal, task.isStrict)) });
            return this.#runPaymentTask(task, signal);
        });
    }
    runCall(createEvent, timeoutMillis = DEFAULT_TIMEOUT_MILLIS, callerSignal) {
        if (this.#lifetime.signal.aborted)
            return Promise.reject(new Error("the wallet is closed"));
        const call = ++this.#lastCall;
        return this.#trackPromise(runWithTimeout(timeoutMillis, AbortSignal.any([this.#lifetime.signal, ...(callerSignal ? [callerSignal] : [])]), async (signal) => {
            let settlements = [];
            for (let event = createEvent(call);; event = { type: "poll", call, isInterrupted: signal.aborted }) {
                const { reply, tasks, taskEnd } = await this.#applyEvent(event);
                if (reply.isDone)
                    return { reply, settlements };
                if (tasks.some(isCallTask))
                    settlements = await Promise.all(tasks.filter(isCallTask).map((task) => this.#runPaymentTask(task, signal)));
                else
                    await waitMillis(reply.waitUntilMillis - Date.now(), AbortSignal.any([signal, taskEnd]));
            }
        }));
    }
    async close() {
        if (this.#lifetime.signal.aborted)
            return;
        this.#lifetime.abort();
        while (this.#running.size > 0)
            await Promise.all(this.#running);
        await this.syncWrites();
        await this.storage.close();
    }
}
