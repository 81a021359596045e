import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Key, RefusedError, computePaymentId, createSecret, deriveReference, parsePayment } from "../dist/index.js";
import { attestOutcome, network, payer, sale } from "./fixture.js";

const signed = await payer.signPayment(network.id, { ...sale, sequence: 0n, expiresAt: 4e9 });
const paymentId = await computePaymentId(network.id, signed);

const behaviors = {
  honest: (id, attestors) => attestOutcome(id, "final", attestors),
  refuse: (id, attestors) => attestOutcome(id, "refused", attestors),
  forge: (id) => attestOutcome(id, "final", [0, 1, 2, 1, 0]),
  stall: () => new Promise(() => {}),
  decline: () => [422, { code: "insufficient_funds" }],
  unfunded: (id, attestors, { route }) => (route === "voids" ? attestOutcome(id, "refused", attestors) : behaviors.decline()),
  toppedUp: (id, attestors, { route }) => (route === "voids" ? attestOutcome(id, "final", attestors) : behaviors.decline()),
  forgeRefusal: (id) => attestOutcome(id, "refused", [0, 1]),
  contested: (id, attestors, { method }) => (method === "GET" ? [202, { payment_id: id, status: "pending", contested: true }] : behaviors.stall()),
  behindGap: (id, attestors, { method }) => (method === "GET" ? [202, { payment_id: id, status: "pending", behind_gap: true }] : behaviors.stall()),
  expired: () => [422, { code: "expired" }, { date: new Date(Date.now() + 600_000).toUTCString() }],
  invalidSignature: () => [400, { code: "invalid_signature" }],
  otherNetwork: (id) => (id ? behaviors.invalidSignature() : [200, {}]),
  busy: () => [429, { code: "overloaded" }],
  firstLine: (id, attestors, { lineIndex }) => (lineIndex === 0 ? behaviors.honest(id, attestors) : behaviors.busy()),
  proxyError: () => [503, {}],
  garbage: () => [200, null],
};

