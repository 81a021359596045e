import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { Attempt } from "../dist/attempt.js";
import { OverloadMeter } from "../dist/overload.js";
import { PollSchedule } from "../dist/polls.js";
import { Ranking } from "../dist/ranking.js";

/** Returns a function that advances the mocked time by stepMillis until its promise settles, and returns the value. */
function mockClock(context, stepMillis) {
  let nowMillis = 0;
  context.mock.method(performance, "now", () => nowMillis);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  return async (promise) => {
    let isSettled = false;
    const result = promise.finally(() => (isSettled = true));
    while (!isSettled) {
      nowMillis += stepMillis;
      context.mock.timers.tick(stepMillis);
      await new Promise(setImmediate);
    }
    return result;
  };
}

const sleep = (delayMillis) => new Promise((resolve) => setTimeout(resolve, delayMillis));

/** Each payment that starts before the first answer makes three requests, so the count depends on the clock. */
async function countRequestsInOverload(getPayer) {
  const ranking = new Ranking(["a", "b", "c", "d"]);
  let requestCount = 0;
  const sendRequest = async () => (requestCount++, await sleep(1), { kind: "unavailable", detail: "HTTP 429", retryAfterMillis: 1000, isOverloaded: true });
  const verdicts = [];
  for (let index = 0; index < 100; index++) {
    verdicts.push(new Attempt({ ranking, payer: getPayer(index), timeoutMillis: 3000, sendRequest }).awaitVerdict());
    await sleep(2);
  }
  await Promise.all(verdicts);
  return requestCount;
}

test("an overload holds the retries of many payers, but not those of one", async (context) => {
  const runClock = mockClock(context, 1);
  const [manyCount, oneCount] = await runClock(Promise.all([countRequestsInOverload(String), countRequestsInOverload(() => "payer")]));
  assert.ok(manyCount < 140 && oneCount >= 200, `${manyCount} requests of many payers, and ${oneCount} of one`);
});

test("the polls of a wait follow Retry-After within their limits", () => {
  for (const [retryAfterMillis, expected] of [[0, 600], [1600, 1600], [3_600_000, 2000]]) {
    const schedule = new PollSchedule();
    assert.deepEqual([0, 0].map((nowMillis) => schedule.reserveTurn(nowMillis, true, retryAfterMillis)), [expected, 2 * expected]);
  }
});

test("each verified retry permits two more", () => {
  const meter = new OverloadMeter(1);
  meter.recordFailure(0);
  meter.recordOverload("first", "gateway", 0);
  meter.recordRepetition("second", 0);
  assert.equal(meter.isRetryHeld(1, () => false), true);
  meter.recordVerified("second", 2);
  for (const payer of ["third", "fourth"]) {
    assert.equal(meter.isRetryHeld(3, () => false), false);
    meter.recordRepetition(payer, 3);
  }
  assert.equal(meter.isRetryHeld(3, () => false), true);
  assert.equal(meter.isRetryHeld(1004, () => false), false);
});

test("a gateway that raises its delay gradually loses the first rank at a probe", async (context) => {
  let nowMillis = 1;
  context.mock.method(performance, "now", () => nowMillis);
  const ranking = new Ranking(["faulty", "b", "c"]);
  for (let index = 0, delayMillis = 300; index < 40; index++, delayMillis *= 1.01) {
    const startMillis = nowMillis;
    const gateways = [];
    const sendRequest = async (gateway) => {
      gateways.push(gateway);
      await Promise.resolve();
      nowMillis = startMillis + 200 + (gateways.join() === "faulty" ? Math.round(delayMillis) : 0);
      return { kind: "verified", value: gateway };
    };
    await new Attempt({ ranking, payer: "payer", timeoutMillis: 10_000, sendRequest }).awaitVerdict();
    if (index > 32) assert.equal(nowMillis - startMillis, 200);
  }
});

test("a payment leaves a gateway after half of the hedge delay once an earlier request is overdue", () => {
  const ranking = new Ranking(["a", "b"]);
  for (const sendMillis of [0, 100, 400, 700]) ranking.recordRequest("a", sendMillis);
  ranking.recordAnswer("a", 0, 600);
  assert.deepEqual([ranking.getLeaveMillis("a", 400), ranking.getLeaveMillis("a", 700)], [800, 950]);
});

