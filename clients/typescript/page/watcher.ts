import { waitMillis } from "../src/http.js";
import { type Client, NoPaymentError, type ReceivedPayment, encodePayment } from "../src/index.js";
import { computePaidAmount, computeUncertifiedAmount } from "./amounts.js";
import { type BalanceCheck, isUnresolved } from "./status.js";
import type { Store, StoredSale } from "./store.js";

/** A browser opens six connections to one host. So a tab watches only while it holds one of these locks, with that many connections, for WATCH_SLICE_MILLIS. */
const FANOUT = 2;
const WATCH_LOCKS = [{ name: "watch", fanout: FANOUT }, { name: "second-watch", fanout: 1 }] as const;
const WATCH_SLICE_MILLIS = 10_000;
/** The search of one sale gets this timeout, plus SEARCH_ROUND_TRIPS times the duration of a read of the balance. */
const SEARCH_TIMEOUT_MILLIS = 400;
const SEARCH_ROUND_TRIPS = 4;
const SEARCH_INTERVAL_MILLIS = 10_000;
/** The search takes turns with the retries of sales, and starts no further sale after this much of its turn. */
const SEARCH_SLICE_MILLIS = 10_000;
const MAX_SEARCHED_SALES = 100;

/** Returns the part of balance, which includes the refunds, that no verified payment up to checkpoint accounts for. Read balance before sales. */
export function computeUnverifiedAmount(balance: bigint, checkpoint: number, sales: StoredSale[]): bigint {
  return sales.reduce((rest, sale) => rest - computePaidAmount(sale) + computeUncertifiedAmount(sale, checkpoint), balance);
}

/** Returns the part of unverifiedAmount that the payments without an outcome cannot account for either. */
export function computeUnmatchedAmount(unverifiedAmount: bigint, sales: StoredSale[]): bigint {
  const candidates = sales.filter((sale) => isUnresolved(sale) && sale.request.amount <= unverifiedAmount);
  return candidates.reduce((rest, sale) => rest - sale.request.amount, unverifiedAmount);
}

function ignoreNoPayment(error: unknown): [] {
  if (!(error instanceof NoPaymentError) && (error as Error).name !== "AbortError") console.error(error);
  return [];
}

/** Stores the payments that wallets submit themselves: at once for the sale that is shown, and for the others when the balance reveals one. */
export class Watcher {
  balanceCheck: BalanceCheck = { timeMillis: 0, durationMillis: 0, unverifiedAmount: 0n, hasFailed: false };
  #watched: { reference: string; controller: AbortController } | undefined;
  /** remainingAmount is the part of balance that the latest search has left unverified. */
  #search = { balance: -1n, remainingAmount: -1n, endMillis: 0, isRunning: false };
  /** The unverified amount of which all gateways have denied that it pays the sale with that reference. */
  readonly #foreignAmounts = new Map<string, bigint>();

  constructor(private readonly client: Client, private readonly networkId: string, private readonly store: Store) {}

