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
