import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { Client, computePaymentId, formatPayment } from "../dist/index.js";
import { HEADER_TIME_MILLIS, attestOutcome, certifyHeader, network, payer, sale, startGateways } from "./fixture.js";

mock.method(Date, "now", () => HEADER_TIME_MILLIS);

const expired = { ...sale, expiresAt: Math.floor(HEADER_TIME_MILLIS / 1000) - 5, lastEpoch: 300 };

/** Each gateway lists one element of paymentLists. */
async function startClient(context, ...paymentLists) {
  const handlers = paymentLists.map((payments) => ({ pathname }) => {
    const [, , , route, name] = pathname.split("/");
    return route === "checkpoints" ? certifyHeader({ number: name === "latest" ? 100 : Number(name), timeMillis: HEADER_TIME_MILLIS }) : { network_id: network.id, payments, indexed_epochs: { first: 44, last: 100 } };
  });
  return new Client({ network, gateways: await startGateways(context, handlers) });
}

test("a request that one gateway proves as paid is not renewed", async (context) => {
  const signed = await payer.signPayment(network.id, { ...expired, lastEpoch: 99 });
  const [, outcome] = attestOutcome(await computePaymentId(network.id, signed), "final", [0, 1, 2, 3], 7);
  const client = await startClient(context, [], [{ ...JSON.parse(formatPayment(signed)), ...outcome }]);
  await assert.rejects(client.renewRequest(expired, 60, { timeoutMillis: 60_000 }), { name: "RequestPaidError" });
});

test("an unpaid request is renewed after its expiry if all gateways answer", async (context) => {
  const client = await startClient(context, []);
  assert.deepEqual(await client.renewRequest(expired, 60, { timeoutMillis: 60_000 }), { ...sale, expiresAt: Math.floor(HEADER_TIME_MILLIS / 1000) + 61, lastEpoch: 228 });
  await assert.rejects(client.renewRequest({ ...sale, expiresAt: 4e9 }, 60, { timeoutMillis: 600 }), /has expired/);
  await assert.rejects(client.renewRequest({ ...expired, lastEpoch: 299 }, 60, { timeoutMillis: 60_000 }), ({ cause }) => cause.message.includes("has not searched"));
  await assert.rejects(client.renewRequest({ ...expired, expiresAt: 0 }, 60), /stays payable/);
  await assert.rejects((await startClient(context, [], "malformed")).renewRequest(expired, 60, { timeoutMillis: 60_000 }), /has not listed/);
});