  /** Returns balanceCheck without the money that is not for sale. */
  getBalanceCheck({ request: { reference } }: StoredSale): BalanceCheck {
    const { unverifiedAmount } = this.balanceCheck;
    if ((this.#foreignAmounts.get(reference) ?? 0n) > unverifiedAmount) this.#foreignAmounts.set(reference, unverifiedAmount > 0n ? unverifiedAmount : 0n);
    return { ...this.balanceCheck, unverifiedAmount: unverifiedAmount - (this.#foreignAmounts.get(reference) ?? 0n) };
  }

  /** Replaces the watched sale. */
  watchSale(sale: StoredSale | undefined): void {
    if (this.#watched?.reference === sale?.request.reference) return;
    this.#watched?.controller.abort();
    this.#watched = sale && { reference: sale.request.reference, controller: new AbortController() };
    if (sale) void this.#runWatch(sale, this.#watched!.controller.signal);
  }

  async #runWatch({ request }: StoredSale, signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      const watchSlice = (fanout: number) => Promise.all([this.#storePayments(request, WATCH_SLICE_MILLIS, signal, fanout), waitMillis(WATCH_SLICE_MILLIS, signal)]);
      // The first lock that is granted withdraws the request for the other.
      const granted = new AbortController();
      const options = { signal: AbortSignal.any([signal, granted.signal]) };
      await Promise.all(WATCH_LOCKS.map(({ name, fanout }) => navigator.locks.request(name, options, () => {
        if (granted.signal.aborted) return undefined;
        granted.abort();
        return watchSlice(fanout);
      }).catch(ignoreNoPayment)));
    }
  }

  /** Starts a search of the newest sales for a part of balance that is unverified, and reports whether one has ended for that balance or for that part. */
  searchSales(balance: bigint, checkpoint: number, unverifiedAmount: bigint): boolean {
    const search = this.#search;
    const hasEnded = search.balance === balance || search.remainingAmount === unverifiedAmount;
    if (!search.isRunning && (!hasEnded || performance.now() > search.endMillis + SEARCH_INTERVAL_MILLIS)) {
      search.isRunning = true;
      void this.#runSearch(balance, checkpoint).catch(console.error).then((remainingAmount) => (this.#search = { balance, remainingAmount: remainingAmount ?? -1n, endMillis: performance.now(), isRunning: false }));
    }
    return hasEnded;
  }

  /** Returns the part of balance that is still unverified. */
  async #runSearch(balance: bigint, checkpoint: number): Promise<bigint> {
    const remainingSales = (await this.store.listSales()).slice(0, MAX_SEARCHED_SALES);
    remainingSales.sort((left, right) => Number(computePaidAmount(left) > 0n) - Number(computePaidAmount(right) > 0n));
    while (remainingSales.length > 0) await navigator.locks.request("retry", () => this.#searchSlice(balance, checkpoint, remainingSales));
    return computeUnverifiedAmount(balance, checkpoint, await this.store.listSales());
  }

  /** Removes the sales that it has searched from remainingSales. */
  async #searchSlice(balance: bigint, checkpoint: number, remainingSales: StoredSale[]): Promise<void> {
    for (const endMillis = performance.now() + SEARCH_SLICE_MILLIS; remainingSales.length > 0 && performance.now() < endMillis; ) {
      const { request } = remainingSales.shift()!;
      const unverifiedAmount = computeUnverifiedAmount(balance, checkpoint, await this.store.listSales());
      if (unverifiedAmount <= 0n) continue;
      const timeoutMillis = SEARCH_TIMEOUT_MILLIS + SEARCH_ROUND_TRIPS * this.balanceCheck.durationMillis;
      const isUnpaid = request.lastEpoch !== undefined && (await this.client.checkUnpaid({ ...request, minAmount: 1n }, checkpoint, { timeoutMillis }).then(() => true, () => false));
      if (isUnpaid) this.#foreignAmounts.set(request.reference, unverifiedAmount);
      else await this.#storePayments(request, timeoutMillis);
    }
  }

  /** After a failed write, the next watch or search gets the payment again. */
  async #storePayments(request: StoredSale["request"], timeoutMillis: number, signal?: AbortSignal, fanout = FANOUT): Promise<void> {
    const onUnmatched = (received: ReceivedPayment) => void this.store.addOtherAmount(received).catch(console.error);
    const onPayment = (received: ReceivedPayment) => void this.#storePayment(received).catch(console.error);
    await this.client.watchPayments(request, onPayment, { timeoutMillis, signal, fanout, onUnmatched }).catch(ignoreNoPayment);
  }

  async #storePayment(received: ReceivedPayment): Promise<void> {
    const { payment, paymentId } = received;
    await this.store.addWalletCoin(received, (sale) => {
      // The resolver stores the outcome of the sale's own payment.
      if (sale.payment && `${encodePayment(this.networkId, sale.payment)}` === `${encodePayment(this.networkId, payment)}`) return undefined;
      return payment.ranged ? paymentId : `${payment.payer}/${payment.sequence}`;
    });
  }
}
