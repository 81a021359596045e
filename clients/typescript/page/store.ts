// The page's durable state, in one IndexedDB database per network. All tabs of a browser share it.
import type { Payment, PaymentRequest, ReceivedPayment, SignedPayment } from "../src/index.js";
import { computePaidAmount, getPaymentKey } from "./amounts.js";
import { createSeed } from "./seed.js";

/** The page sends at most one payment for a sale, and stores it first. Wallets can send further ones. */
export interface StoredSale {
  item: string;
  request: PaymentRequest;
  /** Derives the reference, and cancels the payment. */
  secret: string;
  createdAtMillis: number;
  payment?: SignedPayment;
  isCancelled?: boolean;
  cancelledAtMillis?: number;
  /** The cashier had seen it paid, so the cancellation concerns only a further payment. */
  wasPaidBeforeCancellation?: boolean;
  /** The getPaymentKey of each payment for which the cashier has confirmed that no refund is owed. */
  settledKeys?: string[];
  /** The amounts of refused refunds that the cashier has settled in another way, by getPaymentKey. */
  settledRefusedAmounts?: Record<string, bigint>;
  /** A record without settledKeys has the number of settled final payments, and that of settled otherAmounts. */
  settledCount?: number;
  settledOtherCount?: number;
  /** No visible tab has shown the sale in the form since its latest payment. */
  isPaymentUnseen?: boolean;
  /** The code of a decline or the reason of a refusal. It has no proof. */
  cause?: string;
  /** Verified and irrevocable. "duplicate" means that another payment of the same customer has paid the sale. */
  outcome?: "final" | "refused" | "duplicate";
  /** The epoch of payment, if its outcome is "final". */
  epoch?: number;
  /** The time to the outcome, if the first submission got it. */
  latencyMillis?: number;
  /** The coins of the verified final payments that wallets have submitted themselves, or the IDs of ranged ones. */
  walletCoins?: string[];
  /** The verified final payments with the reference of the sale and another amount, by payment ID. */
  otherAmounts?: Record<string, bigint>;
  /** The payments of walletCoins and otherAmounts, by getPaymentKey. */
  walletPayments?: Record<string, Payment>;
  /** The epochs of walletPayments, by getPaymentKey. */
  walletEpochs?: Record<string, number>;
  refunds?: StoredRefund[];
}

/** The page stores a refund before it sends it. */
export interface StoredRefund {
  /** The getPaymentKey of the refunded payment. */
  paymentKey: string;
  payment: SignedPayment;
  createdAtMillis: number;
  /** Verified and irrevocable. */
  outcome?: "final" | "refused";
  epoch?: number;
  /** No other payment could be the one for the goods when the refund was made. The default is true for the first payment. */
  isOfPurchase?: boolean;
  /** The part of the amount that repeats refused refunds. The default is as much as the preceding refunds allow. */
  retriedAmount?: bigint;
}

const DATABASE_VERSION = 1;

function awaitRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

function addWalletPayment(sale: StoredSale, { payment, epoch }: ReceivedPayment): StoredSale {
  const key = getPaymentKey(payment);
  return { ...sale, walletPayments: { ...sale.walletPayments, [key]: payment }, walletEpochs: { ...sale.walletEpochs, [key]: epoch } };
}

export class Store {
  /** Called after this tab or another has changed a sale. */
  onChange = () => {};

  private constructor(private readonly database: IDBDatabase, private readonly channel: BroadcastChannel) {
    channel.onmessage = () => this.onChange();
  }

  static async openStore(networkId: string): Promise<Store> {
    const name = `voltra-terminal-${networkId}`;
    const request = indexedDB.open(name, DATABASE_VERSION);
    request.onupgradeneeded = () => ["sales", "seeds"].forEach((table) => request.result.createObjectStore(table));
    return new Store(await awaitRequest(request), new BroadcastChannel(name));
  }

  /** Returns the newest sale first. */
  async listSales(): Promise<StoredSale[]> {
    const sales: StoredSale[] = await awaitRequest(this.database.transaction("sales").objectStore("sales").getAll());
    return sales.sort((left, right) => right.createdAtMillis - left.createdAtMillis);
  }

  async addSale(sale: StoredSale): Promise<void> {
    await this.#updateRecord("sales", sale.request.reference, () => sale);
    this.#announceChange();
  }

  /** Applies getChange to the stored sale atomically. */
  async changeSale(reference: string, getChange: (sale: StoredSale) => Partial<StoredSale>): Promise<StoredSale> {
    const updated = await this.#updateRecord<StoredSale>("sales", reference, (sale) => {
      const changed = { ...sale!, ...getChange(sale!) };
      return computePaidAmount(changed) > computePaidAmount(sale!) ? { ...changed, isPaymentUnseen: true } : changed;
    });
    this.#announceChange();
    return updated;
  }

  /** Is changeSale, unless the sale has its outcome. */
  updateSale(reference: string, getChange: (sale: StoredSale) => Partial<StoredSale>): Promise<StoredSale> {
    return this.changeSale(reference, (sale) => (sale.outcome ? {} : getChange(sale)));
  }

  /** Adds the result of getCoin, unless that is undefined, to the walletCoins of the stored sale. */
  async addWalletCoin(received: ReceivedPayment, getCoin: (sale: StoredSale) => string | undefined): Promise<void> {
    await this.changeSale(received.payment.reference, (sale) => {
      const coin = getCoin(sale);
      return coin ? { ...addWalletPayment(sale, received), walletCoins: [...new Set([...(sale.walletCoins ?? []), coin])] } : {};
    });
  }

  async addOtherAmount(received: ReceivedPayment): Promise<void> {
    const { payment, paymentId } = received;
    await this.changeSale(payment.reference, (sale) => ({ ...addWalletPayment(sale, received), otherAmounts: { ...sale.otherAmounts, [paymentId]: payment.amount } }));
  }

  /** Replaces the refunds of the stored sale atomically. */
  updateRefunds(reference: string, getRefunds: (sale: StoredSale) => StoredRefund[]): Promise<StoredSale> {
    return this.changeSale(reference, (sale) => ({ refunds: getRefunds(sale) }));
  }

  /** Returns the seed of a key in hex, which it draws at the first use of name. */
  getSeed(name: string): Promise<string> {
    return this.#updateRecord<string>("seeds", name, (seed) => seed ?? createSeed());
  }

  #announceChange(): void {
    this.channel.postMessage(null);
    this.onChange();
  }

  /** Resolves once the record is on disk. */
  async #updateRecord<T>(tableName: string, key: string, getRecord: (record: T | undefined) => T): Promise<T> {
    const transaction = this.database.transaction(tableName, "readwrite", { durability: "strict" });
    const table = transaction.objectStore(tableName);
    const record = getRecord(await awaitRequest(table.get(key)));
    table.put(record, key);
    return new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(record);
      transaction.onabort = () => reject(transaction.error);
    });
  }
}
