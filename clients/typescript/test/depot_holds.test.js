import assert from "node:assert/strict";
import { test } from "node:test";
import * as voltra from "../dist/index.js";
import { network, startGateways } from "./fixture.js";
import { createStorage } from "./memory_storage.js";
import { operator, startLedger, takeFare } from "./reserve_ledger.js";

const HOUR_SECONDS = 3600;

/** Returns a ledger with a reserve of 2000 for an hour, a hold of 800 and its completion of 275. */
async function startWithHold(context) {
  const ledger = await startLedger(context);
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  const hold = { ...(await takeFare(wallet, 800n)), type: "hold" };
  return { ledger, wallet, hold, completion: { ...hold, type: "completion", amount: "275", tap_id: voltra.createReference() } };
}

async function captureWithoutOpenHolds({ gateways }, fare) {
  const captures = await new voltra.Client({ network, gateways }).captureFares([fare], { key: operator, journal: createStorage() });
  return captures.map(({ status, loss, isOwnerDishonest }) => [status, loss, isOwnerDishonest && "dishonest"].filter(Boolean).join(" ")).join("; ");
}

test("KB2340: an open hold is lost after its deadline", async (context) => {
  const { ledger, hold, completion } = await startWithHold(context);
  assert.equal(await captureWithoutOpenHolds(ledger, hold), "open");
  ledger.passSeconds(2 * HOUR_SECONDS);
  for (const fare of [hold, completion]) assert.equal(await captureWithoutOpenHolds(ledger, fare), "lost expired");
});

test("KB2340: a hold stays open during the capture grace, whatever the balance is", async (context) => {
  const { ledger, hold } = await startWithHold(context);
  ledger.passOutage(2 * HOUR_SECONDS);
  for (ledger.balance of [2000n, 500n]) assert.equal(await captureWithoutOpenHolds(ledger, hold), "open");
});

test("KB2341: a capture with a fast clock excuses no overdraft", async (context) => {
  const [{ ledger, wallet, hold }, journal] = [await startWithHold(context), createStorage()];
  ledger.passSeconds(2 * HOUR_SECONDS);
  ledger.clockLagSeconds = 2 * HOUR_SECONDS;
  assert.equal(await ledger.captureFares([hold], journal), "captured 800");
  ledger.clockLagSeconds = 0;
  ledger.passSeconds(1);
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  ledger.balance = 1000n;
  assert.equal(await ledger.captureFares([await takeFare(wallet, 1500n)], journal), "lost unfunded 1500 dishonest");
});

test("KB2342: a completion replaces a refused capture of its hold", async (context) => {
  const [{ ledger, hold, completion }, journal] = [await startWithHold(context), createStorage()];
  ledger.balance = 500n;
  assert.equal(await ledger.captureFares([hold], journal), "lost unfunded 800 dishonest");
  ledger.balance = 2000n;
  assert.equal(await ledger.captureFares([completion], journal), "captured 275");
  assert.equal(await ledger.captureFares([hold], journal), "captured_earlier 275");
});

test("KB2343: a malformed fare stops no other capture", async (context) => {
  const { ledger, wallet, hold } = await startWithHold(context);
  const fares = [{ ...hold, voucher: hold.voucher.slice(0, -4) }, await takeFare(wallet, 200n), { ...hold, amount: "1.5" }, null];
  const captures = await new voltra.Client({ network, gateways: ledger.gateways }).captureFares(fares, { key: operator, journal: createStorage() });
  assert.deepEqual(captures.map(({ status, loss, detail }) => [status, loss, detail?.match(/^fares\[\d\] is malformed/)?.[0]].filter(Boolean).join(" ")), [
    "lost invalid fares[0] is malformed", "lost invalid fares[2] is malformed", "lost invalid fares[3] is malformed", "captured",
  ]);
  assert.equal(ledger.balance, 1800n);
});

/** Returns one more fare than a depot captures concurrently. */
async function takeFareSeries(wallet, type) {
  const fares = [];
  while (fares.length < 129) fares.push({ ...(await takeFare(wallet, 10n)), type });
  return fares;
}

/** Returns the statuses of fares, and the balance of the reserve at the depot's first request for an account. */
async function captureAndObserveFirstRead(ledger, fares) {
  let balanceAtFirstRead;
  ledger.onRequest = (url) => void (url.pathname.includes("/accounts/") && (balanceAtFirstRead ??= ledger.balance));
  const captures = await new voltra.Client({ network, gateways: ledger.gateways }).captureFares(fares, { key: operator, journal: createStorage() });
  return { statuses: [...new Set(captures.map(({ status }) => status))], balanceAtFirstRead };
}

