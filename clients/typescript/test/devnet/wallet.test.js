// Runs the wallet against a real devnet. It needs Go.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, Key, RefusedError, createReference } from "../../dist/index.js";
import { compactRecords, parseLines } from "../../dist/wallet/storage.js";
import { createStorage } from "../memory_storage.js";
import { startDevnet } from "./network.js";

const options = { timeoutMillis: 60_000 };
const OPENING_BALANCE_INDEX = 99;
let devnet, client, offlineClient, shop, openingBalance;
let nextWalletIndex = 1;

async function createRequest(amount, isRanged) {
  const request = { payee: shop.address, amount, reference: createReference(), expiresAt: Math.floor(Date.now() / 1000) + 120 };
  return isRanged ? { ...request, lastEpoch: await client.computeLastEpoch(100, options) } : request;
}

const createKey = () => Key.deriveTestWallet(nextWalletIndex++);
const fetchDebit = async (key) => openingBalance - (await client.getAccount(key.address, options.timeoutMillis)).balance;

before(async () => {
  devnet = await startDevnet();
  client = new Client(devnet);
  offlineClient = new Client({ network: devnet.network, gateways: [`${devnet.gateways[0]}/absent`] });
  shop = await Key.deriveTestWallet(0);
  openingBalance = (await client.getAccount((await Key.deriveTestWallet(OPENING_BALANCE_INDEX)).address, options.timeoutMillis)).balance;
});

after(() => devnet?.stopDevnet());

test("concurrent purchases of both kinds are paid once, also after a restart and a compaction", async (context) => {
  const [key, storage] = [await createKey(), createStorage()];
  const template = await createRequest(1n, true);
  const requests = Array.from({ length: 100 }, (_, index) => ({ ...template, reference: createReference(), lastEpoch: index % 2 ? template.lastEpoch : undefined }));
  let wallet = await client.openWallet({ key, storage });
  const startMillis = performance.now();
  const results = await Promise.all(requests.map((request) => wallet.sendPayment(request, options)));
  context.diagnostic(`100 purchases took ${Math.round(performance.now() - startMillis)} ms`);
  assert.ok(results.every(({ status, isVerified }) => status === "final" && isVerified));
  await wallet.close();
  await assert.rejects(wallet.sendPayment(requests[0]), /closed/);

  wallet = await offlineClient.openWallet({ key, storage });
  const repeats = await Promise.all(requests.map((request) => wallet.sendPayment(request, options)));
  assert.deepEqual(repeats.map(({ paymentId, isRepeatVerified }) => [paymentId, isRepeatVerified]), results.map(({ paymentId }) => [paymentId, true]));
  await wallet.close();
  assert.equal(await fetchDebit(key), 100n);
  const { records } = parseLines(storage.lines, storage.lines[0]);
  assert.deepEqual([template.expiresAt, template.expiresAt + 1].map((cutoff) => compactRecords(records, cutoff).filter(({ state, isFiller }) => state === "final" && !isFiller).length), [100, 0]);
  await assert.rejects(client.openWallet({ key: shop, storage }), /expected/);
});

test("a second device pays a ranged request once, and asks before an exact one", async () => {
  const [key, request] = [await createKey(), await createRequest(350n, true)];
  const first = await client.openWallet({ key, storage: createStorage() });
  await first.sendPayment(request, options);
  let isUnpaid = false;
  const second = await client.openWallet({ key, storage: createStorage(), confirmUnpaid: () => isUnpaid });
  const repeat = await second.sendPayment(request, options);
  assert.deepEqual([repeat.status, repeat.isRepeatVerified], ["duplicate", true]);
  const exact = await createRequest(200n, false);
  await assert.rejects(second.sendPayment(exact, options), { code: "confirmation_required" });
  isUnpaid = true;
  await second.sendPayment(exact, options);
  await Promise.all([first.close(), second.close()]);
  assert.equal(await fetchDebit(key), 550n);
});