/** Starts one loopback server whose paths are the named gateways. */
async function startClient(context, names, options = {}) {
  const [requests, voids] = [[], []];
  const server = createServer(async (request, response) => {
    const url = new URL(request.url, "http://localhost");
    const [[, , name, , route], body] = [url.pathname.split("/"), await text(request)];
    if (route === "status") return void response.end(JSON.stringify({ network_id: name === "otherNetwork" ? "22".repeat(32) : network.id }));
    const attestors = [...Buffer.from(url.searchParams.get("attestors") ?? "", "base64url")].filter((_, index) => index % 2);
    if (url.pathname.endsWith("/batch")) {
      requests.push(`${name} batch`);
      for (const [lineIndex, line] of body.trim().split("\n").entries()) {
        const id = await computePaymentId(network.id, parsePayment(line));
        const [status, value] = await behaviors[name](id, attestors, { route, method: request.method, lineIndex });
        response.write(`${JSON.stringify(status < 300 ? value : { payment_id: id, problem: { status, ...value } })}\n`);
      }
      return void response.end();
    }
    if (route === "voids") voids.push(JSON.parse(body));
    const payment = body && parsePayment(route === "voids" ? JSON.stringify(voids.at(-1).payment) : body);
    requests.push(name);
    const [status, value, headers] = await behaviors[name](body && (await computePaymentId(network.id, payment)), attestors, { route, method: request.method });
    response.writeHead(status, headers).end(JSON.stringify(value));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => (server.closeAllConnections(), server.close()));
  const gateways = names.split(" ").map((name, index) => `http://127.0.0.1:${server.address().port}/${index}/${name}`);
  return { client: new Client({ network, gateways, ...options }), requests, voids };
}

describe("submitPayment", { concurrency: true }, () => {
  for (const names of ["honest", "stall stall stall honest", "decline decline decline invalidSignature otherNetwork honest", "forge decline garbage busy proxyError honest"]) {
    test(`is final through: ${names}`, async (context) => {
      const { client } = await startClient(context, names);
      const { gateway, ...result } = await client.submitPayment(signed, sale);
      assert.deepEqual(result, { paymentId, status: "final", epoch: 7, isVerified: true, isRepeat: false, isRepeatVerified: false });
      assert.match(gateway, /honest$/);
    });
  }
  for (const [names, name, options] of [
    ["forge refuse", "RefusedError"],
    ["unfunded", "DeclinedError"],
    ["busy decline unfunded", "DeclinedError"],
    ["decline", "OutcomeUnknownError", { timeoutMillis: 1000 }],
    ["busy decline", "OutcomeUnknownError", { timeoutMillis: 1000 }],
    ["decline decline", "OutcomeUnknownError", { timeoutMillis: 1000 }],
    ["forgeRefusal invalidSignature", "OutcomeUnknownError", { timeoutMillis: 1000 }],
    ["stall decline decline", "OutcomeUnknownError", { timeoutMillis: 1000 }],
    ["proxyError decline decline", "OutcomeUnknownError", { timeoutMillis: 1000 }],
    ["forge", "OutcomeUnknownError", { timeoutMillis: 1000 }],
    ["stall", "OutcomeUnknownError", { timeoutMillis: 3_600_000, signal: AbortSignal.timeout(500) }],
  ]) {
    test(`throws ${name} through: ${names}`, async (context) => {
      const { client } = await startClient(context, names);
      await assert.rejects(client.submitPayment(signed, sale, options), { name, paymentId });
    });
  }

  test("reports a decline as a notice, and as not paid only after its void", async (context) => {
    const { client, voids } = await startClient(context, "unfunded unfunded");
    const notices = [];
    const error = await client.submitPayment(signed, sale, { onNotice: (notice) => notices.push(notice) }).catch((thrown) => thrown);
    assert.ok(error instanceof RefusedError);
    assert.equal(error.code, "insufficient_funds");
    assert.deepEqual(notices, [{ paymentId, kind: "declined", code: "insufficient_funds" }]);
    assert.equal(voids[0].authority, "unpayable");
  });

  test("is final if a top-up precedes the void", async (context) => {
    const { client } = await startClient(context, "toppedUp");
    assert.equal((await client.submitPayment(signed, sale)).status, "final");
  });

  test("reports a rival while the submission waits", async (context) => {
    const { client } = await startClient(context, "contested");
    const [controller, notices] = [new AbortController(), []];
    const onNotice = (notice) => (notices.push(notice), controller.abort());
    await assert.rejects(client.submitPayment(signed, sale, { onNotice, signal: controller.signal }), { name: "OutcomeUnknownError" });
    assert.deepEqual(notices, [{ paymentId, kind: "contested" }]);
  });

  test("reports a sequence gap, and sends no void for it", async (context) => {
    const { client, voids } = await startClient(context, "behindGap");
    const [controller, notices, code] = [new AbortController(), [], "earlier_payment_pending"];
    const onNotice = (notice) => (notices.push(notice), controller.abort());
    await assert.rejects(client.submitPayment(signed, sale, { onNotice, signal: controller.signal }), { name: "OutcomeUnknownError", code });
    assert.deepEqual([notices, voids], [[{ paymentId, kind: "declined", code }], []]);
  });

  test("ends without a refusal for a signature that is invalid here too", async (context) => {
    const { client } = await startClient(context, "invalidSignature");
    await assert.rejects(client.submitPayment({ ...signed, sequence: 1n }, sale), { name: "OutcomeUnknownError", code: "invalid_signature" });
  });

  for (const [names, message] of [["expired", /clock of this device is (59|60)\d s behind/], ["otherNetwork", /serves the network 2222/]]) {
    test(`names the cause through: ${names}`, async (context) => {
      const { client } = await startClient(context, names);
      await assert.rejects(client.submitPayment(signed, sale, { timeoutMillis: 2000 }), { name: "OutcomeUnknownError", message });
    });
  }

  test("sends nothing for another sale", async (context) => {
    const { client, requests } = await startClient(context, "honest");
    for (const change of [{ payee: payer.address }, { amount: 351n }, { reference: "00".repeat(16) }]) {
      await assert.rejects(client.submitPayment(signed, { ...sale, ...change }), { name: "SaleMismatchError" });
    }
    assert.deepEqual(requests, []);
  });

  test("replaces a gateway that stalls", async (context) => {
    const { client, requests } = await startClient(context, "stall honest");
    for (let count = 0; count < 10; count++) await client.submitPayment(signed, sale);
    assert.ok(requests.filter((name) => name === "stall").length < 5, requests.join());
  });

  test("moves a stranded payment to a gateway that a later payment proves", async (context) => {
    const { client, requests } = await startClient(context, "stall stall stall stall honest");
    const options = { timeoutMillis: 4000 }; // It ends before a stalled request times out.
    const stranded = client.submitPayment(signed, sale, options);
    while (requests.length < 4) await sleep(10);
    for (const result of await Promise.all([stranded, client.submitPayment(signed, sale, options)])) assert.match(result.gateway, /honest$/);
  });

  test("needs no evidence from a trusted gateway", async (context) => {
    const { client } = await startClient(context, "forge", { trustGateways: true });
    assert.equal((await client.submitPayment(signed, sale)).isVerified, false);
  });
});

describe("cancelPayment", { concurrency: true }, () => {
  test("ends with the verified outcome, and the payer's void has no signature of the payment", async (context) => {
    const refusing = await startClient(context, "forge refuse");
    await assert.rejects(refusing.client.cancelPayment(signed, payer), { name: "RefusedError" });
    assert.match(refusing.voids[0].payment.signature, /^0{128}$/);
    const { client } = await startClient(context, "forgeRefusal honest");
    assert.equal((await client.cancelPayment(signed, await Key.deriveTestWallet(1))).status, "final");
  });

  test("sends nothing without authority", async (context) => {
    const { client, requests, voids } = await startClient(context, "refuse");
    for (const authority of [await Key.deriveTestWallet(2), { secret: createSecret() }]) await assert.rejects(client.cancelPayment(signed, authority), RangeError);
    assert.deepEqual(requests, []);
    const secret = createSecret();
    const cancellable = await payer.signPayment(network.id, { ...signed, reference: await deriveReference(secret) });
    await assert.rejects(client.cancelPayment(cancellable, { secret }), { name: "RefusedError" });
    assert.equal(voids[0].authority, "reference_key");
  });
});

describe("submitBatch", { concurrency: true }, () => {
  const options = { timeoutMillis: 60_000 };
  const signEntries = (count) => Promise.all(Array.from({ length: count }, async (_, index) =>
    ({ signed: await payer.signPayment(network.id, { ...sale, sequence: BigInt((index * 37) % count), expiresAt: 4e9 }), sale })));

  for (const [names, count] of [["honest", 70], ["firstLine", 3], ["firstLine honest", 64], ["stall forge decline garbage busy honest", 3]]) {
    test(`verifies each of ${count} shuffled payments through: ${names}`, async (context) => {
      const [{ client, requests }, entries] = [await startClient(context, names), await signEntries(count)];
      const results = await client.submitBatch(entries, options);
      const expected = await Promise.all(entries.map(async ({ signed }) => [await computePaymentId(network.id, signed), "final", true]));
      assert.deepEqual(results.map(({ value }) => [value?.paymentId, value?.status, value?.isVerified]), expected);
      if (names === "honest") assert.deepEqual(new Set(requests), new Set(["honest batch"]));
    });
  }
  for (const [names, name, timeoutMillis] of [["unfunded", "DeclinedError", 60_000], ["forge refuse", "RefusedError", 60_000], ["forge", "OutcomeUnknownError", 1000], ["busy", "OutcomeUnknownError", 1000]]) {
    test(`gives each payment its own error through: ${names}`, async (context) => {
      const { client } = await startClient(context, names);
      const results = await client.submitBatch([{ signed, sale: { ...sale, amount: 1n } }, { signed, sale }], { timeoutMillis });
      assert.deepEqual(results.map(({ reason }) => reason?.name), ["SaleMismatchError", name]);
    });
  }
});
