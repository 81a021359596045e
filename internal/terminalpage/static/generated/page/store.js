import { computePaidAmount, getPaymentKey } from "./amounts.js";
import { createSeed } from "./seed.js";
const DATABASE_VERSION = 1;
function awaitRequest(request) {
    return new Promise((resolve, reject) => {
        request.onsuccess = () => resolve(request.result);
        request.onerror = () => reject(request.error);
    });
}
function addWalletPayment(sale, { payment, epoch }) {
    const key = getPaymentKey(payment);
    return { ...sale, walletPayments: { ...sale.walletPayments, [key]: payment }, walletEpochs: { ...sale.walletEpochs, [key]: epoch } };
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
    async changeSale(reference, getChange) {
        const updated = await this.#updateRecord("sales", reference, (sale) => {
            const changed = { ...sale, ...getChange(sale) };
            return computePaidAmount(changed) > computePaidAmount(sale) ? { ...changed, isPaymentUnseen: true } : changed;
        });
        this.#announceChange();
        return updated;
    }
    updateSale(reference, getChange) {
        return this.changeSale(reference, (sale) => (sale.outcome ? {} : getChange(sale)));
    }
    async addWalletCoin(received, getCoin) {
        await this.changeSale(received.payment.reference, (sale) => {
            const coin = getCoin(sale);
            return coin ? { ...addWalletPayment(sale, received), walletCoins: [...new Set([...(sale.walletCoins ?? []), coin])] } : {};
        });
    }
    async addOtherAmount(received) {
        const { payment, paymentId } = received;
        await this.changeSale(payment.reference, (sale) => ({ ...addWalletPayment(sale, received), otherAmounts: { ...sale.otherAmounts, [paymentId]: payment.amount } }));
    }
    updateRefunds(reference, getRefunds) {
        return this.changeSale(reference, (sale) => ({ refunds: getRefunds(sale) }));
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