test("a pending tip is cancelled once another device has paid the request", async () => {
  const [key, request] = [await createKey(), { ...(await createRequest(400n, true)), minAmount: 350n }];
  const [first, second] = await Promise.all([0, 1].map(() => client.openWallet({ key, storage: createStorage() })));
  await first.signPayment(request, options);
  await second.sendPayment({ ...request, amount: 350n }, options);
  await fetchDebit(key); // Every gateway lists the payment once it is certified.
  assert.deepEqual((await first.resumePayments(options)).map(({ error }) => error?.name), ["RefusedError"]);
  assert.equal((await first.sendPayment(request, options)).status, "duplicate");
  await Promise.all([first.close(), second.close()]);
  assert.equal(await fetchDebit(key), 350n);
});

test("a pending tip is resubmitted only after an answered search", async (context) => {
  const [key, request] = [await createKey(), { ...(await createRequest(400n, true)), minAmount: 350n }];
  const [first, second] = await Promise.all([0, 1].map(() => client.openWallet({ key, storage: createStorage() })));
  await first.signPayment(request, options);
  await second.sendPayment({ ...request, amount: 350n }, options);
  await fetchDebit(key); // Every gateway lists the payment once it is certified.
  const realFetch = globalThis.fetch;
  const fetchMock = context.mock.method(globalThis, "fetch", (url, init) => (url.includes("/sales/") ? Promise.reject(new TypeError("fetch failed")) : realFetch(url, init)));
  await assert.rejects(first.signPayment(request, options), { name: "OutcomeUnknownError" });
  const resumption = first.resumePayments(options);
  await setTimeout(1000);
  fetchMock.mock.restore();
  assert.deepEqual((await resumption).map(({ error }) => error?.name), ["RefusedError"]);
  await Promise.all([first.close(), second.close()]);
  assert.equal(await fetchDebit(key), 350n);
});

test("concurrent purchases of an account without a balance all fail with insufficient_funds", async () => {
  const wallet = await client.openWallet({ key: await createKey(), storage: createStorage() });
  await wallet.sendPayment(await createRequest(openingBalance, false), options);
  const results = await Promise.allSettled(Array.from({ length: 50 }, async () => wallet.sendPayment(await createRequest(1n, false), options)));
  await wallet.close();
  assert.deepEqual(results.map(({ reason }) => reason?.code), Array(50).fill("insufficient_funds"));
});

test("a payment that gateways decline as expired blocks no later purchase", async () => {
  const [key, storage, request] = [await createKey(), createStorage(), await createRequest(350n, true)];
  let wallet = await offlineClient.openWallet({ key, storage });
  request.expiresAt = Math.floor(Date.now() / 1000) + 6;
  await assert.rejects(wallet.sendPayment(request, { timeoutMillis: 3000 }), { name: "OutcomeUnknownError" });
  await wallet.close();
  await setTimeout(1000 * request.expiresAt - Date.now());
  wallet = await client.openWallet({ key, storage });
  await assert.rejects(wallet.sendPayment(request, { timeoutMillis: 2000 }));
  await wallet.sendPayment({ ...(await createRequest(200n, false)), isReusable: true }, options);
  await wallet.close();
  assert.equal(await fetchDebit(key), 200n);
});

test("a denied key record is refused, and blocks no later purchase", async () => {
  const [key, first, second] = [await createKey(), await createKey(), await createKey()];
  const wallet = await client.openWallet({ key, storage: createStorage() });
  await wallet.setRecoveryAccount(key.address, first.address, options);
  await assert.rejects(wallet.setRecoveryAccount(key.address, second.address, options), { name: "DeclinedError", code: "key_record_denied" });
  assert.deepEqual(wallet.listPending(), []);
  await wallet.close();
});

test("a second device asks before it pays a request with another expiry, or after one gateway's empty list (KB9)", async (context) => {
  const [key, request] = [await createKey(), await createRequest(400n, true)];
  const [first, second] = await Promise.all([0, 1].map(() => client.openWallet({ key, storage: createStorage() })));
  await first.sendPayment(request, options);
  await fetchDebit(key); // Every gateway lists the payment once it is certified.
  await assert.rejects(second.sendPayment({ ...request, expiresAt: request.expiresAt + 1 }, options), { code: "confirmation_required" });
  const [realFetch, emptyLists] = [globalThis.fetch, [Response.json({ payments: [], indexed_epochs: { first: 1, last: 1 } })]];
  context.mock.method(globalThis, "fetch", async (url, init) => (url.includes("/sales/") ? emptyLists.pop() ?? Response.json({ payments: [] }) : realFetch(url, init)));
  await assert.rejects(second.sendPayment({ ...request, minAmount: 400n, amount: 500n }, options), { code: "confirmation_required" });
  await Promise.all([first.close(), second.close()]);
  assert.equal(await fetchDebit(key), 400n);
});

