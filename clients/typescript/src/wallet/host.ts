// The host of a Machine: it stores the writes, runs the tasks and reports their ends. It decides nothing.
import { OutcomeUnknownError } from "../errors.js";
import { runWithTimeout, waitMillis } from "../http.js";
import { computePaymentId } from "../payment.js";
import { DEFAULT_TIMEOUT_MILLIS } from "../submission.js";
import type { Actions, PaymentTask, Reply, StartCall, Task, WalletEvent } from "./events.js";
import type { Machine } from "./machine.js";
import { type PaymentRecord, isVerifiedPaid } from "./record.js";
import { type Settlement, type WalletRequests, describeUnknown } from "./requests.js";
import { QUERY_TIMEOUT_MILLIS } from "./state.js";
import { type WalletStorage, compactRecords, formatHeader, formatWrite, parseLines } from "./storage.js";

/** The log is compacted when it has grown by this count and by twice its compacted size. */
const MIN_COMPACTION_LINE_COUNT = 4096;

const isCallTask = (task: Task): task is PaymentTask => "call" in task && task.call !== 0;

export class WalletHost {
  /** The first failed write. No later one is attempted. */
  writeError: unknown;
  readonly #lifetime = new AbortController();
  readonly #running = new Set<Promise<unknown>>();
  #lastStep: Promise<unknown> = Promise.resolve();
  #lastWrite: Promise<void> = Promise.resolve();
  #unwrittenLines: string[] = [];
  #compactionLineCount: number;
  #taskEnd = new AbortController();
  #lastCall = 0;

  constructor(
    readonly machine: Machine, private readonly storage: WalletStorage, readonly requests: WalletRequests, private lineCount: number, private readonly onSettle?: (settlement: Settlement) => void,
  ) {
    this.#compactionLineCount = 3 * machine.sales.size + MIN_COMPACTION_LINE_COUNT;
  }

  /** Resolves to whether all writes so far are durable. */
  async syncWrites(): Promise<boolean> {
    await this.#lastWrite;
    return this.writeError === undefined;
  }

