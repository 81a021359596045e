import assert from "node:assert/strict";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as voltra from "../dist/index.js";
import { ZERO_REFERENCE, computeSpendId } from "../dist/payment.js";
import { attestOutcome, network, payer, proveAccounts, sale, startGateways } from "./fixture.js";
import { expectFailure } from "./known_bug.js";
import { createStorage } from "./memory_storage.js";

test("KB2262: the reference of a key command disables no search", async (context) => {
  const reference = Buffer.from("voltra/k").toString("hex").padEnd(32, "0");
  const request = { ...sale, reference, expiresAt: Math.floor(Date.now() / 1000) + 600, lastEpoch: 99 };
  const paid = await payer.signPayment(network.id, request);
  const paymentId = await voltra.computePaymentId(network.id, paid);
  const listed = { ...JSON.parse(voltra.formatPayment(paid)), ...attestOutcome(paymentId, "final", [...Array(10).keys()])[1] };
  const gateways = await startGateways(context, [(url, { method }) => {
    if (url.pathname.includes("/sales/")) return { payments: [listed] };
    return method === "GET" ? { network_id: network.id, balance: "1000", next_sequence: "1" } : [503, {}];
  }]);
  const wallet = await new voltra.Client({ network, gateways }).openWallet({ key: payer, storage: createStorage() });
  context.after(() => wallet.close());
  await assert.rejects(wallet.sendPayment({ ...request, expiresAt: request.expiresAt + 1 }), { code: "confirmation_required" });
});

/** Returns the proof of a task that expects checkpoint 100, and gets a current checkpoint 7. onRefutation gets the task's controller and that of the wallet. */
async function proveEarlierAccount(context, onRefutation) {
  const [task, lifetime, serveProof] = [new AbortController(), new AbortController(), proveAccounts([[payer.address, 1000n, 0n]])];
  const gateways = await startGateways(context, [(url) => {
    if (Number(url.searchParams.get("min_checkpoint")) <= 7) return url.pathname.endsWith("/status") ? { network_id: network.id } : serveProof(url);
    onRefutation(task, lifetime);
    return [404, { code: "checkpoint_not_found" }];
  }]);
  const wallet = await new voltra.Client({ network, gateways }).openWallet({ key: payer, storage: createStorage() });
  context.after(() => wallet.close());
  return wallet.host.requests.proveAccount({ minSequence: 0, minCheckpoint: 0, expectedCheckpoint: 100, timeoutMillis: 60_000 }, task.signal, lifetime.signal);
}

test("KB2263: a wallet that closes during the refutation assumes no restore", async (context) => {
  const { checkpoint, isCurrent } = await proveEarlierAccount(context, (task, lifetime) => (task.abort(), lifetime.abort()));
  assert.deepEqual([checkpoint, isCurrent], [7, false]);
});

test("KB2263: the timeout of the task does not shorten the refutation", async (context) => {
  const startMillis = performance.now();
  assert.equal((await proveEarlierAccount(context, (task) => task.abort())).isCurrent, true);
  assert.ok(performance.now() - startMillis > 1900);
});

test("KB2022, KB1833: a wallet notices that another has spent the coins that a restore has lost", async (context) => {
  let [status, nextSequence] = ["final", 0];
  const gateways = await startGateways(context, [async (url, request) => {
    if (url.pathname.endsWith("/proof")) return proveAccounts([[payer.address, 1000n, BigInt(nextSequence)]])(url);
    if (request.method === "GET") return { network_id: network.id, balance: "1000", next_sequence: `${nextSequence}` };
    const body = await json(request);
    const signed = voltra.parsePayment(JSON.stringify({ signature: "00".repeat(64), ...(body.payment ?? body) }));
    const id = url.searchParams.get("subject") === "void" ? await computeSpendId(network.id, { ...signed, payee: signed.payer, amount: 0n, reference: ZERO_REFERENCE }) : await voltra.computePaymentId(network.id, signed);
    nextSequence = Math.max(nextSequence, Number(signed.sequence) + 1);
    return attestOutcome(id, status, [...Array(10).keys()]);
  }]);
  const [client, storage] = [new voltra.Client({ network, gateways }), createStorage()];
  const sendFromNewWallet = async (byte) => {
    const wallet = await client.openWallet({ key: payer, storage });
    return wallet.sendPayment({ ...sale, reference: byte.repeat(16) }, { timeoutMillis: 60_000 }).finally(() => wallet.close());
  };
  for (const byte of ["01", "02"]) await sendFromNewWallet(byte);
  status = "refused";
  for (const byte of ["03", "01"]) await assert.rejects(sendFromNewWallet(byte), { code: "confirmation_required" });
});

