import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { mock, test } from "node:test";
import { Client, computePaymentId, formatPayment, parsePayment } from "../dist/index.js";
import { HEADER_TIME_MILLIS, attestOutcome, certifyHeader, network, payer, sale, startGateways } from "./fixture.js";

mock.method(Date, "now", () => HEADER_TIME_MILLIS);

const LATEST_NUMBER = 20;
const signPayment = (fields) => payer.signPayment(network.id, { ...sale, expiresAt: 4e9, ...fields });

/** The attestations are for epoch, whatever changes claims. */
async function createClaim(signed, epoch, changes = {}) {
  const [, outcome] = attestOutcome(await computePaymentId(network.id, signed), changes.status ?? "final", [0, 1, 2, 3], epoch);
  return { ...JSON.parse(formatPayment(signed)), ...outcome, ...changes };
}

/** Refuses the probe in request, with attestations of epoch. */
async function answerProbe(request, epoch, attestors = [0, 1, 2, 3], changes = {}) {
  return { ...attestOutcome(await computePaymentId(network.id, parsePayment(await text(request))), "refused", attestors, epoch)[1], ...changes };
}

/** The gateway lists claims, newest first, and answers each submission with the first. */
async function startClient(context, claims) {
  const serveRequest = ({ pathname, searchParams }, request) => {
    const [, , , route, name] = pathname.split("/");
    const number = name === "latest" ? LATEST_NUMBER : Number(name);
    if (route === "checkpoints") return certifyHeader({ number, timeMillis: HEADER_TIME_MILLIS + number });
    if (route === "outcomes") return answerProbe(request, LATEST_NUMBER - 2);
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
  const claims = [await createClaim(recent, LATEST_NUMBER + 1), await createClaim(old, 7)];
  const client = await startClient(context, claims);
  const start = JSON.parse(JSON.stringify(await client.beginSale({ timeoutMillis: 60_000 })));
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
  const start = await client.beginSale({ timeoutMillis: 60_000 });
  claims.push(await createClaim(old, LATEST_NUMBER + 1, { epoch: LATEST_NUMBER + 2 }));
  await assert.rejects(client.waitForPayments(sale, { start, timeoutMillis: 2000 }), { name: "NoPaymentError" });
  await assert.rejects(client.submitPayment(old, sale, { start, timeoutMillis: 2000 }), { name: "OutcomeUnknownError" });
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
  const claims = [await createClaim(first, LATEST_NUMBER + 1)];
  const client = await startClient(context, claims);
  const start = await client.beginSale({ timeoutMillis: 60_000 });
  claims.unshift(await createClaim(second, LATEST_NUMBER + 1, { status: "duplicate" }));
  await assert.rejects(client.submitPayment(second, sale, { start }), { name: "RepeatError" });
});

test("lying gateways neither advance nor delay a start, whatever the clock shows", async (context) => {
  let recorded;
  const createGateway = (getAnswer) => ({ pathname }, request) => {
    const [, , , route, name] = pathname.split("/");
    if (route === "outcomes") return getAnswer(request);
    return Number(name) > LATEST_NUMBER ? [404, { code: "checkpoint_not_found" }] : certifyHeader({ number: Number(name) });
  };
  const [recorder, ...gateways] = await startGateways(context, [
    async (request) => (recorded = await answerProbe(request, 1)),
    () => recorded,
    (request) => answerProbe(request, 1, [0, 1, 2]),
    (request) => answerProbe(request, 1, []),
    (request) => answerProbe(request, LATEST_NUMBER - 2, undefined, { epoch: 1 }),
    (request) => answerProbe(request, LATEST_NUMBER - 2, undefined, { epoch: 1000 }),
    (request) => answerProbe(request, LATEST_NUMBER - 2),
  ].map(createGateway));
  const beginSale = async (gateways) => (await new Client({ network, gateways }).beginSale({ timeoutMillis: 60_000 })).checkpoint;
  assert.equal(await beginSale([recorder]), 3);
  for (const liar of gateways.slice(0, -1)) assert.equal(await beginSale([liar, gateways.at(-1)]), LATEST_NUMBER);
});