  #queueWrite(writeStorage: () => Promise<void>): void {
    this.#lastWrite = this.#lastWrite.then(async () => {
      if (this.writeError === undefined) await writeStorage();
    }).catch((error) => void (this.writeError = error ?? new Error("the storage has failed")));
  }

  #trackPromise<T>(promise: Promise<T>): Promise<T> {
    const settled: Promise<unknown> = promise.catch(() => {}).then(() => this.#running.delete(settled));
    this.#running.add(settled);
    return promise;
  }

  /** Applies event after all earlier ones, queues its writes and starts its background tasks. taskEnd aborts at the end of any later task. */
  #applyEvent(event: WalletEvent): Promise<Actions & { taskEnd: AbortSignal }> {
    const step = this.#lastStep.then(async () => {
      if (this.writeError !== undefined) await this.machine.applyEvent(Date.now(), { type: "writeFailed" });
      const actions = await this.machine.applyEvent(Date.now(), event);
      // Writes that arrive during an append share the next one.
      if (actions.writes.length > 0 && this.#unwrittenLines.push(...actions.writes.map(formatWrite)) === actions.writes.length) this.#queueWrite(() => this.#appendLines());
      for (const task of actions.tasks) if (!isCallTask(task)) void this.#trackPromise(this.#runBackgroundTask(task));
      if (!("call" in event)) {
        this.#taskEnd.abort();
        this.#taskEnd = new AbortController();
      }
      return { ...actions, taskEnd: this.#taskEnd.signal };
    });
    this.#lastStep = step.catch(() => {});
    return step;
  }

  async #appendLines(): Promise<void> {
    const lines = this.#unwrittenLines.splice(0);
    await this.storage.appendLines(lines);
    if ((this.lineCount += lines.length) < this.#compactionLineCount) return;
    this.#compactionLineCount = Infinity;
    void this.#trackPromise(this.#compactLog());
  }

  /** Forgets a sale only if both the device's clock and a certified checkpoint have passed its retention. */
  async #compactLog(): Promise<void> {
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

  async #runPaymentTask(task: PaymentTask, signal: AbortSignal): Promise<Settlement> {
    // The payment is durable before it leaves the process. After a failed write, the next process can still find it.
    const { settlement, ended } = (await this.syncWrites()) ? await this.requests.runPaymentTask(task, signal, () => void this.#trackPromise(this.#applyEvent({ type: "gapClaimed", task: task.id })))
      : describeUnknown(task, new OutcomeUnknownError(await computePaymentId(this.machine.config.networkId, task.signed), `a write has failed: ${this.writeError}`));
    // After close, a task without an outcome would only be started again.
    if (!this.#lifetime.signal.aborted || ended.status !== "pending" || ended.isForgotten) await this.#applyEvent(ended);
    if (task.isReported && ended.status !== "pending") queueMicrotask(() => this.onSettle?.(settlement));
    return settlement;
  }

  /** A restore of the network loses that one first. client/wallet_restore.go does the same. */
  #findNewestSale(): PaymentRecord | undefined {
    let newest: PaymentRecord | undefined;
    for (const { record } of this.machine.sales.values()) if (isVerifiedPaid(record) && (record.epoch ?? 0) >= (newest?.epoch ?? 0)) newest = record;
    return newest;
  }

  /** Asks for the outcome of a paid record, and returns an event after a verified refusal. */
  async #refuteSale(record: PaymentRecord | undefined, outerSignal: AbortSignal): Promise<WalletEvent[]> {
    if (!record || this.machine.config.trustsGateways) return [];
    const task = { kind: "observe", id: 0, call: 0, signed: record.signed, timeoutMillis: QUERY_TIMEOUT_MILLIS, graceMillis: 0 } as PaymentTask;
    const { ended } = await runWithTimeout(task.timeoutMillis, outerSignal, (signal) => this.requests.runPaymentTask(task, signal));
    return ended.status === "refused" ? [{ type: "saleRefuted", record }] : [];
  }

  /** Asks for the outcome of a paid record if another wallet can have spent its coin after a restore, and the latest account read has found a connection. */
  async compareOutcome(record: PaymentRecord, callerSignal?: AbortSignal): Promise<void> {
    const [{ counters, account }, signal] = [this.machine, AbortSignal.any([this.#lifetime.signal, ...(callerSignal ? [callerSignal] : [])])];
    if (counters.skippedAtMillis <= 0 || !account.latestRead.isConnected || signal.aborted) return;
    await this.#trackPromise(this.#refuteSale(record, signal).then((refutations) => Promise.all(refutations.map((event) => this.#applyEvent(event)))));
  }

  #runBackgroundTask(task: Task): Promise<unknown> {
    const timeoutMillis = ("graceMillis" in task ? task.graceMillis : 0) + (task.timeoutMillis || DEFAULT_TIMEOUT_MILLIS);
    return runWithTimeout<unknown>(timeoutMillis, this.#lifetime.signal, async (signal) => {
      if (task.kind === "readAccount") {
        const [read, refutations] = await Promise.all([this.requests.readAccount(signal), this.#refuteSale(this.#findNewestSale(), signal)]);
        return Promise.all([{ type: "accountReadEnded" as const, ...read }, ...refutations].map((event) => this.#applyEvent(event)));
      }
      if (task.kind === "proveAccount") return this.#applyEvent({ type: "accountProofEnded", ...(await this.requests.proveAccount(task, signal, this.#lifetime.signal)) });
      if (task.kind === "searchAmount") return this.#applyEvent({ type: "amountSearchEnded", task: task.id, ...(await this.requests.findPaidAmount(task.request, signal, task.isStrict)) });
      return this.#runPaymentTask(task, signal);
    });
  }

  /** Runs one call to its end. settlements holds the results of its latest tasks. */
  runCall(createEvent: (call: number) => StartCall, timeoutMillis = DEFAULT_TIMEOUT_MILLIS, callerSignal?: AbortSignal): Promise<{ reply: Reply; settlements: Settlement[] }> {
    if (this.#lifetime.signal.aborted) return Promise.reject(new Error("the wallet is closed"));
    const call = ++this.#lastCall;
    return this.#trackPromise(runWithTimeout(timeoutMillis, AbortSignal.any([this.#lifetime.signal, ...(callerSignal ? [callerSignal] : [])]), async (signal) => {
      let settlements: Settlement[] = [];
      for (let event: WalletEvent = createEvent(call); ; event = { type: "poll", call, isInterrupted: signal.aborted }) {
        const { reply, tasks, taskEnd } = await this.#applyEvent(event);
        if (reply.isDone) return { reply, settlements };
        if (tasks.some(isCallTask)) settlements = await Promise.all(tasks.filter(isCallTask).map((task) => this.#runPaymentTask(task, signal)));
        else await waitMillis(reply.waitUntilMillis! - Date.now(), AbortSignal.any([signal, taskEnd]));
      }
    }));
  }

  async close(): Promise<void> {
    if (this.#lifetime.signal.aborted) return;
    this.#lifetime.abort();
    while (this.#running.size > 0) await Promise.all(this.#running);
    await this.syncWrites();
    await this.storage.close();
  }
}