for (const faultyCount of [1, 3]) {
  test(`${faultyCount} leading gateways that answer 429 keep no payment from the others`, async (context) => {
    const runClock = mockClock(context, 1);
    const ranking = new Ranking([..."01234567"]);
    const sendRequest = async (gateway) => {
      await sleep(gateway < faultyCount ? 1 : 50);
      return gateway < faultyCount ? { kind: "unavailable", detail: "HTTP 429", retryAfterMillis: 4000, isOverloaded: true } : { kind: "verified" };
    };
    const verdicts = Array.from({ length: 16 }, (_, index) => new Attempt({ ranking, payer: String(index), timeoutMillis: 2000, sendRequest }).awaitVerdict());
    for (const { kind } of await runClock(Promise.all(verdicts))) assert.equal(kind, "verified");
  });
}

test("a gateway that has never answered holds retries only after a slow report of an overload", () => {
  for (const isSlow of [false, true]) {
    const ranking = new Ranking([..."01234"]);
    for (const gateway of "012") ranking.overload.recordOverload(`payer ${gateway}`, gateway, 20, isSlow);
    ranking.recordRequest("3", 20);
    ranking.recordRequest("4", 700);
    assert.equal(ranking.isRetryHeld("4", 750, ["3"]), isSlow, "with a budget");
    while (ranking.takeRequest());
    assert.equal(ranking.isRetryHeld("4", 750, ["3"]), isSlow, "with the reserve");
    assert.equal(ranking.isRetryHeld("4", 750), true, "with neither");
  }
});

for (const faults of [["503"], ["429", "429", "429", "silent", "silent"]]) {
  test(`no payment waits for the Retry-After of the leading gateways ${faults}`, async (context) => {
    const runClock = mockClock(context, 1);
    const ranking = new Ranking([..."01234567"]);
    const sendRequest = async (gateway, _, signal) => {
      if (faults[gateway] === "silent") return once(signal, "abort").then(() => ({ kind: "failed" }));
      await sleep(faults[gateway] ? 1 : 50);
      return faults[gateway] ? { kind: "unavailable", retryAfterMillis: 4000, isOverloaded: faults[gateway] === "429" } : { kind: "verified" };
    };
    const verdicts = Array.from({ length: 40 }, (_, index) => new Attempt({ ranking, payer: String(index), timeoutMillis: 3900, sendRequest }).awaitVerdict());
    for (const { kind } of await runClock(Promise.all(verdicts))) assert.equal(kind, "verified");
  });
}

async function checkFailoverAfterBlockedPayments(context, getBlockedId) {
  const runClock = mockClock(context, 50);
  const ranking = new Ranking(["a", "b", "c"]);
  const runAttempt = (paymentId, getAnswer) => {
    const sendRequest = (gateway, waitMillis) => {
      const [kind, delayMillis] = getAnswer(gateway, waitMillis);
      return sleep(delayMillis).then(() => ({ kind }));
    };
    return runClock(new Attempt({ ranking, payer: paymentId, paymentId, timeoutMillis: 10_000, sendRequest }).awaitVerdict());
  };
  for (let index = 0; index < 20; index++) await runAttempt(`${index}`, () => ["verified", 200]);
  for (let count = 0; count < 35; count++) await runAttempt(getBlockedId(count), (_, waitMillis) => ["pending", waitMillis]);
  const [pausedGateway, startMillis] = [ranking.gateways[0], performance.now()];
  await runAttempt("valid", (gateway) => (gateway === pausedGateway ? ["failed", 4500] : ["verified", 200]));
  const latencyMillis = performance.now() - startMillis;
  assert.ok(latencyMillis < 1000, `the payment took ${latencyMillis} ms`);
}

test("a blocked payment that is repeated leaves other payments their failover", (context) => checkFailoverAfterBlockedPayments(context, () => "blocked"));

test("many blocked payments leave other payments their failover", (context) => checkFailoverAfterBlockedPayments(context, (count) => `blocked ${count}`));

test("KB940: an answer about a gap prolongs no overload", async (context) => {
  const runClock = mockClock(context, 50);
  for (const isBehindGap of [false, true]) {
    const ranking = new Ranking(["a"]);
    const sendRequest = () => sleep(1500).then(() => ({ kind: "pending", isBehindGap }));
    ranking.overload.recordOverload("0", "a", performance.now(), false);
    await runClock(new Attempt({ ranking, payer: "0", paymentId: "0", timeoutMillis: 1700, sendRequest }).awaitVerdict());
    for (const payer of ["1", "2"]) ranking.overload.recordRepetition(payer, performance.now());
    assert.equal(ranking.overload.isRetryHeld(performance.now(), () => false), !isBehindGap);
  }
});
