import { waitMillis } from "../src/http.js";
import { type Client, DeclinedError, type Notice, OutcomeUnknownError, RefusedError } from "../src/index.js";
import type { Devnet } from "./devnet.js";
import { type Progress, isUnresolved } from "./status.js";
import type { Store, StoredSale } from "./store.js";

const FIRST_TIMEOUT_MILLIS = 5000;
const RETRY_TIMEOUT_MILLIS = 3000;
const RETRY_INTERVAL_MILLIS = 500;

interface Run extends Progress {
  isCancellation: boolean;
  controller: AbortController;
}

/** Sends every stored payment, or its cancellation, until its outcome is verified and stored. */
export class Resolver {
  readonly #runs = new Map<string, Run>();
  /** Retries have their own client, so that they do not use up the hedge budget of new sales. */
  readonly #retryClient: Client;

  constructor(private readonly devnet: Devnet, private readonly store: Store, private readonly onProgress: () => void) {
    this.#retryClient = devnet.createClient();
  }

  getProgress(sale: StoredSale): Progress {
    return this.#runs.get(sale.request.reference) ?? {};
  }

  /** Starts and stops runs so that they match sales. Only the sale of newReference has its latency measured. */
  updateRuns(sales: StoredSale[], newReference: string | undefined): void {
    for (const sale of sales) {
      const { reference } = sale.request;
      const previous = this.#runs.get(reference);
      if (isUnresolved(sale) && previous?.isCancellation === (sale.isCancelled === true)) continue;
      previous?.controller.abort();
      this.#runs.delete(reference);
      if (!isUnresolved(sale)) continue;
      const run = { isCancellation: sale.isCancelled === true, controller: new AbortController() };
      this.#runs.set(reference, run);
      void this.#resolveSale(sale, run, reference === newReference && !previous);
    }
  }

  async #resolveSale(sale: StoredSale, run: Run, isMeasured: boolean): Promise<void> {
    const { signal } = run.controller;
    const startMillis = performance.now();
    let outcome = await this.#sendPayment(this.devnet.client, sale, run, FIRST_TIMEOUT_MILLIS);
    if (outcome && isMeasured) this.devnet.latenciesMillis.push((outcome.latencyMillis = performance.now() - startMillis));
    while (!signal.aborted) {
      // A stored outcome aborts the run. After a failed write, the next retry gets the outcome again.
      if (outcome) {
        await this.store.updateSale(sale.request.reference, () => outcome!).catch(console.error);
      } else {
        run.isOverdue = true;
        this.onProgress();
      }
      await waitMillis(RETRY_INTERVAL_MILLIS, signal);
      // A browser opens six connections to one host, so retries take turns and leave some to a new sale.
      outcome = await navigator.locks.request("retry", () => this.#sendPayment(this.#retryClient, sale, run, RETRY_TIMEOUT_MILLIS));
    }
  }

  /** Returns the fields of the outcome, or undefined if it is unknown. */
  async #sendPayment(client: Client, sale: StoredSale, run: Run, timeoutMillis: number): Promise<Partial<StoredSale> | undefined> {
    const { signal } = run.controller;
    const onNotice = (notice: Notice) => {
      run.notice = notice;
      this.onProgress();
    };
    const isExpired = this.devnet.needsExpiryVoid(sale.payment!);
    try {
      const { status, epoch } = run.isCancellation || isExpired
        ? await client.cancelPayment(sale.payment!, { secret: sale.secret }, { timeoutMillis, signal })
        : await client.submitPayment(sale.payment!, sale.request, { timeoutMillis, signal, onNotice });
      return { outcome: status, ...(status === "final" && { epoch }) };
    } catch (error) {
      if (error instanceof RefusedError) return { outcome: "refused", cause: isExpired ? "expired" : error instanceof DeclinedError ? error.code : error.reason };
      if (!(error instanceof OutcomeUnknownError)) console.error(error);
      return undefined;
    }
  }
}
