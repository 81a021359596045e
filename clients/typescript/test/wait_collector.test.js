import assert from "node:assert/strict";
import { test } from "node:test";
import { Collector } from "../dist/wait_collector.js";

test("the proof delay follows the lag of the collector, except in a probe", (context) => {
  const [collector, random] = [new Collector(), context.mock.method(Math, "random", () => 0.5)];
  for (const [gateway, lagMillis, expectedMillis] of [["a", 1000, 120], ["a", 200, 300], ["a", 0, 262.5], ["b", 1000, 120], ["b", 1000, 600]]) {
    collector.recordProof(collector.gateway, gateway, lagMillis);
    assert.equal(collector.chooseProofDelayMillis(), expectedMillis);
  }
  random.mock.mockImplementation(() => 0);
  assert.equal(collector.chooseProofDelayMillis(), 120);
});
