// These tests run in virtual time. fetch is a mock of three gateways of 2,000 validators, behind one link with a FIFO queue in each direction.
import assert from "node:assert/strict";
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { test } from "node:test";
import { waitMillis } from "../dist/http.js";
import { Client, Network } from "../dist/index.js";
import { computePaymentId } from "../dist/payment.js";
import { payer, sale } from "./fixture.js";
import { createStorage } from "./memory_storage.js";

const [FINALITY_MILLIS, SEGMENT_BYTES, SEGMENT_HEADER_BYTES, HTTP_HEADER_BYTES] = [900, 1400, 52, 200];
const keyPairs = Array.from({ length: 2000 }, () => generateKeyPairSync("ed25519", { publicKeyEncoding: { format: "jwk" } }));
const network = new Network({
  network_id: "11".repeat(32),
  attestation_thresholds: [{ prefix_length: 96, required_count: 61 }],
  parameters: { quorum: 1201 },
  validators: keyPairs.map(({ publicKey }) => ({ public_key: Buffer.from(publicKey.x, "base64url").toString("hex") })),
});
const computeHash = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

/** Returns 61 attestations with paths of 3 hashes, or 14 kB. */
function buildProof(paymentId, attestors) {
  const [epoch, sibling] = [Buffer.of(0, 0, 0, 0, 0, 0, 0, 7), Buffer.alloc(32)];
  let root = computeHash(Buffer.of(0), Buffer.from(paymentId, "hex"), Buffer.of(1), epoch);
  for (let level = 0; level < 3; level++) root = computeHash(Buffer.of(1), root, sibling);
  const digest = computeHash(Buffer.from("voltra/attestation/1"), Buffer.from(network.id, "hex"), root);
  const indexes = Array.from({ length: 61 }, (_, rank) => Buffer.from(attestors, "base64url").subarray(2 * rank, 2 * rank + 2));
  const parts = indexes.flatMap((index) => [index, epoch, Buffer.of(0, 0, 0, 8, 3), sibling, sibling, sibling, sign(null, digest, keyPairs[index.readUInt16BE()].privateKey)]);
  return Buffer.concat(parts).toString("base64");
}

/** Returns a function that advances the timers until its promise settles. No time passes during an operation of WebCrypto. */
function startVirtualTime(context) {
  let [nowMillis, operationCount] = [0, 0];
  const timers = new Set();
  context.mock.method(performance, "now", () => nowMillis);
  context.mock.method(globalThis, "clearTimeout", (timer) => timers.delete(timer));
  context.mock.method(globalThis, "clearInterval", (timer) => timers.delete(timer));
  for (const name of ["setTimeout", "setInterval"]) {
    context.mock.method(globalThis, name, (callback, millis = 0) => {
      const timer = { callback, dueMillis: nowMillis + Math.max(millis, 1), intervalMillis: name === "setInterval" ? millis : Infinity };
      return timers.add(timer), timer;
    });
  }
  for (const name of ["digest", "importKey", "sign", "verify"]) {
    const runOperation = crypto.subtle[name].bind(crypto.subtle);
    context.mock.method(crypto.subtle, name, (...parameters) => (operationCount++, runOperation(...parameters).finally(() => operationCount--)));
  }
  return async (promise) => {
    let isSettled = false;
    Promise.allSettled([promise]).then(() => (isSettled = true));
    for (await new Promise(setImmediate); !isSettled; await new Promise(setImmediate)) {
      if (operationCount > 0) continue;
      const timer = [...timers].reduce((first, other) => (other.dueMillis < first.dueMillis ? other : first));
      nowMillis = timer.dueMillis;
      if ((timer.dueMillis += timer.intervalMillis) === Infinity) timers.delete(timer);
      timer.callback();
    }
    return promise;
  };
}

