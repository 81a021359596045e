import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, computePaymentId } from "../dist/index.js";
import { attestOutcome, buildReceipt, network, payer, sale, startGateways } from "./fixture.js";

/** Each behavior lists the sequence numbers of the payments that the gateway reports, and the amount that it gets attested. */
const behaviors = { honest: [[0n, 1n], 350n], hideBoth: [[], 350n], hideSecond: [[0n], 350n], attestSmaller: [[0n, 1n], 1n], stall: undefined, slowProof: [[0n, 1n], 350n] };
Object.assign(behaviors, { distantSlowProof: behaviors.honest, lateHideSecond: behaviors.hideSecond, withholdProof: behaviors.honest, paidOnOtherNetwork: behaviors.honest, retractSecond: behaviors.honest, rejectFirst: behaviors.honest });

async function startClient(context, names, options) {
  const [proofRequests, saleWaits, statusRequests] = [[], [], []];
  let hasRejected = false;
  const server = createServer(async (request, response) => {
    const { pathname, searchParams } = new URL(request.url, "http://localhost");
    const [, , name, , route] = pathname.split("/");
    if (name === "otherNetwork" && route === "status") return void response.end(JSON.stringify({ network_id: "00" }));
    if (name === "paidOnOtherNetwork" && route === "status") return void setTimeout(() => response.end(JSON.stringify({ network_id: "00" })), 300);
    if (route === "status") statusRequests.push(name);
    if (route === "sales") saleWaits.push(searchParams.get("wait_ms"));
    if (!behaviors[name]) return;
    if (name === "rejectFirst" && route === "sales" && !hasRejected) return (hasRejected = true), void response.writeHead(429).end(JSON.stringify({ code: "overloaded" }));
    if (route !== "sales") return void response.writeHead(route === "status" ? 200 : 404).end(JSON.stringify({ network_id: network.id }));
    const [[sequences, amount], payments] = [behaviors[name], []];
    const attestors = [...Buffer.from(searchParams.get("attestors") ?? "", "base64url")].filter((_, index) => index % 2);
    if (attestors.length > 0) proofRequests.push(name);
    if (name === "slowProof" && attestors.length > 0) await sleep(1500);
    if (name === "distantSlowProof") await sleep(attestors.length > 0 ? 2500 : 300);
    if (name === "withholdProof" && attestors.length > 0) return;
    if (name === "lateHideSecond") await sleep(600);
    for (const sequence of sequences) {
      const id = await computePaymentId(name === "paidOnOtherNetwork" ? "00".repeat(32) : network.id, { ...sale, amount, payer: payer.address, sequence, expiresAt: 0 });
      const claim = { ...attestOutcome(id, "final", attestors)[1], payer: payer.address, sequence: `${sequence}`, expires_at: "1970-01-01T00:00:00Z" };
      if (!searchParams.get("known")?.includes(id)) payments.push(claim);
    }
    if (name === "retractSecond" && attestors.length > 0) await sleep(4000).then(() => payments.pop());
    response.end(JSON.stringify({ payments }));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => (server.closeAllConnections(), server.close()));
  const gateways = names.map((name, index) => `http://127.0.0.1:${server.address().port}/${index}/${name}`);
  return { client: new Client({ network, gateways, ...options }), proofRequests, saleWaits, statusRequests };
}

for (const faulty of ["stall", "hideBoth", "hideSecond", "attestSmaller"]) {
  test(`a watch gets both payments once although the first gateway does ${faulty}`, async (context) => {
    const { client } = await startClient(context, [faulty, "honest", "honest"]);
    for (let repetition = 0; repetition < 2; repetition++) {
      const [sequences, controller] = [[], new AbortController()];
      const recordPayment = ({ payment }) => sequences.push(payment.sequence) === 2 && controller.abort();
      const received = await client.watchPayments(sale, recordPayment, { signal: controller.signal, timeoutMillis: 60_000 });
      assert.deepEqual(sequences.sort(), [0n, 1n]);
      assert.ok(received.every(({ payment, isVerified }) => payment.amount === sale.amount && isVerified));
    }
  });
}

test("a wait returns all payments of an answer, and later waits ask one gateway for attestations first", async (context) => {
  const { client, proofRequests } = await startClient(context, ["hideBoth", "honest"]);
  assert.equal((await client.waitForPayments(sale, { timeoutMillis: 60_000 })).length, 2);
  const earlierCount = proofRequests.length;
  assert.equal((await client.waitForPayments(sale, { timeoutMillis: 60_000 })).length, 2);
  assert.deepEqual([...new Set(proofRequests.slice(earlierCount))], ["honest"]);
});

test("a watch proves a second payment that only a slow gateway reports", async (context) => {
  for (const names of [["hideSecond", "slowProof"], ["distantSlowProof", "lateHideSecond"], ["hideSecond", "hideSecond", "slowProof"]]) {
    const [{ client }, controller] = [await startClient(context, names), new AbortController()];
    const received = await client.watchPayments(sale, ({ payment }) => payment.sequence === 1n && controller.abort(), { signal: controller.signal, timeoutMillis: 60_000 });
    assert.equal(received.length, 2);
  }
});

test("an unproven claim delays no wait, whose result is marked as not complete", async (context) => {
  for (const faulty of ["withholdProof", "retractSecond"]) {
    const { client } = await startClient(context, ["lateHideSecond", "lateHideSecond", faulty]);
    const startMillis = performance.now();
    const received = await client.waitForPayments(sale, { timeoutMillis: 60_000 });
    assert.ok(performance.now() - startMillis < 3900);
    assert.deepEqual([received.length, received.isComplete], [1, false]);
  }
});

test("in a browser, waits hold three connections of a gateway without TLS", async (context) => {
  const { client, saleWaits } = await startClient(context, ["stall"]);
  globalThis.isSecureContext = false;
  context.after(() => delete globalThis.isSecureContext);
  const controller = new AbortController();
  const waits = Array.from({ length: 8 }, () => assert.rejects(client.waitForPayments(sale, { signal: controller.signal, timeoutMillis: 60_000 })));
  while (saleWaits.length < 8) await sleep(10);
  controller.abort();
  await Promise.all(waits);
  assert.equal(saleWaits.slice(0, 8).filter((millis) => millis !== "0").length, 3);
});

test("a timeout beyond the range of a timer does not end a wait at once", async (context) => {
  const { client } = await startClient(context, ["honest"]);
  for (const timeoutMillis of [Infinity, 2 ** 31]) assert.equal((await client.waitForPayments(sale, { timeoutMillis })).length, 2);
});

test("a wait that is shorter than one request names a gateway of another network", async (context) => {
  const { client } = await startClient(context, ["otherNetwork"]);
  await assert.rejects(client.waitForPayments(sale, { timeoutMillis: 2000 }), { name: "NoPaymentError", message: /serves the network 00/ });
});

test("a wait accepts the payments of a trusted gateway only for its own network", async (context) => {
  const startWait = async (name) => (await startClient(context, [name], { trustGateways: true })).client.waitForPayments(sale, { timeoutMillis: 3000 });
  assert.equal((await startWait("honest")).length, 2);
  await assert.rejects(startWait("paidOnOtherNetwork"), { name: "NoPaymentError", message: /serves the network 00/ });
});

test("a wait accepts no forgery, and no sale without a reference", async (context) => {
  const { client } = await startClient(context, ["attestSmaller"]);
  await assert.rejects(client.waitForPayments(sale, { timeoutMillis: 500 }), { name: "NoPaymentError" });
  await assert.rejects(client.waitForPayments({ ...sale, reference: "0".repeat(32) }), RangeError);
});

for (const fanout of [1, 2, 3]) {
  test(`short waits with a fanout of ${fanout} do not all go to the same silent gateways`, async (context) => {
    const { client } = await startClient(context, [...Array(fanout).fill("stall"), "honest", "honest", "honest"]);
    let received = [];
    for (let count = 0; count < 20 && received.length === 0; count++) received = await client.waitForPayments(sale, { fanout, timeoutMillis: 1000 }).catch(() => []);
    assert.notEqual(received.length, 0);
  });
}

test("a first wait passes four silent gateways before their slices end", async (context) => {
  const { client } = await startClient(context, [...Array(4).fill("stall"), "honest"]);
  assert.notEqual((await client.waitForPayments(sale, { timeoutMillis: 4900 })).length, 0);
});

// KB1700
test("a wait keeps a request at an overloaded gateway beside silent ones", async (context) => {
  const { client } = await startClient(context, ["rejectFirst", ...Array(6).fill("stall")]);
  assert.notEqual((await client.waitForPayments(sale, { timeoutMillis: 4900 })).length, 0);
});

test("the network check of a silent gateway does not hold a second connection in each call", async (context) => {
  const { client, statusRequests } = await startClient(context, ["stall"]);
  for (let repetition = 0; repetition < 2; repetition++) {
    await assert.rejects(client.waitForPayments(sale, { timeoutMillis: 300 }));
    await assert.rejects(client.getUnverifiedAccount(sale.payee, { timeoutMillis: 300 }));
  }
  assert.ok(statusRequests.length <= 1, `${statusRequests.length} requests for the status`);
});

test("the network check recovers on a link that allows one round trip in each call", async (context) => {
  const server = createServer((request, response) => {
    const account = { address: sale.payee, balance: "350", next_sequence: "0", checkpoint: 1 };
    setTimeout(() => response.end(JSON.stringify(request.url === "/v1/status" ? { network_id: network.id } : account)), 1000);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => (server.closeAllConnections(), server.close()));
  const client = new Client({ network, gateways: [`http://127.0.0.1:${server.address().port}`] });
  await assert.rejects(client.getUnverifiedAccount(sale.payee, { timeoutMillis: 300 }));
  await client.getUnverifiedAccount(sale.payee, { timeoutMillis: 1900 }).catch(() => {});
  assert.equal((await client.getUnverifiedAccount(sale.payee, { timeoutMillis: 1900 })).balance, 350n);
});

test("the forged proofs of a gateway are paced across waits", async (context) => {
  const { client } = await startClient(context, ["attestSmaller"]);
  const { mock } = context.mock.method(network, "verifyAttestations");
  await Promise.all(Array.from({ length: 30 }, () => assert.rejects(client.waitForPayments(sale, { timeoutMillis: 3000 }))));
  assert.ok(mock.callCount() < 100, `${mock.callCount()} verifications`);
});

test("KB2005: a wait reports each old payment of one answer", async (context) => {
  const payments = [0n, 1n].map((sequence) => ({ ...sale, payer: payer.address, sequence, expiresAt: 4e9 }));
  const ids = await Promise.all(payments.map((payment) => computePaymentId(network.id, payment)));
  const claims = ids.map((id, index) => ({ payer: payer.address, sequence: `${index}`, amount: "350", expires_at: "2096-10-02T07:06:40Z", payment_id: id, epoch: 7 }));
  const gateways = await startGateways(context, [({ pathname }) => {
    if (pathname.endsWith("/receipt")) return buildReceipt(ids.find((id) => pathname.includes(id)), 0);
    return pathname.includes("/sales/") ? { payments: claims } : { network_id: network.id };
  }]);
  assert.deepEqual((await new Client({ network, gateways }).waitForPayments(sale)).map(({ paymentId }) => paymentId), ids);
});

test("the forged receipts of a gateway are paced across waits", async (context) => {
  let receiptCount = 0;
  const claim = { payer: payer.address, sequence: "0", amount: "350", expires_at: "2096-10-02T07:06:40Z", epoch: 7 };
  const gateways = await startGateways(context, [({ pathname }) => {
    if (pathname.endsWith("/receipt")) return receiptCount++, buildReceipt("00".repeat(32), 0);
    return pathname.includes("/sales/") ? { payments: [claim] } : { network_id: network.id };
  }]);
  const client = new Client({ network, gateways });
  await Promise.all(Array.from({ length: 30 }, () => assert.rejects(client.waitForPayments(sale, { timeoutMillis: 3000 }))));
  assert.ok(receiptCount < 100, `${receiptCount} receipts`);
});

test("KB2306: a receipt proves a payment to a device whose clock is 8 days ahead", async (context) => {
  const signed = await payer.signPayment(network.id, { ...sale, sequence: 0n, expiresAt: 4e9 });
  const id = await computePaymentId(network.id, signed);
  const claim = { payer: payer.address, sequence: "0", amount: "350", expires_at: "2096-10-02T07:06:40Z", payment_id: id, status: "final", epoch: 7 };
  const gateways = await startGateways(context, [({ pathname }) => {
    if (pathname.endsWith("/receipt")) return buildReceipt(id, 0);
    return pathname.includes("/sales/") ? { payments: [claim] } : { network_id: network.id, ...(pathname.endsWith("/payments") && claim) };
  }]);
  context.mock.method(network, "acceptsAttestations", () => false);
  const client = new Client({ network, gateways });
  assert.equal((await client.submitPayment(signed, sale)).status, "final");
  assert.equal((await client.waitForPayments(sale))[0].paymentId, id);
});
