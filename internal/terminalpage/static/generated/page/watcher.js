import { waitMillis } from "../src/http.js";
import { NoPaymentError, encodePayment } from "../src/index.js";
import { computePaidAmount, computeUncertifiedAmount } from "./amounts.js";
import { isUnresolved } from "./status.js";
const FANOUT = 2;
const WATCH_LOCKS = [{ name: "watch", fanout: FANOUT }, { name: "second-watch", fanout: 1 }];
const WATCH_SLICE_MILLIS = 10_000;
const SEARCH_TIMEOUT_MILLIS = 400;
const SEARCH_ROUND_TRIPS = 4;
const SEARCH_INTERVAL_MILLIS = 10_000;
const SEARCH_SLICE_MILLIS = 10_000;
const MAX_SEARCHED_SALES = 100;
export function computeUnverifiedAmount(balance, checkpoint, sales) {
    return sales.reduce((rest, sale) => rest - computePaidAmount(sale) + computeUncertifiedAmount(sale, checkpoint), balance);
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
    networkId;
    store;
    balanceCheck = { timeMillis: 0, durationMillis: 0, unverifiedAmount: 0n, hasFailed: false };
    #watched;
    #search = { balance: -1n, remainingAmount: -1n, endMillis: 0, isRunning: false };
    #foreignAmounts = new Map();
    constructor(client, networkId, store) {
        this.client = client;
        this.networkId = networkId;
        this.store = store;
    }
    getBalanceCheck({ request: { reference } }) {
        const { unverifiedAmount } = this.balanceCheck;
        if ((this.#foreignAmounts.get(reference) ?? 0n) > unverifiedAmount)
            this.#foreignAmounts.set(reference, unverifiedAmount > 0n ? unverifiedAmount : 0n);
        return { ...this.balanceCheck, unverifiedAmount: unverifiedAmount - (this.#foreignAmounts.get(reference) ?? 0n) };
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
        while (!signal.aborted) {
            const watchSlice = (fanout) => Promise.all([this.#storePayments(request, WATCH_SLICE_MILLIS, signal, fanout), waitMillis(WATCH_SLICE_MILLIS, signal)]);
            const granted = new AbortController();
            const options = { signal: AbortSignal.any([signal, granted.signal]) };
            await Promise.all(WATCH_LOCKS.map(({ name, fanout }) => navigator.locks.request(name, options, () => {
                if (granted.signal.aborted)
                    return undefined;
                granted.abort();
                return watchSlice(fanout);
            }).catch(ignoreNoPayment)));
        }
    }
    searchSales(balance, checkpoint, unverifiedAmount) {
        const search = this.#search;
        const hasEnded = search.balance === balance || search.remainingAmount === unverifiedAmount;
        if (!search.isRunning && (!hasEnded || performance.now() > search.endMillis + SEARCH_INTERVAL_MILLIS)) {
            search.isRunning = true;
            void this.#runSearch(balance, checkpoint).catch(console.error).then((remainingAmount) => (this.#search = { balance, remainingAmount: remainingAmount ?? -1n, endMillis: performance.now(), isRunning: false }));
        }
        return hasEnded;
    }
    async #runSearch(balance, checkpoint) {
        const remainingSales = (await this.store.listSales()).slice(0, MAX_SEARCHED_SALES);
        remainingSales.sort((left, right) => Number(computePaidAmount(left) > 0n) - Number(computePaidAmount(right) > 0n));
        while (remainingSales.length > 0)
            await navigator.locks.request("retry", () => this.#searchSlice(balance, checkpoint, remainingSales));
        return computeUnverifiedAmount(balance, checkpoint, await this.store.listSales());
    }
    async #searchSlice(balance, checkpoint, remainingSales) {
        for (const endMillis = performance.now() + SEARCH_SLICE_MILLIS; remainingSales.length > 0 && performance.now() < endMillis;) {
            const { request } = remainingSales.shift();
            const unverifiedAmount = computeUnverifiedAmount(balance, checkpoint, await this.store.listSales());
            if (unverifiedAmount <= 0n)
                continue;
            const timeoutMillis = SEARCH_TIMEOUT_MILLIS + SEARCH_ROUND_TRIPS * this.balanceCheck.durationMillis;
            const isUnpaid = request.lastEpoch !== undefined && (await this.client.checkUnpaid({ ...request, minAmount: 1n }, checkpoint, { timeoutMillis }).then(() => true, () => false));
            if (isUnpaid)
                this.#foreignAmounts.set(request.reference, unverifiedAmount);
            else
                await this.#storePayments(request, timeoutMillis);
        }
    }
    async #storePayments(request, timeoutMillis, signal, fanout = FANOUT) {
        const onUnmatched = (received) => void this.store.addOtherAmount(received).catch(console.error);
        const onPayment = (received) => void this.#storePayment(received).catch(console.error);
        await this.client.watchPayments(request, onPayment, { timeoutMillis, signal, fanout, onUnmatched }).catch(ignoreNoPayment);
    }
    async #storePayment(received) {
        const { payment, paymentId } = received;
        await this.store.addWalletCoin(received, (sale) => {
            if (sale.payment && `${encodePayment(this.networkId, sale.payment)}` === `${encodePayment(this.networkId, payment)}`)
                return undefined;
            return payment.ranged ? paymentId : `${payment.payer}/${payment.sequence}`;
        });
    }
}