/** Returns a function that measures a submission or, with finalityDelayMillis, a wait from the finality of its payment. */
function startTill(context, { kbitPerSecond = 64, roundTripMillis = 600, silentHost } = {}) {
  const runUntilSettled = startVirtualTime(context);
  const idleMillis = { up: 0, down: 0 };
  const enqueueSegment = (direction, byteCount) =>
    (idleMillis[direction] = Math.max(idleMillis[direction], performance.now()) + (8 * (byteCount + SEGMENT_HEADER_BYTES)) / kbitPerSecond) + roundTripMillis / 2;
  const waitUntil = async (millis, signal) => (await waitMillis(millis - performance.now(), signal), signal.throwIfAborted());
  let state;
  const serveRequest = async ({ pathname, searchParams }, isPost) => {
    const served = state;
    if (pathname === "/v1/status") return { network_id: network.id };
    if (isPost) served.finalMillis = Math.min(served.finalMillis, performance.now() + FINALITY_MILLIS);
    await waitMillis(Math.min(Number(searchParams.get("wait_ms")), served.finalMillis - performance.now() + 1));
    const isFinal = performance.now() >= served.finalMillis;
    const outcome = { payment_id: served.paymentId, status: isFinal ? "final" : "pending", epoch: 7 };
    if (isFinal && searchParams.has("attestors")) (served.proofCount++, (outcome.attestations = buildProof(served.paymentId, searchParams.get("attestors"))));
    if (!pathname.startsWith("/v1/sales")) return outcome;
    return { payments: isFinal ? [{ ...outcome, payer: payer.address, sequence: "0", expires_at: "2096-10-02T07:06:40Z" }] : [] };
  };
  context.mock.method(globalThis, "fetch", async (target, { signal, body = "" }) => {
    const [url, served] = [new URL(target), state];
    const countAbort = () => served.abortTimes.push(performance.now());
    signal.addEventListener("abort", countAbort);
    await waitUntil(url.host === silentHost ? 1e9 : enqueueSegment("up", target.length + body.length + HTTP_HEADER_BYTES), signal);
    const fields = await serveRequest(url, body !== "");
    const [content, segments, headerMillis] = [Buffer.from(JSON.stringify(fields)), [], enqueueSegment("down", HTTP_HEADER_BYTES)];
    for (let offset = 0; offset < content.length; offset += SEGMENT_BYTES) {
      const segment = content.subarray(offset, offset + SEGMENT_BYTES);
      segments.push([segment, enqueueSegment("down", segment.length)]);
    }
    await waitUntil(headerMillis, signal);
    signal.removeEventListener("abort", countAbort);
    const start = async (controller) => {
      for (const [segment, arrivalMillis] of segments) (await waitUntil(arrivalMillis, signal), controller.enqueue(segment));
      controller.close();
    };
    return new Response(new ReadableStream({ start }), { status: fields.status === "pending" ? 202 : 200 });
  });
  const client = new Client({ network, gateways: [0, 1, 2].map((index) => `https://gateway-${index}.invalid`) });
  return async (finalityDelayMillis) => {
    const signed = await payer.signPayment(network.id, { ...sale, sequence: 0n, expiresAt: 4e9 });
    const startMillis = performance.now() + (finalityDelayMillis ?? 0);
    state = { paymentId: await computePaymentId(network.id, signed), finalMillis: finalityDelayMillis ? startMillis : Infinity, proofCount: 0, abortTimes: [] };
    const options = { timeoutMillis: 30_000, onNotice() {} };
    await runUntilSettled(finalityDelayMillis ? client.waitForPayments(sale, options) : client.submitPayment(signed, sale, options));
    const latencyMillis = Math.round(performance.now() - startMillis);
    const earlyAbortCount = state.abortTimes.filter((millis) => millis < performance.now()).length;
    await runUntilSettled(waitMillis(5000));
    context.diagnostic(`latency ${latencyMillis} ms, ${state.proofCount} proofs`);
    return { latencyMillis, proofCount: state.proofCount, earlyAbortCount };
  };
}

function assertSingleProof({ latencyMillis, proofCount }, limitMillis) {
  assert.ok(latencyMillis <= limitMillis && proofCount === 1, `${proofCount} proofs in ${latencyMillis} ms, expected 1 in ${limitMillis} ms`);
}

test("a submission on a slow link fetches one proof", async (context) => {
  const measureSale = startTill(context);
  for (let index = 0; index < 3; index++) assertSingleProof(await measureSale(), 4000);
});

test("a wait on a slow link fetches one proof, also at the end of a slice", async (context) => {
  const measureSale = startTill(context);
  for (const finalityDelayMillis of [1000, 3200]) assertSingleProof(await measureSale(finalityDelayMillis), 4000 - FINALITY_MILLIS);
});

