import assert from "node:assert/strict";
import { test } from "node:test";
import { Attempt } from "../dist/attempt.js";
import { Ranking } from "../dist/ranking.js";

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
