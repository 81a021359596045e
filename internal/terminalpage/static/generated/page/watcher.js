import { waitMillis } from "../src/http.js";
import { NoPaymentError } from "../src/index.js";
import { countFinalPayments, isUnresolved } from "./status.js";
const FANOUT = 2;
const WATCH_SLICE_MILLIS = 10_000;
const SEARCH_TIMEOUT_MILLIS = 400;
const SEARCH_ROUND_TRIPS = 4;
const SEARCH_INTERVAL_MILLIS = 10_000;
const SEARCH_SLICE_MILLIS = 10_000;
const MAX_SEARCHED_SALES = 100;
function formatCoin({ payer, sequence }) {
    return `${payer}/${sequence}`;
}
export function computeUnverifiedAmount(balance, sales) {
    return sales.reduce((rest, sale) => rest - BigInt(countFinalPayments(sale)) * sale.request.amount, balance);
}
export function computeUnmatchedAmount(unverifiedAmount, sales) {
    const candidates = sales.filter((sale) => isUnresolved(sale) && sale.request.amount <= unverifiedAmount);
    return candidates.reduce((rest, sale) => rest - sale.request.amount, unverifiedAmount);
}
function ignoreNoPayment(error) {
    if (!(error instanceof NoPaymentError) && error.name !== "AbortError")
        console.error(error);
    return [];
}
export class Watcher {
    client;
    store;
    balanceCheck = { timeMillis: 0, durationMillis: 0, unverifiedAmount: 0n, hasFailed: false };
    #watched;
    #search = { balance: -1n, endMillis: 0, isRunning: false };
    constructor(client, store) {
        this.client = client;
        this.store = store;
    }
    watchSale(sale) {
        if (this.#watched?.reference === sale?.request.reference)
            return;
        this.#watched?.controller.abort();
        this.#watched = sale && { reference: sale.request.reference, controller: new AbortController() };
        if (sale)
            void this.#runWatch(sale, this.#watched.controller.signal);
    }
    async #runWatch({ request }, signal) {
        const storePayment = (received) => void this.#storePayment(received);
        while (!signal.aborted) {
            const watchSlice = () => this.client.watchPayments(request, storePayment, { timeoutMillis: WATCH_SLICE_MILLIS, signal, fanout: FANOUT });
            await navigator.locks.request("watch", { signal }, () => Promise.all([watchSlice().catch(ignoreNoPayment), waitMillis(WATCH_SLICE_MILLIS, signal)])).catch(ignoreNoPayment);
        }
    }
    searchSales(balance) {
        const search = this.#search;
        const hasEnded = search.balance === balance;
        if (!search.isRunning && (!hasEnded || performance.now() > search.endMillis + SEARCH_INTERVAL_MILLIS)) {
            search.isRunning = true;
            void this.#runSearch(balance).catch(console.error).then(() => (this.#search = { balance, endMillis: performance.now(), isRunning: false }));
        }
        return hasEnded;
    }
    async #runSearch(balance) {
        const remainingSales = (await this.store.listSales()).slice(0, MAX_SEARCHED_SALES);
        while (remainingSales.length > 0)
            await navigator.locks.request("retry", () => this.#searchSlice(balance, remainingSales));
    }
    async #searchSlice(balance, remainingSales) {
        for (const endMillis = performance.now() + SEARCH_SLICE_MILLIS; remainingSales.length > 0 && performance.now() < endMillis;) {
            const { request } = remainingSales.shift();
            if (request.amount > computeUnverifiedAmount(balance, await this.store.listSales()))
                continue;
            const timeoutMillis = SEARCH_TIMEOUT_MILLIS + SEARCH_ROUND_TRIPS * this.balanceCheck.durationMillis;
            for (const received of await this.client.waitForPayments(request, { timeoutMillis, fanout: FANOUT }).catch(ignoreNoPayment))
                await this.#storePayment(received);
        }
    }
    async #storePayment({ payment }) {
        await this.store.addWalletCoin(payment.reference, (sale) => {
            const isOwn = sale.payment && formatCoin(sale.payment) === formatCoin(payment) && sale.payment.expiresAt === payment.expiresAt;
            return isOwn ? undefined : formatCoin(payment);
        }).catch(console.error);
    }
}
