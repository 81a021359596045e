import assert from "node:assert/strict";
import { createHash, createPublicKey, verify } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Network, parsePayment, verifyReceipt } from "../dist/index.js";
import { verifyByZip215 } from "../dist/zip215.js";
import { startGateways } from "./fixture.js";

const vectors = JSON.parse(readFileSync(new URL("../../../testdata/vectors.json", import.meta.url), "utf8"));
const network = new Network({ ...vectors.genesis, attestation_thresholds: [{ prefix_length: 10, required_count: 3 }] });
const { receipt } = vectors.receipt;
const payment = parsePayment(JSON.stringify(vectors.receipt.payment));

function flipBit(base64, byteIndex) {
  const bytes = Buffer.from(base64, "base64");
  bytes[byteIndex] ^= 1;
  return bytes.toString("base64");
}

test("the published receipt proves its payment, and no changed one does", async () => {
  await verifyReceipt(network, payment, receipt, payment);
  await assert.rejects(verifyReceipt(network, payment, receipt, { ...payment, amount: 1n }), { name: "SaleMismatchError" });
  await assert.rejects(verifyReceipt(network, { ...payment, sequence: 1n }, receipt, payment), { name: "InvalidReceiptError" });
  const changes = [{ epoch: 8 }, { leaf_index: 0 }, { leaf_index: 1.5 }, { path: receipt.path.slice(1) }, { path: null }, { header: "" }, { certificate: 5 }];
  for (const [field, step] of [["header", 1], ["certificate", 7]]) {
    for (let index = 0; index < Buffer.from(receipt[field], "base64").length; index += step) changes.push({ [field]: flipBit(receipt[field], index) });
  }
  for (const change of changes) {
    await assert.rejects(verifyReceipt(network, payment, { ...receipt, ...change }, payment), { name: "InvalidReceiptError" }, JSON.stringify(change));
  }
  const stricterNetwork = new Network({ ...vectors.genesis, parameters: { quorum: vectors.genesis.parameters.quorum + 1 } });
  await assert.rejects(verifyReceipt(stricterNetwork, payment, receipt, payment), /quorum/);
});

test("a lookup waits for a valid receipt, past faulty gateways", async (context) => {
  let lateRequestCount = 0;
  const server = createServer((request, response) => {
    const name = request.url.split("/")[1];
    if (name === "stall") return;
    if (request.url.endsWith("/status")) return void response.end(JSON.stringify({ network_id: network.id }));
    if (name === "late" && lateRequestCount++ === 0) return void response.writeHead(404).end('{"code":"receipt_not_found"}');
    response.end(JSON.stringify(name === "forge" ? { ...receipt, leaf_index: 0 } : receipt));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => (server.closeAllConnections(), server.close()));
  const createClient = (...names) => new Client({ network, gateways: names.map((name, index) => `http://127.0.0.1:${server.address().port}/${name}/${index}`) });

  const client = createClient("stall", "forge", "forge", "late");
  const { gateway, ...result } = await client.lookUpPayment(receipt.payment_id.toUpperCase());
  assert.deepEqual(result, { paymentId: receipt.payment_id, status: "final", epoch: receipt.epoch, isVerified: true, isRepeat: false, isRepeatVerified: false });
  assert.match(gateway, /late/);
  assert.deepEqual(await createClient("late").fetchReceipt(receipt.payment_id), receipt);
  await assert.rejects(createClient("forge").lookUpPayment(receipt.payment_id, { timeoutMillis: 700 }), { name: "OutcomeUnknownError" });
});

test("a submission accepts an old outcome with the receipt of the payment or of a rival", async (context) => {
  let answer;
  const server = createServer((request, response) => response.end(JSON.stringify(request.url.endsWith("/receipt") ? answer.receipt : answer.claim))).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => (server.closeAllConnections(), server.close()));
  const submitPayment = (status, rival, servedReceipt) => {
    answer = { claim: { payment_id: receipt.payment_id, status, epoch: 1, rival }, receipt: servedReceipt };
    return new Client({ network, gateways: [`http://127.0.0.1:${server.address().port}`] }).submitPayment(payment, payment, { timeoutMillis: 1000 });
  };
  assert.equal((await submitPayment("final", undefined, receipt)).epoch, receipt.epoch);
  for (const vector of vectors.receipt.rivals) {
    const expected = vector.refuses ? { name: "RefusedError", reason: "conflict" } : { name: "OutcomeUnknownError" };
    await assert.rejects(submitPayment("refused", vector.rival, vector.receipt), expected);
  }
  const [first, second] = vectors.receipt.rivals;
  await assert.rejects(submitPayment("refused", first.rival, second.receipt), { name: "OutcomeUnknownError" });
  await assert.rejects(submitPayment("refused", undefined, receipt), { name: "OutcomeUnknownError" });
  await assert.rejects(submitPayment("final", undefined, first.receipt), { name: "OutcomeUnknownError" });
});

