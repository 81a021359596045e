import { getPaymentKey } from "./amounts.js";
import { createSeed } from "./seed.js";
const DATABASE_VERSION = 1;
function awaitRequest(request) {
    return new Promise((resolve, reject) => {
        request.onsuccess = () => resolve(request.result);
        request.onerror = () => reject(request.error);
    });
}
function addWalletPayment(sale, payment) {
    return { ...sale, walletPayments: { ...sale.walletPayments, [getPaymentKey(payment)]: payment } };
}
export class Store {
    database;
    channel;
    onChange = () => { };
    constructor(database, channel) {
        this.database = database;
        this.channel = channel;
        channel.onmessage = () => this.onChange();
    }
    static async openStore(networkId) {
        const name = `voltra-terminal-${networkId}`;
        const request = indexedDB.open(name, DATABASE_VERSION);
        request.onupgradeneeded = () => ["sales", "seeds"].forEach((table) => request.result.createObjectStore(table));
        return new Store(await awaitRequest(request), new BroadcastChannel(name));
    }
    async listSales() {
        const sales = await awaitRequest(this.database.transaction("sales").objectStore("sales").getAll());
        return sales.sort((left, right) => right.createdAtMillis - left.createdAtMillis);
    }
    async addSale(sale) {
        await this.#updateRecord("sales", sale.request.reference, () => sale);
        this.#announceChange();
    }
    async updateSale(reference, getChange) {
        const updated = await this.#updateRecord("sales", reference, (sale) => (sale.outcome ? sale : { ...sale, ...getChange(sale) }));
        this.#announceChange();
        return updated;
    }
    async addWalletCoin(payment, getCoin) {
        await this.#updateRecord("sales", payment.reference, (sale) => {
            const coin = getCoin(sale);
            return coin ? { ...addWalletPayment(sale, payment), walletCoins: [...new Set([...(sale.walletCoins ?? []), coin])] } : sale;
        });
        this.#announceChange();
    }
    async addOtherAmount(payment, paymentId) {
        await this.#updateRecord("sales", payment.reference, (sale) => ({ ...addWalletPayment(sale, payment), otherAmounts: { ...sale.otherAmounts, [paymentId]: payment.amount } }));
        this.#announceChange();
    }
    async updateRefunds(reference, getRefunds) {
        const updated = await this.#updateRecord("sales", reference, (sale) => ({ ...sale, refunds: getRefunds(sale) }));
        this.#announceChange();
        return updated;
    }
    async settleSale(reference, settledCount, settledOtherCount) {
        await this.#updateRecord("sales", reference, (sale) => ({ ...sale, settledCount, settledOtherCount }));
        this.#announceChange();
    }
    getSeed(name) {
        return this.#updateRecord("seeds", name, (seed) => seed ?? createSeed());
    }
    #announceChange() {
        this.channel.postMessage(null);
        this.onChange();
    }
    async #updateRecord(tableName, key, getRecord) {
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
