import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { encodeAddress } from "../dist/address.js";
import * as voltra from "../dist/index.js";
import { hasValidSignature } from "../dist/payment.js";
import { parseSequenceFields } from "../dist/ranged.js";
import { formatAuthorizedVoid } from "../dist/void.js";
import { computeChallenge, encodeInteger } from "../dist/zip215.js";

const vectors = JSON.parse(readFileSync(new URL("../../../testdata/reserve_vectors.json", import.meta.url), "utf8"));
const importKey = (name) => voltra.Key.importSeed(Buffer.from(vectors[`${name}_seed`], "hex"));
const [networkId, owner, operator] = [vectors.network_id, await importKey("owner"), await importKey("operator")];
const reserve = { owner: owner.address, operator: operator.address, voucherKey: owner.address };
const request = { payee: operator.address, amount: 800n, reference: "09".padEnd(32, "0") };
const createReader = (options) => new voltra.FareReader({ networkId, operator: operator.address, limit: 2000n, ...options });

test("vouchers and endorsements have the published text", async () => {
  assert.equal(await voltra.computeReserveAddress(reserve), vectors.address);
  assert.equal(await voltra.signEndorsement(networkId, operator, reserve, 2000n, 2 ** 32 - 1), vectors.endorsement);
  assert.equal(await voltra.signVoucher(networkId, owner, vectors.endorsement, { ...request, number: 33 }), vectors.voucher);
  const { tap_id: tapId, ...fare } = await createReader().acceptVoucher(`${vectors.voucher}\r\n`, request);
  assert.deepEqual(fare, { type: "single", amount: "800", voucher: vectors.voucher });
  assert.match(tapId, /^[0-9a-f]{32}$/);
  const gate = createReader({ log: [{ type: "hold", amount: "800", voucher: vectors.voucher }] });
  assert.match((await gate.acceptVoucher(vectors.voucher, { amount: 275n }, "completion")).tap_id, /^[0-9a-f]{32}$/);
  await assert.rejects(gate.acceptVoucher(vectors.voucher, { amount: 275n }, "completion"), /number 33/);
});

test("a reader rejects what the depot cannot capture", async () => {
  const expiring = await voltra.signEndorsement(networkId, operator, reserve, 2000n, Math.floor(Date.now() / 1000) + 3600);
  for (const [expected, options, changes, text = vectors.voucher] of [
    [/not signed/, { networkId: "00".repeat(32) }],
    [/not signed/, {}, {}, vectors.voucher_with_small_order_key],
    [/not signed/, {}, {}, await voltra.signVoucher(networkId, await importKey("replacement"), vectors.endorsement, { ...request, number: 0 })],
    [/its operator/, { operator: owner.address }],
    [/unknown key/, { endorsementKeys: [owner.address] }],
    [/the fare is/, {}, { amount: 801n }],
    [/its reference/, {}, { reference: voltra.createReference() }],
    [/for its capture/, {}, {}, await voltra.signVoucher(networkId, owner, expiring, { ...request, number: 0 })],
    [/denied/, { denied: new Set([vectors.address]) }],
    [/number 33/, { log: [{ type: "hold", amount: "800", voucher: vectors.voucher }] }],
  ]) await assert.rejects(createReader(options).acceptVoucher(text, { ...request, ...changes }), { name: "VoucherRejectedError", message: expected });
  await assert.rejects(createReader().acceptVoucher(vectors.voucher.slice(0, -1), request), RangeError);
});

test("concurrent taps stay within the limit and the endorsed amount", async () => {
  for (const [limit, expectedCount] of [[1000n, 1], [9000n, 2]]) {
    const reader = createReader({ limit });
    const taps = [0, 1, 2, 3].map(async (number) => reader.acceptVoucher(await voltra.signVoucher(networkId, owner, vectors.endorsement, { ...request, number }), request));
    assert.equal((await Promise.allSettled(taps)).filter(({ status }) => status === "fulfilled").length, expectedCount);
  }
});

test("the payments of a reserve have the published IDs, as a history needs", async () => {
  for (const { payment, payment_id: paymentId } of Object.values(vectors.payments)) {
    const fields = { ...payment, ...parseSequenceFields(payment), amount: BigInt(payment.amount), expiresAt: Date.parse(payment.expires_at) / 1000 };
    assert.equal(await voltra.computePaymentId(networkId, fields), paymentId);
  }
});

test("a replacement key signs and cancels for its account", async () => {
  const { payment, payment_id: paymentId } = vectors.payments["replaced key"];
  const [parsed, payer] = [voltra.parsePayment(JSON.stringify(payment)), (await importKey("replacement")).withAccount(owner.address)];
  assert.deepEqual(JSON.parse(voltra.formatPayment(await payer.signPayment(networkId, parsed))), payment);
  assert.ok(await hasValidSignature(networkId, parsed));
  assert.deepEqual(JSON.parse(await formatAuthorizedVoid(parsed, paymentId, payer)), vectors.voids.payer);
  assert.deepEqual(JSON.parse(await formatAuthorizedVoid(parsed, paymentId, (await importKey("payee_replacement")).withAccount(operator.address))), vectors.voids.payee);
});

// The key is the base point, so its secret is 1, and with the nonce 0 the response is the challenge. R has order 2.
test("KB2300: a reader accepts the signatures that validators accept, and WebCrypto does not", async () => {
  const [basePoint, orderTwoPoint] = [new Uint8Array(Buffer.from(`58${"66".repeat(31)}`, "hex")), encodeInteger(2n ** 255n - 20n)];
  const signMessage = async (message) => Buffer.concat([orderTwoPoint, encodeInteger(await computeChallenge(orderTwoPoint, basePoint, message))]);
  const key = voltra.Key.wrapSigner({ address: encodeAddress(basePoint), signMessage });
  const endorsement = await voltra.signEndorsement(networkId, key, { ...reserve, owner: key.address, voucherKey: key.address }, 2000n, 2 ** 32 - 1);
  const voucher = await voltra.signVoucher(networkId, key, endorsement, { ...request, number: 0 });
  assert.equal((await createReader({ endorsementKeys: [key.address] }).acceptVoucher(voucher, request)).amount, "800");
});