test("KB2340: due captures precede the account reads for expired holds", async (context) => {
  const { ledger, wallet } = await startWithHold(context);
  await ledger.fundReserve(wallet, 4000n, HOUR_SECONDS);
  const holds = await takeFareSeries(wallet, "hold");
  ledger.passSeconds(2 * HOUR_SECONDS);
  await ledger.fundReserve(wallet, 4000n, HOUR_SECONDS);
  const [fare, expectedBalance] = [await takeFare(wallet, 5n), ledger.balance - 5n];
  const { statuses, balanceAtFirstRead } = await captureAndObserveFirstRead(ledger, [...holds, fare]);
  assert.equal(statuses.at(-1), "captured");
  assert.equal(balanceAtFirstRead, expectedBalance);
});

test("KB2341: all captures of a grace precede the reads of their registers", async (context) => {
  const { ledger, wallet } = await startWithHold(context);
  await ledger.fundReserve(wallet, 4000n, HOUR_SECONDS);
  const [fares, expectedBalance] = [await takeFareSeries(wallet, "single"), ledger.balance - 1290n];
  ledger.passOutage(2 * HOUR_SECONDS);
  assert.deepEqual(await captureAndObserveFirstRead(ledger, fares), { statuses: ["captured"], balanceAtFirstRead: expectedBalance });
});

test("KB2343: a malformed tap_id is not written to the journal", async (context) => {
  const [{ ledger, completion }, journal] = [await startWithHold(context), createStorage()];
  assert.equal(await ledger.captureFares([{ ...completion, tap_id: "not hex" }], journal), "lost invalid");
  assert.deepEqual(await journal.readLines(), []);
  assert.equal(await ledger.captureFares([{ ...completion, tap_id: null }], journal), "captured 275");
});

/** Returns 129 expired fares of 10, and a due one of 5. */
async function takeExpiredFaresAndDueFare(ledger, wallet) {
  await ledger.fundReserve(wallet, 4000n, HOUR_SECONDS);
  const expiredFares = await takeFareSeries(wallet, "single");
  ledger.passSeconds(2 * HOUR_SECONDS);
  await ledger.fundReserve(wallet, 4000n, HOUR_SECONDS);
  return [...expiredFares, await takeFare(wallet, 5n)];
}

test("KB2311: first captures precede the account reads for refused ones", async (context) => {
  const { ledger, wallet } = await startWithHold(context);
  const [fares, expectedBalance] = [await takeExpiredFaresAndDueFare(ledger, wallet), ledger.balance - 5n];
  const { statuses, balanceAtFirstRead } = await captureAndObserveFirstRead(ledger, fares);
  assert.equal(statuses.at(-1), "captured");
  assert.equal(balanceAtFirstRead, expectedBalance);
});

test("KB2311: declined captures delay no first capture", async (context) => {
  const [{ ledger, wallet }, cancellation] = [await startWithHold(context), new AbortController()];
  const [fares, expectedBalance] = [await takeExpiredFaresAndDueFare(ledger, wallet), ledger.balance - 5n];
  ledger.declinesPayment = ({ amount }) => amount === 10n;
  ledger.onRequest = () => void (ledger.balance === expectedBalance && cancellation.abort());
  const options = { key: operator, journal: createStorage(), timeoutMillis: 40_000, signal: cancellation.signal };
  const captures = await new voltra.Client({ network, gateways: ledger.gateways }).captureFares(fares, options);
  assert.equal(ledger.balance, expectedBalance);
  // Up to 128 of the 129 are in flight at the abort, and the schedule decides which.
  assert.ok(captures.some(({ detail }) => /declined it with expired/.test(detail)));
});

test("KB2311: a second capture needs no report of an absent register from each gateway", async (context) => {
  const [{ ledger, wallet }, journal] = [await startWithHold(context), createStorage()];
  const fares = [await takeFare(wallet, 200n)];
  ledger.balance = 100n;
  assert.equal(await ledger.captureFares(fares, journal), "lost unfunded 200 dishonest");
  ledger.balance = 2000n;
  const gateways = [...ledger.gateways, ...(await startGateways(context, [() => [500, {}]]))];
  const [capture] = await new voltra.Client({ network, gateways }).captureFares(fares, { key: operator, journal });
  assert.equal(capture.status, "captured");
});
