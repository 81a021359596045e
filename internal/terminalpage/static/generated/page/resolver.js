import { waitMillis } from "../src/http.js";
import { DeclinedError, OutcomeUnknownError, RefusedError } from "../src/index.js";
import { isUnresolved } from "./status.js";
const FIRST_TIMEOUT_MILLIS = 5000;
const RETRY_TIMEOUT_MILLIS = 3000;
const RETRY_INTERVAL_MILLIS = 500;
export class Resolver {
    devnet;
    store;
    onProgress;
    #runs = new Map();
    #retryClient;
    constructor(devnet, store, onProgress) {
        this.devnet = devnet;
        this.store = store;
        this.onProgress = onProgress;
        this.#retryClient = devnet.createClient();
    }
    getProgress(sale) {
        return this.#runs.get(sale.request.reference) ?? {};
    }
    updateRuns(sales, newReference) {
        for (const sale of sales) {
            const { reference } = sale.request;
            const previous = this.#runs.get(reference);
            if (isUnresolved(sale) && previous?.isCancellation === (sale.isCancelled === true))
                continue;
            previous?.controller.abort();
            this.#runs.delete(reference);
            if (!isUnresolved(sale))
                continue;
            const run = { isCancellation: sale.isCancelled === true, controller: new AbortController() };
            this.#runs.set(reference, run);
            void this.#resolveSale(sale, run, reference === newReference && !previous);
        }
    }
    async #resolveSale(sale, run, isMeasured) {
        const { signal } = run.controller;
        const startMillis = performance.now();
        let outcome = await this.#sendPayment(this.devnet.client, sale, run, FIRST_TIMEOUT_MILLIS);
        if (outcome && isMeasured)
            this.devnet.latenciesMillis.push((outcome.latencyMillis = performance.now() - startMillis));
        while (!signal.aborted) {
            if (outcome) {
                await this.store.updateSale(sale.request.reference, () => outcome).catch(console.error);
            }
            else {
                run.isOverdue = true;
                this.onProgress();
            }
            await waitMillis(RETRY_INTERVAL_MILLIS, signal);
            outcome = await navigator.locks.request("retry", () => this.#sendPayment(this.#retryClient, sale, run, RETRY_TIMEOUT_MILLIS));
        }
    }
    async #sendPayment(client, sale, run, timeoutMillis) {
        const { signal } = run.controller;
        const onNotice = (notice) => {
            run.notice = notice;
            this.onProgress();
        };
        const isExpired = this.devnet.needsExpiryVoid(sale.payment);
        try {
            const { status, epoch } = run.isCancellation || isExpired
                ? await client.cancelPayment(sale.payment, { secret: sale.secret }, { timeoutMillis, signal })
                : await client.submitPayment(sale.payment, sale.request, { timeoutMillis, signal, onNotice });
            return { outcome: status, ...(status === "final" && { epoch }) };
        }
        catch (error) {
            if (error instanceof RefusedError)
                return { outcome: "refused", cause: isExpired ? "expired" : error instanceof DeclinedError ? error.code : error.reason };
            if (!(error instanceof OutcomeUnknownError))
                console.error(error);
            return undefined;
        }
    }
}
