import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { Client, computePaymentId, formatPayment } from "../dist/index.js";
import { HEADER_TIME_MILLIS, attestOutcome, certifyHeader, network, payer, sale, startGateways } from "./fixture.js";

mock.method(Date, "now", () => HEADER_TIME_MILLIS);

const LATEST_NUMBER = 20;
const signPayment = (fields) => payer.signPayment(network.id, { ...sale, expiresAt: 4e9, ...fields });

/** The attestations are for epoch, whatever changes claims. */
async function createClaim(signed, epoch, changes = {}) {
  const [, outcome] = attestOutcome(await computePaymentId(network.id, signed), changes.status ?? "final", [0, 1, 2, 3], epoch);
  return { ...JSON.parse(formatPayment(signed)), ...outcome, ...changes };
}

/** The gateway lists claims, newest first, and answers each submission with the first. */
async function startClient(context, claims, timeMillis = HEADER_TIME_MILLIS) {
  const serveRequest = ({ pathname, searchParams }) => {
    const [, , , route, name] = pathname.split("/");
    const number = name === "latest" ? LATEST_NUMBER : Number(name);
    if (route === "checkpoints") return certifyHeader({ number, timeMillis: timeMillis + number });
    if (route === "payments") return name ? [404, {}] : claims[0];
    const isSelected = ({ payment_id, epoch, amount }) =>
      !searchParams.get("known")?.includes(payment_id) && epoch >= searchParams.get("min_epoch") && (amount === "350" || searchParams.get("other_amounts") === "true");
    return { network_id: network.id, payments: claims.filter(isSelected).slice(0, searchParams.get("limit")) };
  };
  return new Client({ network, gateways: await startGateways(context, [serveRequest]) });
}

test("a payment of another amount is reported, and pays no sale", async (context) => {
  const [client, controller] = [await startClient(context, [await createClaim(await signPayment({ amount: 400n, lastEpoch: 99 }), 7)]), new AbortController()];
  const wait = client.waitForPayments(sale, { timeoutMillis: 60_000, signal: controller.signal, onUnmatched: () => controller.abort() });
  await assert.rejects(wait, ({ name, message, unmatched }) => name === "NoPaymentError" && message.includes("4.00") && unmatched[0].payment.amount === 400n);
});

test("the payments before the start of a sale are repeats, and a resumed sale gets its own", async (context) => {
  const [old, recent, own] = await Promise.all([0n, 1n, 2n].map((sequence) => signPayment({ sequence })));
  const claims = [await createClaim(recent, LATEST_NUMBER + 3), await createClaim(old, 7)];
  const client = await startClient(context, claims);
  const start = JSON.parse(JSON.stringify(await client.beginSale(sale, { timeoutMillis: 60_000 })));
  const [repeats, ownClaim] = [[], await createClaim(own, LATEST_NUMBER + 2)];
  const onUnmatched = (repeat) => (repeats.push(repeat), claims.unshift(ownClaim));
  for (const [till, options] of [[client, { onUnmatched }], [await startClient(context, claims)]]) {
    const received = await till.waitForPayments(sale, { start, timeoutMillis: 60_000, ...options });
    assert.deepEqual(received.map(({ payment, isRepeat }) => [payment.sequence, isRepeat]), [[2n, false]]);
  }
  assert.deepEqual(repeats.map(({ payment, isRepeatVerified, paidAtMillis }) => [payment.sequence, isRepeatVerified, paidAtMillis]), [[1n, true, HEADER_TIME_MILLIS + LATEST_NUMBER]]);
  claims.reverse();
  await assert.rejects(client.submitPayment(old, sale, { start }), ({ name, result }) => name === "RepeatError" && result.paidAtMillis === HEADER_TIME_MILLIS + 6);
});

test("no gateway can pass an old payment off as a new one", async (context) => {
  const old = await signPayment({ sequence: 0n });
  const claims = [];
  const client = await startClient(context, claims);
  const start = await client.beginSale(sale, { timeoutMillis: 60_000 });
  claims.push(await createClaim(old, LATEST_NUMBER + 1, { epoch: LATEST_NUMBER + 2 }));
  await assert.rejects(client.waitForPayments(sale, { start, timeoutMillis: 2000 }), { name: "NoPaymentError" });
  await assert.rejects(client.submitPayment(old, sale, { start, timeoutMillis: 2000 }), { name: "OutcomeUnknownError" });
  await assert.rejects((await startClient(context, [], Date.now() - 60_000)).beginSale(sale), /s away from the clock of this device/);
});

test("without a start, only a duplicate is a verified repeat", async (context) => {
  const signed = await signPayment({ lastEpoch: 99 });
  for (const [changes, ...expected] of [[{}, false, false], [{ age_ms: 600_000 }, true, false], [{ status: "duplicate" }, true, true]]) {
    const { isRepeat, isRepeatVerified } = await (await startClient(context, [await createClaim(signed, 7, changes)])).submitPayment(signed, sale);
    assert.deepEqual([isRepeat, isRepeatVerified], expected);
  }
});

test("a second signature of a payment from just before the start is a repeat", async (context) => {
  const [first, second] = await Promise.all([0n, 1n].map((sequence) => signPayment({ lastEpoch: 99, sequence })));
  const claims = [await createClaim(first, LATEST_NUMBER + 3)];
  const client = await startClient(context, claims);
  const start = await client.beginSale(sale, { timeoutMillis: 60_000 });
  claims.unshift(await createClaim(second, LATEST_NUMBER + 3, { status: "duplicate" }));
  await assert.rejects(client.submitPayment(second, sale, { start }), { name: "RepeatError" });
});

test("neither two liars nor a full page hide an earlier payment from a start", async (context) => {
  await Promise.all([[1, 400, LATEST_NUMBER], [1, 3500, LATEST_NUMBER + 2], [17, 0, LATEST_NUMBER + 2]].map(async ([paymentCount, delayMillis, minCheckpoint]) => {
    const payments = await Promise.all(Array.from({ length: paymentCount }, (_, index) => signPayment({ sequence: BigInt(index) })));
    const claims = await Promise.all(payments.map((signed) => createClaim(signed, LATEST_NUMBER + 3)));
    let [hasListed, pollCount] = [false, 0];
    const createGateway = (listed, listDelayMillis) => async ({ pathname }) => {
      const [, , , route, name] = pathname.split("/");
      if (route === "checkpoints") {
        const number = name === "latest" ? LATEST_NUMBER + (hasListed ? Math.min(++pollCount, 2) : 0) : Number(name);
        return certifyHeader({ number, timeMillis: HEADER_TIME_MILLIS + 2000 * (number - LATEST_NUMBER) });
      }
      if (route === "payments") return claims.at(-1);
      if (route === "sales") {
        hasListed = true;
        await new Promise((resolve) => setTimeout(resolve, listDelayMillis));
      }
      return { network_id: network.id, payments: listed };
    };
    const client = new Client({ network, gateways: await startGateways(context, [createGateway([], 0), createGateway([], 0), createGateway(claims.slice(0, 16), delayMillis)]) });
    const start = await client.beginSale(sale, { timeoutMillis: 60_000 });
    assert.ok(start.checkpoint >= minCheckpoint);
    await assert.rejects(client.submitPayment(payments.at(-1), sale, { start }), { name: "RepeatError" });
  }));
});
