import assert from "node:assert/strict";
import { test } from "node:test";
import { Ranking } from "../dist/ranking.js";

for (const [latencyMillis, expectedCount] of [[500, 50], [4000, 10]]) {
  test(`100 payments of ${latencyMillis} ms earn ${expectedCount} extra requests`, () => {
    const ranking = new Ranking(["first", "second"]);
    while (ranking.takeRequest());
    let requestCount = 0;
    for (let index = 0; index < 100; index++) {
      ranking.chooseFanout();
      ranking.recordLatency(latencyMillis);
      if (ranking.takeRequest()) requestCount++;
    }
    assert.ok(Math.abs(requestCount - expectedCount) <= 1, `requestCount is ${requestCount}`);
  });
}

test("the hedge delay falls soon after an outage", () => {
  const ranking = new Ranking(["first"]);
  for (const [latencyMillis, expectedMillis] of [[400, 450], [5000, 3000], [500, 1000]]) {
    for (let index = 0; index < 16; index++) ranking.recordLatency(latencyMillis);
    assert.equal(ranking.getHedgeDelayMillis(), expectedMillis);
  }
});

test("the first latency can only raise the hedge delay", () => {
  for (const [latencyMillis, expectedMillis] of [[200, 700], [1200, 1800]]) {
    const ranking = new Ranking(["first"]);
    ranking.recordLatency(latencyMillis);
    assert.equal(ranking.getHedgeDelayMillis(), expectedMillis);
  }
});

test("a gateway is silent only while no later request has an answer", () => {
  const ranking = new Ranking(["first", "second"]);
  for (const sendMillis of [0, 100, 200]) ranking.recordRequest("first", sendMillis);
  assert.equal(ranking.getSilenceMillis("first"), 700);
  ranking.recordAnswer("first", 100, 500);
  ranking.demoteIfFailed("first", -1000, 900);
  ranking.recordLatency(0);
  ranking.demoteIfFailed("first", -1000, 899);
  assert.deepEqual(ranking.gateways, ["first", "second"]);
  ranking.demoteIfFailed("first", -1000, 900);
  assert.deepEqual(ranking.gateways, ["second", "first"]);
});
