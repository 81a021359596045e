import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { chooseAttestorCounts, decodeAttestations, drawOrder, encodeAttestors } from "../dist/attestation.js";
import * as voltra from "../dist/index.js";
import { formatAuthorizedVoid, formatUnpayableVoid } from "../dist/void.js";
import { GROUP_ORDER, decodeInteger, encodeInteger } from "../dist/zip215.js";

const vectors = JSON.parse(readFileSync(new URL("../../../testdata/vectors.json", import.meta.url), "utf8"));
const networkId = vectors.genesis.network_id;

test("payments have the published bytes, ID, signature and request URI", async () => {
  for (const vector of vectors.payments) {
    const parsed = voltra.parsePayment(JSON.stringify(vector.payment));
    assert.equal(Buffer.from(voltra.encodePayment(networkId, parsed)).toString("hex"), vector.signed_bytes);
    assert.equal(await voltra.computePaymentId(networkId, parsed), vector.payment_id);
    for (const key of [await voltra.Key.importSeed(Buffer.from(vector.seed, "hex")), await voltra.Key.deriveTestWallet(vector.test_wallet)]) {
      assert.equal(voltra.formatPayment(await key.signPayment(networkId, parsed)), JSON.stringify(vector.payment));
    }
    const { payee, amount, reference, expiresAt } = parsed;
    assert.equal(voltra.formatRequest(parsed), vector.request_uri);
    assert.deepEqual(voltra.parseRequest(vector.request_uri), { payee, amount, reference, expiresAt });
  }
});

test("voids have the published bodies", async () => {
  assert.equal(vectors.voids.length, 8);
  for (const vector of vectors.voids) {
    const target = voltra.parsePayment(JSON.stringify(vector.payment));
    const walletIndex = vector[`${vector.authority}_test_wallet`];
    const authority = walletIndex === undefined ? { secret: vector.secret } : await voltra.Key.deriveTestWallet(walletIndex);
    const body = vector.authority === "unpayable" ? formatUnpayableVoid(target) : await formatAuthorizedVoid(target, vector.payment_id, authority);
    assert.deepEqual(JSON.parse(body), vector.body);
    assert.equal(await voltra.deriveReference(vector.secret), target.reference);
    assert.equal(body.includes(target.signature.slice(64)), vector.authority === "unpayable");
  }
});

test("a shop makes no void of a payment whose signature a validator rejects", async () => {
  const { payment, payment_id, secret } = vectors.voids[0];
  const target = voltra.parsePayment(JSON.stringify(payment));
  const [commitment, response] = [target.signature.slice(0, 64), target.signature.slice(64)];
  const addToResponse = (offset) => commitment + Buffer.from(encodeInteger(decodeInteger(Buffer.from(response, "hex")) + offset)).toString("hex");
  for (const signature of [addToResponse(1n), addToResponse(GROUP_ORDER), "02".padEnd(64, "0") + response, "0".repeat(128)]) {
    await assert.rejects(formatAuthorizedVoid({ ...target, signature }, payment_id, { secret }), { name: "OutcomeUnknownError", code: "invalid_signature" });
  }
});

test("upper case and time offsets are accepted", () => {
  const { payment } = vectors.payments[0];
  const variant = { ...payment, payee: payment.payee.toUpperCase(), reference: payment.reference.toUpperCase(), expires_at: "2030-01-01T05:30:00.000+05:30" };
  assert.deepEqual(voltra.parsePayment(JSON.stringify(variant)), voltra.parsePayment(JSON.stringify(payment)));
});

test("invalid payments and requests are rejected", () => {
  for (const { field, value } of vectors.invalid_payments) {
    assert.throws(() => voltra.parsePayment(JSON.stringify({ ...vectors.payments[0].payment, [field]: value })), RangeError, `${field} = ${value}`);
  }
  for (const uri of vectors.invalid_requests) assert.throws(() => voltra.parseRequest(uri), RangeError, uri);
});

test("amounts are parsed exactly", () => {
  for (const [text, expected] of Object.entries(vectors.amounts)) {
    if (expected === null) assert.throws(() => voltra.parseAmount(text), RangeError, text);
    else assert.equal(voltra.parseAmount(text), BigInt(expected));
  }
});

test("attestations have the published results, with and without cached signatures", async () => {
  for (const { name, order, response, is_valid } of vectors.attestations) {
    const network = new voltra.Network(vectors.genesis);
    const attestations = decodeAttestations(Buffer.from(response.attestations ?? "", "base64"));
    const claim = { paymentId: response.payment_id, status: response.status, epoch: response.epoch };
    for (let pass = 0; pass < 2; pass++) assert.equal(await network.verifyAttestations(order, claim, attestations), is_valid, name);
  }
  assert.throws(() => decodeAttestations(new Uint8Array(78)), RangeError);
});

test("attestors are chosen and encoded as published", () => {
  assert.equal(encodeAttestors(vectors.attestors.validators), vectors.attestors.parameter);
  for (const { validator_count, first, hedged } of vectors.attestor_counts) assert.deepEqual(chooseAttestorCounts(validator_count), [first, hedged]);
  const orders = new Set(Array.from({ length: 500 }, () => drawOrder(3).join("")));
  assert.deepEqual([...orders].sort(), ["012", "021", "102", "120", "201", "210"]);
});

test("requests with a minimum amount, reusable ones and refunds have the published forms", async () => {
  for (const { uri, optional_fields, amount, min_amount, reusable } of vectors.requests) {
    const request = voltra.parseRequest(uri);
    assert.deepEqual([request.amount, request.minAmount ?? 0n, request.isReusable === true], [BigInt(amount), BigInt(min_amount), reusable]);
    assert.equal(voltra.formatRequest(request, optional_fields), uri);
  }
  for (const { body, reference } of vectors.refunds) {
    const refund = { sale: voltra.parsePayment(JSON.stringify(body.sale)), id: body.refund_id, amount: BigInt(body.amount) };
    assert.equal((await voltra.describeRefund(networkId, refund)).reference, reference);
  }
});