test("a silent gateway on a slow link loses the proof lease", async (context) => {
  const measureSale = startTill(context, { silentHost: "gateway-0.invalid" });
  for (const limitMillis of [7000, 4000]) assertSingleProof(await measureSale(), limitMillis);
});

test("a silent gateway on a fast link delays no first payment", async (context) => {
  const { latencyMillis } = await startTill(context, { kbitPerSecond: 100_000, roundTripMillis: 60, silentHost: "gateway-0.invalid" })();
  assert.ok(latencyMillis < FINALITY_MILLIS + 90, `${latencyMillis} ms`);
});

test("a client detects a slow link with a short round trip", async (context) => {
  const measureSale = startTill(context, { roundTripMillis: 60 });
  await measureSale();
  await measureSale();
  assertSingleProof(await measureSale(), 4000);
});

test("a lookup that takes over a second keeps its connection", async (context) => {
  assert.equal((await startTill(context, { kbitPerSecond: 1000, roundTripMillis: 1200 })()).earlyAbortCount, 0);
});

test("a receipt on a slow link is downloaded once at a time, and outlasts the timeout of a request", async (context) => {
  const runUntilSettled = startVirtualTime(context);
  const startTimes = [];
  context.mock.method(globalThis, "fetch", async (target, { signal }) => {
    const isReceipt = target.endsWith("/receipt");
    if (isReceipt) startTimes.push(performance.now());
    await waitMillis(isReceipt ? 14_000 : 600, signal);
    signal.throwIfAborted();
    return Response.json({ network_id: network.id, header: "" });
  });
  const client = new Client({ network, gateways: [0, 1, 2].map((index) => `https://gateway-${index}.invalid`) });
  await assert.rejects(runUntilSettled(client.fetchReceipt("00".repeat(32), { timeoutMillis: 15_500 })), { name: "OutcomeUnknownError", message: /^(?!.*(in time|abort))/ });
  assert.deepEqual(startTimes.map((millis) => Math.floor(millis / 1000)), [0, 14]);
});

test("a captive portal is not a gateway", async (context) => {
  const runUntilSettled = startVirtualTime(context);
  const signed = await payer.signPayment(network.id, { ...sale, sequence: 0n, expiresAt: 4e9 });
  const { mock } = context.mock.method(globalThis, "fetch");
  for (const page of ["<p>Sign in</p>", '{"status": "pending"}']) {
    mock.mockImplementation(async () => new Response(page));
    const client = new Client({ network, gateways: ["https://gateway.invalid"] });
    await assert.rejects(runUntilSettled(client.submitPayment(signed, sale)), /captive portal/);
    await assert.rejects(runUntilSettled(client.waitForPayments(sale)), /captive portal/);
  }
});

test("KB2425: a wallet that signs nothing names the error of a gateway, and each call names a TLS failure", async (context) => {
  const runUntilSettled = startVirtualTime(context);
  const request = { ...sale, expiresAt: Math.floor(Date.now() / 1000) + 300 };
  const signed = await payer.signPayment(network.id, { ...request, sequence: 0n });
  const { mock } = context.mock.method(globalThis, "fetch");
  const rejectCertificate = () => Promise.reject(new TypeError("fetch failed", { cause: { code: "CERT_NOT_YET_VALID" } }));
  for (const [respond, expected] of [[async () => new Response("<p>Sign in</p>"), /captive portal/], [rejectCertificate, /CERT_NOT_YET_VALID/]]) {
    mock.mockImplementation(respond);
    const client = new Client({ network, gateways: ["https://gateway.invalid"] });
    const wallet = await client.openWallet({ key: payer, storage: createStorage() });
    await assert.rejects(runUntilSettled(wallet.sendPayment(request)), { code: "sequence_unknown", message: expected });
    await assert.rejects(runUntilSettled(wallet.sendPayment({ ...request, minAmount: 1n, lastEpoch: 10 })), { code: "confirmation_required", message: expected });
    await runUntilSettled(wallet.close());
    await assert.rejects(runUntilSettled(client.submitPayment(signed, sale)), expected);
    await assert.rejects(runUntilSettled(client.waitForPayments(sale)), expected);
  }
});