test("KB2380: a purchase does not wait for an archive, and a repeat does", (context) => expectFailure(context, "KB2380", /the purchase has waited for the archive/, async () => {
  let [nextSequence, isForgotten, releaseArchive] = [0, false];
  const archiveRelease = new Promise((resolve) => (releaseArchive = resolve));
  const createHandler = (isArchive) => async (url, request) => {
    if (url.pathname.endsWith("/proof")) return proveAccounts([[payer.address, 1000n, BigInt(nextSequence)]])(url);
    if (request.method === "GET") return { network_id: network.id, balance: "1000", next_sequence: `${nextSequence}` };
    const body = await json(request);
    const signed = voltra.parsePayment(JSON.stringify({ signature: "00".repeat(64), ...(body.payment ?? body) }));
    const id = url.searchParams.get("subject") === "void" ? await computeSpendId(network.id, { ...signed, payee: signed.payer, amount: 0n, reference: ZERO_REFERENCE }) : await voltra.computePaymentId(network.id, signed);
    nextSequence = Math.max(nextSequence, Number(signed.sequence) + 1);
    const isLost = isForgotten && Number(signed.sequence) === 0;
    if (isLost && !isArchive) return [202, { payment_id: id, status: "pending", forgotten: true }];
    if (isLost) await archiveRelease;
    return attestOutcome(id, isLost ? "refused" : "final", [...Array(10).keys()]);
  };
  const [client, storage] = [new voltra.Client({ network, gateways: await startGateways(context, [false, false, true].map(createHandler)) }), createStorage()];
  let wallet = await client.openWallet({ key: payer, storage });
  context.after(() => (releaseArchive(), wallet.close()));
  const sendPayment = (byte) => wallet.sendPayment({ ...sale, reference: byte.repeat(16) }, { timeoutMillis: 60_000 });
  await sendPayment("01");
  await wallet.close();
  [wallet, isForgotten] = [await client.openWallet({ key: payer, storage }), true];
  // The test ends the refutation, so that no assertion depends on its timeout.
  const { requests } = wallet.host;
  const runPaymentTask = requests.runPaymentTask.bind(requests);
  requests.runPaymentTask = async (task, ...parameters) => {
    const result = await runPaymentTask(task, ...parameters);
    return task.kind === "observe" && Number(task.signed.sequence) === 0 ? archiveRelease.then(() => ({ ...result, ended: { ...result.ended, status: "refused" } })) : result;
  };
  assert.ok(await Promise.race([sendPayment("02"), sleep(5000, false)]), "the purchase has waited for the archive");
  const repeat = sendPayment("01");
  setTimeout(releaseArchive, 50);
  await assert.rejects(repeat, { code: "confirmation_required" });
}));

