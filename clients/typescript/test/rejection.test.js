import assert from "node:assert/strict";
import { test } from "node:test";
import { Attempt } from "../dist/attempt.js";
import { Client, Key, computePaymentId, parsePayment } from "../dist/index.js";
import { Ranking } from "../dist/ranking.js";
import { network, sale } from "./fixture.js";

// KB1901.
test("status 429 keeps a proven gateway ahead of silent ones, until another delivers the payment", async () => {
  const ranking = new Ranking(["a", "b", "c", "d"]);
  for (const gateway of ["a", "b"]) ranking.promoteGateway(gateway, false);
  let gatewaysAtRetry;
  const sendRequest = async (gateway) => {
    if (gateway === "a") return { kind: "unavailable", detail: "HTTP 429", retryAfterMillis: 100, isOverloaded: true };
    gatewaysAtRetry ??= [...ranking.gateways];
    return { kind: "verified" };
  };
  await new Attempt({ ranking, payer: "payer", timeoutMillis: 60_000, sendRequest }).awaitVerdict();
  assert.deepEqual(gatewaysAtRetry, ["b", "a", "c", "d"]);
  assert.deepEqual(ranking.gateways, ["b", "c", "d", "a"]);
});

test("a wait for the admission does not raise the hedge delay", () => {
  const ranking = new Ranking(["a"]);
  const initialMillis = ranking.getHedgeDelayMillis();
  ranking.recordLatency(5000, 100);
  assert.equal(ranking.getHedgeDelayMillis(), initialMillis);
});

// KB1901. The first answer verifies one payment, so the gateway is proven when it rejects the other one again.
test("a gateway that rejects a batch's payments a second time loses its rank at once", async (context) => {
  const entries = await Promise.all([1, 2].map(async (index) => ({ sale, signed: await (await Key.deriveTestWallet(10 + index)).signPayment(network.id, { ...sale, sequence: 0n, expiresAt: 4e9 }) })));
  const [controller, demotedCounts] = [new AbortController(), []];
  const demoteGateway = context.mock.method(Ranking.prototype, "demoteGateway");
  context.mock.method(globalThis, "fetch", async (_, { body } = {}) => {
    if (!body) return Response.json({ network_id: network.id, balance: "1000", next_sequence: "0" });
    const isFirst = demotedCounts.push(demoteGateway.mock.callCount()) === 1;
    if (demotedCounts.length === 3) controller.abort();
    const ids = await Promise.all(body.trim().split("\n").map((line) => computePaymentId(network.id, parsePayment(line))));
    const lines = ids.map((id, index) => ({ payment_id: id, ...(isFirst && index === 0 ? { status: "final", epoch: 7 } : { problem: { status: 429, code: "overloaded" }, retry_after_ms: 10 }) }));
    return new Response(lines.map((line) => `${JSON.stringify(line)}\n`).join(""));
  });
  await new Client({ network, gateways: ["http://gateway.invalid"], trustGateways: true }).submitBatch(entries, { signal: controller.signal, timeoutMillis: 60_000 });
  assert.deepEqual(demotedCounts, [0, 0, 1]);
});
