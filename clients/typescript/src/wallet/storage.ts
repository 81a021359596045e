// The wallet's log. Each line is JSON: first the header, and then one write each.
import { formatPayment, parsePayment } from "../payment.js";
import type { Write } from "./events.js";
import { type Content, INITIAL_COUNTERS, type PaymentRecord, getRecordKey, isUnresolved } from "./record.js";

/** Version 1 lacks the state "lost" and the counter provenAtMillis. */
const FORMAT_VERSION = 2;

/** The durable log of one key on one device. It holds no secret, and only one wallet may use it at a time. */
export interface WalletStorage {
  /** Returns all lines in order. It must throw if they are damaged. */
  readLines(): Promise<string[]>;
  /** Both writes are atomic, and resolve once they survive a power loss. */
  appendLines(lines: string[]): Promise<void>;
  replaceLines(lines: string[]): Promise<void>;
  close(): void | Promise<void>;
}

export function formatHeader(networkId: string, address: string, version = FORMAT_VERSION): string {
  return JSON.stringify({ format: "voltra-wallet", version, networkId, address });
}

export function formatWrite({ counters, record }: Write): string {
  return JSON.stringify({ counters, record: record && { ...record, signed: JSON.parse(formatPayment(record.signed)) } });
}

export function parseRecord(fields: { signed: unknown }): PaymentRecord {
  return { ...(fields as PaymentRecord), signed: parsePayment(JSON.stringify(fields.signed)) };
}

export function parseLines([actualHeader, ...lines]: string[], header: string): Content {
  if (actualHeader !== header) throw new RangeError(`the wallet's storage starts with ${actualHeader?.slice(0, 300)}, expected ${header}`);
  const writes = lines.map((line) => JSON.parse(line));
  return { counters: { ...INITIAL_COUNTERS, ...writes.at(-1)?.counters }, records: writes.filter(({ record }) => record).map(({ record }) => parseRecord(record)) };
}

/** Returns the last record of each payment that is unresolved, or is the latest of its request and expires from cutoffSeconds on. */
export function compactRecords(records: PaymentRecord[], cutoffSeconds: number): PaymentRecord[] {
  const lastRecords = [...new Map(records.map((record) => [record.paymentId, record])).values()];
  const sales = new Map(lastRecords.map((record) => [getRecordKey(record), record]));
  const openKeys = new Set(lastRecords.filter(isUnresolved).map(getRecordKey));
  return lastRecords.filter((record) => {
    const key = getRecordKey(record);
    return isUnresolved(record) || (key !== "" && sales.get(key) === record && (record.signed.expiresAt >= cutoffSeconds || openKeys.has(key)));
  });
}

const STORE_NAME = "lines";

function awaitRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => ((request.onsuccess = () => resolve(request.result)), (request.onerror = () => reject(request.error))));
}

/** Returns a storage in the IndexedDB database name. It throws if another tab has it open. Call navigator.storage.persist, or the browser can evict it. */
export async function openBrowserStorage(name: string): Promise<WalletStorage> {
  const releaseLock = await new Promise<() => void>((resolve, reject) => {
    const holdLock = (lock: Lock | null) => (lock ? new Promise<void>(resolve) : Promise.reject(new Error(`another wallet has the storage ${name} open`)));
    navigator.locks.request(`voltra-wallet/${name}`, { ifAvailable: true }, holdLock).catch(reject);
  });
  const opening = indexedDB.open(name, 1);
  opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME, { autoIncrement: true });
  const database = await awaitRequest(opening).catch((error) => (releaseLock(), Promise.reject(error)));
  const writeLines = (lines: string[], clearsStore: boolean) => new Promise<void>((resolve, reject) => {
    const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
    [transaction.oncomplete, transaction.onabort] = [() => resolve(), () => reject(transaction.error)];
    if (clearsStore) transaction.objectStore(STORE_NAME).clear();
    for (const line of lines) transaction.objectStore(STORE_NAME).add(line);
  });
  return {
    readLines: () => awaitRequest(database.transaction(STORE_NAME).objectStore(STORE_NAME).getAll()),
    appendLines: (lines) => writeLines(lines, false),
    replaceLines: (lines) => writeLines(lines, true),
    close: () => (database.close(), releaseLock()),
  };
}
