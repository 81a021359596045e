import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import * as voltra from "../dist/index.js";
import { formatAuthorizedVoid } from "../dist/void.js";
import { buildReceipt, network, payer, sale, startGateways } from "./fixture.js";

const { network_id: networkId, payments: vectors } = JSON.parse(readFileSync(new URL("../../../testdata/ranged_vectors.json", import.meta.url), "utf8"));
const payments = vectors.map(({ payment }) => voltra.parsePayment(JSON.stringify(payment)));
const importKey = (seed) => voltra.Key.importSeed(Buffer.from(seed, "hex"));

test("ranged payments have the published bytes, ID, request URI and void", async () => {
  for (const [index, vector] of vectors.entries()) {
    const parsed = payments[index];
    assert.equal(Buffer.from(voltra.encodePayment(networkId, parsed)).toString("hex"), vector.signed_bytes);
    assert.equal(await voltra.computePaymentId(networkId, parsed), vector.payment_id);
    assert.deepEqual(JSON.parse(voltra.formatPayment(parsed)), vector.payment);
    assert.equal(voltra.formatRequest(voltra.parseRequest(`${vector.request_uri}&label=Cafe`)), vector.request_uri);
    assert.deepEqual(JSON.parse(await formatAuthorizedVoid(parsed, vector.payment_id, await importKey(vector.payee_seed))), vector.payee_void);
  }
});

test("a request with last_epoch is signed without a sequence number, and can replace another", async (context) => {
  const [key, request] = [await importKey(vectors[0].seed), voltra.parseRequest(vectors[0].request_uri)];
  const replacing = await key.signPayment(networkId, request, { replaces: [payments[0]] });
  assert.equal(replacing.ranged.replaces, payments[1].ranged.replaces.slice(0, 48));
  await assert.rejects(key.signPayment(networkId, request, { replaces: Array(5).fill(payments[0]) }), /at most 4/);
  await assert.rejects(key.signPayment(networkId, { ...request, lastEpoch: undefined }), /requires a sequence/);
  context.mock.method(crypto, "getRandomValues", (array) => array.fill(payments[0].ranged.nonce));
  assert.deepEqual(await key.signPayment(networkId, request), payments[0]);
});

test("invalid ranged payments and requests are rejected", () => {
  for (const changes of [
    { kind: "capture" }, { kind: undefined }, { sequence: "0" }, { nonce: undefined }, { nonce: "65536" }, { nonce: 1 },
    { last_epoch: "0" }, { last_epoch: "9007199254740992" }, { replaces: "00" }, { replaces: "01".repeat(5 * 24) },
  ]) assert.throws(() => voltra.parsePayment(JSON.stringify({ ...vectors[0].payment, ...changes })), RangeError, JSON.stringify(changes));
  for (const suffix of ["&req-reusable=1", "&last_epoch=2", "x"]) assert.throws(() => voltra.parseRequest(vectors[0].request_uri + suffix), RangeError, suffix);
});

test("the receipt of a ranged rival refuses only the payment of its coin", async (context) => {
  const signPayment = (fields) => payer.signPayment(network.id, { ...sale, expiresAt: 4e9, ...fields });
  const rival = await signPayment({ lastEpoch: 99 });
  const receipt = buildReceipt(await voltra.computePaymentId(network.id, rival), 5);
  await voltra.verifyReceipt(network, rival, receipt, sale);
  await assert.rejects(voltra.verifyReceipt(network, rival, { ...receipt, sequence: "4" }, sale), { name: "InvalidReceiptError" });
  for (const [fields, name] of [[{ sequence: 5n }, "RefusedError"], [{ sequence: 4n }, "OutcomeUnknownError"], [{ sequence: 5n, lastEpoch: 98 }, "OutcomeUnknownError"]]) {
    const signed = await signPayment(fields);
    const claim = { payment_id: await voltra.computePaymentId(network.id, signed), status: "refused", rival: JSON.parse(voltra.formatPayment(rival)) };
    const gateways = await startGateways(context, [({ pathname }) => (pathname.endsWith("/receipt") ? receipt : claim)]);
    await assert.rejects(new voltra.Client({ network, gateways }).submitPayment(signed, sale, { timeoutMillis: name === "RefusedError" ? 60_000 : 1500 }), { name });
  }
});