test("KB1833: a purchase and a repeat wait for the refusal from a slow archive", async (context) => {
  let [nextSequence, isForgotten] = [0, false];
  const createHandler = (isArchive) => async (url, request) => {
    if (url.pathname.endsWith("/proof")) return proveAccounts([[payer.address, 1000n, BigInt(nextSequence)]])(url);
    if (request.method === "GET") return { network_id: network.id, balance: "1000", next_sequence: `${nextSequence}` };
    const body = await json(request);
    const signed = voltra.parsePayment(JSON.stringify({ signature: "00".repeat(64), ...(body.payment ?? body) }));
    const id = url.searchParams.get("subject") === "void" ? await computeSpendId(network.id, { ...signed, payee: signed.payer, amount: 0n, reference: ZERO_REFERENCE }) : await voltra.computePaymentId(network.id, signed);
    nextSequence = Math.max(nextSequence, Number(signed.sequence) + 1);
    const isLost = isForgotten && Number(signed.sequence) === 0;
    if (isLost && !isArchive) return [202, { payment_id: id, status: "pending", forgotten: true }];
    if (isLost) await sleep(500);
    return attestOutcome(id, isLost ? "refused" : "final", [...Array(10).keys()]);
  };
  const [client, storage] = [new voltra.Client({ network, gateways: await startGateways(context, [false, false, true].map(createHandler)) }), createStorage()];
  let wallet = await client.openWallet({ key: payer, storage });
  context.after(() => wallet.close());
  const sendPayment = (byte) => wallet.sendPayment({ ...sale, reference: byte.repeat(16) }, { timeoutMillis: 60_000 });
  await sendPayment("01");
  await wallet.close();
  [wallet, isForgotten] = [await client.openWallet({ key: payer, storage }), true];
  for (const byte of ["02", "01"]) await assert.rejects(sendPayment(byte), { code: "confirmation_required" });
});

test("KB10: a header without an account shows a distant last epoch", async (context) => {
  const serveProof = proveAccounts([[payer.address, 1000n, 0n]]);
  const gateways = await startGateways(context, [(url) => {
    if (url.pathname.includes("/accounts/")) return [503, { code: "overloaded" }];
    return url.pathname.endsWith("/proof") ? serveProof(url) : { network_id: network.id, payments: [] };
  }]);
  const wallet = await new voltra.Client({ network, gateways }).openWallet({ key: payer, storage: createStorage() });
  context.after(() => wallet.close());
  const request = { ...sale, expiresAt: Math.floor(Date.now() / 1000) + 600 };
  await assert.rejects(wallet.signPayment({ ...request, lastEpoch: 1000 }), { code: "last_epoch_too_far" });
  assert.equal((await wallet.signPayment({ ...request, lastEpoch: 270 })).ranged.lastEpoch, 270);
});

/** Returns a wallet that has paid a request with a last epoch, and the paths of the queries for sales since then. */
async function openUsedWallet(context) {
  const salePaths = [];
  const gateways = await startGateways(context, [async (url, request) => {
    if (url.pathname.includes("/sales/")) return salePaths.push(url.pathname), { payments: [] };
    if (url.pathname.endsWith("/proof")) return proveAccounts([[payer.address, 1000n, 0n]])(url);
    if (request.method === "GET") return { network_id: network.id, balance: "1000", next_sequence: "0" };
    const { void: _, ...body } = await json(request);
    return attestOutcome(await voltra.computePaymentId(network.id, voltra.parsePayment(JSON.stringify(body))), "final", [...Array(10).keys()]);
  }]);
  const wallet = await new voltra.Client({ network, gateways }).openWallet({ key: payer, storage: createStorage() });
  context.after(() => wallet.close());
  const createRequest = (byte) => ({ ...sale, amount: 1n, reference: byte.repeat(16), expiresAt: Math.floor(Date.now() / 1000) + 600, lastEpoch: 99 });
  await wallet.sendPayment(createRequest("01"));
  salePaths.length = 0;
  return { wallet, createRequest, salePaths };
}

test("KB2550: a used wallet signs a request with a last epoch without a search", async (context) => {
  const { wallet, createRequest, salePaths } = await openUsedWallet(context);
  await wallet.signPayment(createRequest("02"));
  assert.deepEqual(salePaths, []);
});

test("KB2551: concurrent purchases with a last epoch make no search", async (context) => {
  const { wallet, createRequest, salePaths } = await openUsedWallet(context);
  await Promise.all(["02", "03", "04"].map((byte) => wallet.sendPayment(createRequest(byte))));
  assert.deepEqual(salePaths, []);
});
