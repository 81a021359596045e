import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Key, computePaymentId, describeRefund, formatPayment } from "../dist/index.js";
import { attestOutcome, network, payer, sale, startGateways } from "./fixture.js";

const shop = await Key.deriveTestWallet(1);
const signSale = () => payer.signPayment(network.id, { ...sale, expiresAt: 4e9, lastEpoch: 99 });
const refund = { sale: await signSale(), id: "return-1", amount: 100n };
const expected = await describeRefund(network.id, refund);

async function requestRefund(context, { amount = 100n, isAttested = true, answer, ...claims }) {
  const signed = await shop.signPayment(network.id, { ...expected, amount, expiresAt: 4e9, sequence: 0n });
  const id = await computePaymentId(network.id, signed);
  const [url, gateway] = await startGateways(context, [
    (_, { headers }) => (headers.authorization !== "Bearer secret" ? [500, {}] : (answer ?? { payment_id: id, payment: JSON.parse(formatPayment(signed)), status: "final", ...claims })),
    () => (isAttested ? attestOutcome(id, "final", [0, 1, 2, 3]) : [502, {}]),
  ]);
  return new Client({ network, gateways: [gateway] }).requestRefund({ url, token: "secret" }, refund, { timeoutMillis: isAttested || claims.repeat ? 60_000 : 1000 });
}

test("the reference of a refund follows from its ID and the request of the sale", async () => {
  assert.deepEqual(await describeRefund(network.id, { ...refund, sale: await signSale() }), expected);
  assert.notEqual((await describeRefund(network.id, { ...refund, id: "return-2" })).reference, expected.reference);
  await assert.rejects(describeRefund(network.id, { ...refund, id: "a b" }), RangeError);
});

test("a till verifies the answer of the refund service", async (context) => {
  const getMarks = ({ isVerified, isRepeat }) => [isVerified, isRepeat];
  assert.deepEqual(getMarks(await requestRefund(context, {})), [true, false]);
  assert.deepEqual(getMarks(await requestRefund(context, { repeat: true, isAttested: false })), [false, true]);
  await assert.rejects(requestRefund(context, { isAttested: false }), { name: "OutcomeUnknownError" });
  await assert.rejects(requestRefund(context, { amount: 99n }), { name: "OutcomeUnknownError" });
  await assert.rejects(requestRefund(context, { answer: [503, { code: "unavailable" }] }), { name: "OutcomeUnknownError" });
  await assert.rejects(requestRefund(context, { answer: [422, { code: "refund_exceeds_sale" }] }), { name: "RefundDeclinedError", code: "refund_exceeds_sale" });
});
