import { formatPayment, parsePayment } from "../payment.js";
import { INITIAL_COUNTERS, getRecordKey, isUnresolved } from "./record.js";
const FORMAT_VERSION = 2;
export function formatHeader(networkId, address, version = FORMAT_VERSION) {
    return JSON.stringify({ format: "voltra-wallet", version, networkId, address });
}
export function formatWrite({ counters, record }) {
    return JSON.stringify({ counters, record: record && { ...record, signed: JSON.parse(formatPayment(record.signed)) } });
}
export function parseRecord(fields) {
    return { ...fields, signed: parsePayment(JSON.stringify(fields.signed)) };
}
export function parseLines([actualHeader, ...lines], header) {
    if (actualHeader !== header)
        throw new RangeError(`the wallet's storage starts with ${actualHeader?.slice(0, 300)}, expected ${header}`);
    const writes = lines.map((line) => JSON.parse(line));
    return { counters: { ...INITIAL_COUNTERS, ...writes.at(-1)?.counters }, records: writes.filter(({ record }) => record).map(({ record }) => parseRecord(record)) };
}
export function compactRecords(records, cutoffSeconds) {
    const lastRecords = [...new Map(records.map((record) => [record.paymentId, record])).values()];
    const sales = new Map(lastRecords.map((record) => [getRecordKey(record), record]));
    const openKeys = new Set(lastRecords.filter(isUnresolved).map(getRecordKey));
    return lastRecords.filter((record) => {
        const key = getRecordKey(record);
        return isUnresolved(record) || (key !== "" && sales.get(key) === record && (record.signed.expiresAt >= cutoffSeconds || openKeys.has(key)));
    });
}
const STORE_NAME = "lines";
function awaitRequest(request) {
    return new Promise((resolve, reject) => ((request.onsuccess = () => resolve(request.result)), (request.onerror = () => reject(request.error))));
}
export async function openBrowserStorage(name) {
    const releaseLock = await new Promise((resolve, reject) => {
        const holdLock = (lock) => (lock ? new Promise(resolve) : Promise.reject(new Error(`another wallet has the storage ${name} open`)));
        navigator.locks.request(`voltra-wallet/${name}`, { ifAvailable: true }, holdLock).catch(reject);
    });
    const opening = indexedDB.open(name, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME, { autoIncrement: true });
    const database = await awaitRequest(opening).catch((error) => (releaseLock(), Promise.reject(error)));
    const writeLines = (lines, clearsStore) => new Promise((resolve, reject) => {
        const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
        [transaction.oncomplete, transaction.onabort] = [() => resolve(), () => reject(transaction.error)];
        if (clearsStore)
            transaction.objectStore(STORE_NAME).clear();
        for (const line of lines)
            transaction.objectStore(STORE_NAME).add(line);
    });
    return {
        readLines: () => awaitRequest(database.transaction(STORE_NAME).objectStore(STORE_NAME).getAll()),
        appendLines: (lines) => writeLines(lines, false),
        replaceLines: (lines) => writeLines(lines, true),
        close: () => (database.close(), releaseLock()),
    };
}