test("a second device that chooses another tip pays nothing", async () => {
  const [key, request] = [await createKey(), { ...(await createRequest(400n, true)), minAmount: 350n }];
  const [first, second] = await Promise.all([0, 1].map(() => client.openWallet({ key, storage: createStorage() })));
  await first.sendPayment(request, options);
  await fetchDebit(key); // Every gateway lists the payment once it is certified.
  const repeat = await second.sendPayment({ ...request, amount: 500n }, options);
  assert.deepEqual([repeat.status, repeat.payment.amount], ["duplicate", 400n]);
  await Promise.all([first.close(), second.close()]);
  assert.equal(await fetchDebit(key), 400n);
});

for (const isRanged of [false, true]) {
  test(`a purchase ends an abandoned sale and follows an unfunded one, ${isRanged ? "with" : "without"} lastEpoch`, async () => {
    const [key, storage] = [await createKey(), createStorage()];
    const wallet = await client.openWallet({ key, storage });
    const abandoned = await createRequest(8000n, isRanged);
    const signed = await wallet.signPayment(abandoned, options);
    await wallet.sendPayment(await createRequest(100n, isRanged), options);
    await assert.rejects(client.submitPayment(signed, abandoned, options), RefusedError);
    await assert.rejects(wallet.sendPayment(await createRequest(openingBalance, isRanged), options), { code: "insufficient_funds" });
    const sale = await createRequest(20n, isRanged);
    await client.submitPayment(await wallet.signPayment(sale, options), sale, options);
    await wallet.sendPayment(await createRequest(3n, isRanged), options);
    await wallet.waitUntilIdle(options);
    await wallet.close();
    assert.equal(await fetchDebit(key), 123n);
    const records = compactRecords(parseLines(storage.lines, storage.lines[0]).records, 0);
    assert.deepEqual(records.map(({ state, isVoidUnknown }) => isVoidUnknown || state), ["refused", "final", "refused", "final", "final"]);
  });
}

test("a payment with an unknown outcome is resumed or cancelled after a restart", async () => {
  const [key, storage] = [await createKey(), createStorage()];
  let wallet = await offlineClient.openWallet({ key, storage });
  for (const amount of [10n, 200n]) await assert.rejects(wallet.sendPayment(await createRequest(amount, true), { timeoutMillis: 4000 }), { name: "OutcomeUnknownError" });
  await wallet.close();
  wallet = await client.openWallet({ key, storage });
  const [cancelled] = await wallet.cancelPayments([wallet.listPending()[1].paymentId], options);
  assert.ok(cancelled.error instanceof RefusedError);
  assert.deepEqual((await wallet.resumePayments(options)).map(({ result }) => result.status), ["final"]);
  await wallet.close();
  assert.equal(await fetchDebit(key), 10n);
});

test("no payment leaves the wallet after a failed write or signer", async () => {
  const [key, storage] = [await createKey(), createStorage()];
  const failing = await client.openWallet({ key: Key.wrapSigner({ address: key.address, signMessage: () => Promise.reject(new Error("the HSM is locked")) }), storage });
  await assert.rejects(failing.sendPayment(await createRequest(1n, true), options), { code: "signer_failed" });
  await failing.close();
  const wallet = await client.openWallet({ key, storage: { ...storage, appendLines: () => Promise.reject(new Error("the disk is full")) } });
  await assert.rejects(wallet.sendPayment(await createRequest(1n, true), options), { name: "OutcomeUnknownError", message: /disk is full/ });
  await assert.rejects(wallet.signPayment(await createRequest(1n, true), options), { code: "storage_failed" });
  await wallet.close();
  const signing = await client.openWallet({ key, storage: { ...storage, appendLines: (lines) => (lines.some((line) => line.includes("signed")) ? Promise.reject(new Error("the disk is full")) : Promise.resolve()) } });
  await assert.rejects(signing.signPayment(await createRequest(1n, true), options), { name: "OutcomeUnknownError" });
  await signing.close();
  assert.equal(await fetchDebit(key), 0n);
});