test("a submission asks for the receipt if a claim has too few attestations", async (context) => {
  const attestations = Buffer.concat([Buffer.of(0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 1, 0), Buffer.alloc(64)]).toString("base64");
  const claim = { payment_id: receipt.payment_id, status: "final", epoch: 1, attestations };
  const gateways = await startGateways(context, [({ pathname }) => (pathname.endsWith("/receipt") ? receipt : claim)]);
  assert.equal((await new Client({ network, gateways }).submitPayment(payment, payment, { timeoutMillis: 3000 })).epoch, receipt.epoch);
});

test("KB2513: a submission waits for a receipt that takes over a second", async (context) => {
  const claim = { payment_id: receipt.payment_id, status: "final", epoch: 1 };
  const gateways = await startGateways(context, [({ pathname }) => (pathname.endsWith("/receipt") ? sleep(1100, receipt) : claim)]);
  assert.equal((await new Client({ network, gateways }).submitPayment(payment, payment)).epoch, receipt.epoch);
});

test("ZIP-215 accepts an R of small order, which OpenSSL rejects, but no such key and no unreduced S", async () => {
  const groupOrder = 2n ** 252n + 27742317777372353535851937790883648493n;
  const encodeInteger = (value) => Buffer.from(value.toString(16).padStart(64, "0"), "hex").reverse();
  // The key is the base point, so its secret is 1, and with the nonce 0 the response is the challenge.
  const [key, orderTwoPoint, message] = [Buffer.from(`58${"66".repeat(31)}`, "hex"), encodeInteger(2n ** 255n - 20n), Buffer.alloc(32)];
  const challenge = BigInt(`0x${createHash("sha512").update(Buffer.concat([orderTwoPoint, key, message])).digest().reverse().toString("hex")}`) % groupOrder;
  const createSignature = (response) => Buffer.concat([orderTwoPoint, encodeInteger(response)]);
  const openSslKey = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: key.toString("base64url") } });
  assert.equal(verify(null, message, openSslKey, createSignature(challenge)), false);
  assert.equal(await verifyByZip215(key, message, createSignature(challenge)), true);
  for (const response of [challenge + 1n, challenge + groupOrder]) assert.equal(await verifyByZip215(key, message, createSignature(response)), false);
  assert.equal(await verifyByZip215(orderTwoPoint, message, createSignature(0n)), false);
});

test("the integers and the bitmap of a certificate have a bounded length", async () => {
  const longInteger = Buffer.concat([Buffer.of(1), Buffer.alloc(90_000, 128)]);
  const longBitmap = Buffer.concat([Buffer.of(1), Buffer.alloc(66), Buffer.of(128, 128, 4), Buffer.alloc(1 << 16)]);
  for (const [certificate, expected] of [[longInteger, /over 64 bits/], [longBitmap, /bitmap exceeds/]]) {
    await assert.rejects(verifyReceipt(network, payment, { ...receipt, certificate: certificate.toString("base64") }, payment), expected);
  }
});
