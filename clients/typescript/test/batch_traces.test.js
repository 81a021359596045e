// Replays testdata/batch_traces.json, as client/batch_traces_test.go does.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Key, computePaymentId, formatPayment, parsePayment } from "../dist/index.js";
import { network, payer, sale } from "./fixture.js";

const { traces } = JSON.parse(readFileSync(new URL("../../../testdata/batch_traces.json", import.meta.url)));
const NEW_ACCOUNT = (await Key.deriveTestWallet(900)).address;
const MALFORMED_REFERENCE = "01".repeat(16);

/** Returns a replacement of fetch that acts as a trusted gateway, and adds each outcome to outcomes. It applies the external payments after 2 s. */
function createLedger(outcomes, external, invalidId) {
  const [changes, sequences] = [new Map(), new Map()];
  const addChange = (address, amount) => changes.set(address, (changes.get(address) ?? 0n) + amount);
  const applyPayment = ({ payer, payee, sequence, amount, payment_id }, isVoid) => {
    if (payment_id === invalidId) return { payment_id, problem: { status: 400, code: "invalid_signature" } };
    if (!outcomes.has(payment_id)) {
      if (sequence > (sequences.get(payer) ?? 0n)) return { payment_id, status: "pending", behind_gap: true };
      const isTooSmall = payee === NEW_ACCOUNT && !changes.has(payee) && amount < 500n;
      const isFunded = !isTooSmall && amount <= 1000n + (changes.get(payer) ?? 0n);
      if (!isFunded && !isVoid) return { payment_id, problem: { status: 422, code: isTooSmall ? "deposit_too_small" : "insufficient_funds" } };
      if (isFunded) [addChange(payer, -amount), addChange(payee, amount)];
      outcomes.set(payment_id, isFunded ? "final" : "refused");
      sequences.set(payer, (sequences.get(payer) ?? 0n) + 1n);
    }
    return { payment_id, status: outcomes.get(payment_id), epoch: 7 };
  };
  for (const signed of external) setTimeout(() => applyPayment(signed, false), 2000);
  return async (url, { body } = {}) => {
    const { pathname } = new URL(url);
    const address = pathname.split("/")[3];
    if (!body) return Response.json({ network_id: network.id, balance: `${1000n + (changes.get(address) ?? 0n)}`, next_sequence: `${sequences.get(address) ?? 0n}` });
    await sleep(20);
    if (body.includes(MALFORMED_REFERENCE)) return Response.json({ code: "malformed_payment" }, { status: 400 });
    const isVoid = pathname === "/v1/voids";
    const payments = isVoid ? [parsePayment(JSON.stringify(JSON.parse(body).payment))] : body.trim().split("\n").map(parsePayment);
    for (const signed of payments) signed.payment_id = await computePaymentId(network.id, signed);
    const answers = payments.map((signed) => applyPayment(signed, isVoid));
    if (pathname.endsWith("/batch")) return new Response(answers.map((answer) => `${JSON.stringify(answer)}\n`).join(""));
    return Response.json(answers[0].problem ?? answers[0], { status: answers[0].problem?.status ?? 200 });
  };
}

assert.ok(traces.length > 0);
for (const { name, rows } of traces) {
  test(name, { timeout: 200_000 }, async (context) => {
    const [entries, external, expected, outcomes, controller] = [[], [], [], new Map(), new AbortController()];
    for (const { payer, payer_count = 1, sequence, count = 1, payee, amount, malformed, ranged, external: isExternal, expected: status } of rows) {
      const fields = { payee: (await Key.deriveTestWallet(payee)).address, amount: BigInt(amount), reference: malformed ? MALFORMED_REFERENCE : sale.reference, expiresAt: 4e9 };
      for (let index = 0; index < payer_count; index++) {
        const key = await Key.deriveTestWallet(payer + index);
        for (let offset = 0; offset < count; offset++) {
          const signed = await key.signPayment(network.id, { ...fields, ...(ranged ? { lastEpoch: 99 } : { sequence: BigInt(sequence + offset) }) });
          if (isExternal) external.push({ ...signed, payment_id: await computePaymentId(network.id, signed) });
          else [entries.push({ sale: fields, signed }), expected.push(status)];
        }
      }
    }
    context.mock.method(globalThis, "fetch", createLedger(outcomes, external));
    context.after(() => controller.abort());
    const client = new Client({ network, gateways: ["http://gateway.invalid"], trustGateways: true });
    const results = client.submitBatch(entries, { timeoutMillis: 600_000, signal: controller.signal });
    if (!expected.includes("unknown")) return assert.deepEqual((await results).map(({ value, reason }) => value?.status ?? (reason.name === "DeclinedError" ? "refused" : reason.message)), expected);
    // The unknown ones would last until the timeout, so the ledger shows the others.
    while (outcomes.size < expected.filter((status) => status !== "unknown").length) await sleep(20, undefined, { signal: context.signal });
    controller.abort();
    assert.equal((await results).length, entries.length);
    assert.deepEqual(await Promise.all(entries.map(async ({ signed }) => outcomes.get(await computePaymentId(network.id, signed)) ?? "unknown")), expected);
  });
}

test("a replaced request with the last epoch 0 is malformed, as at a gateway", async () => {
  const fields = JSON.parse(formatPayment(await payer.signPayment(network.id, { ...sale, expiresAt: 4e9, lastEpoch: 99 })));
  parsePayment(JSON.stringify({ ...fields, replaces: `${"0".repeat(47)}1` }));
  assert.throws(() => parsePayment(JSON.stringify({ ...fields, replaces: "0".repeat(48) })), /last_epoch/);
});

test("KB2012: a batch voids no payment behind an unknown credit", async (context) => {
  const [payee, outcomes] = [await Key.deriveTestWallet(2), new Map()];
  const sales = [{ ...sale, payee: payee.address, amount: 500n }, { ...sale, amount: 1200n }];
  const signed = [await payer.signPayment(network.id, { ...sales[0], sequence: 1n, expiresAt: 4e9 }), await payee.signPayment(network.id, { ...sales[1], sequence: 0n, expiresAt: 4e9 })];
  context.mock.method(globalThis, "fetch", createLedger(outcomes, []));
  const client = new Client({ network, gateways: ["http://gateway.invalid"], trustGateways: true });
  const results = await client.submitBatch(sales.map((fields, index) => ({ sale: fields, signed: signed[index] })), { timeoutMillis: 1000 });
  assert.deepEqual([results.map(({ reason }) => reason.name), outcomes.size], [["OutcomeUnknownError", "OutcomeUnknownError"], 0]);
});

test("KB1778: a falsely declined payment waits for no credit behind a gap", async (context) => {
  const [payee, outcomes, controller] = [await Key.deriveTestWallet(2), new Map(), new AbortController()];
  const sales = [{ ...sale, payee: payee.address, amount: 500n }, { ...sale, amount: 1000n }];
  const signed = [await payer.signPayment(network.id, { ...sales[0], sequence: 1n, expiresAt: 4e9 }), await payee.signPayment(network.id, { ...sales[1], sequence: 0n, expiresAt: 4e9 })];
  const [creditId, debitId] = await Promise.all(signed.map((fields) => computePaymentId(network.id, fields)));
  const firstLines = [{ payment_id: debitId, problem: { status: 422, code: "insufficient_funds" } }, { payment_id: creditId, status: "pending", behind_gap: true }];
  context.mock.method(globalThis, "fetch", createLedger(outcomes, [])).mock.mockImplementationOnce(async () => new Response(firstLines.map((line) => `${JSON.stringify(line)}\n`).join("")));
  const client = new Client({ network, gateways: ["http://gateway.invalid"], trustGateways: true });
  const results = client.submitBatch(sales.map((fields, index) => ({ sale: fields, signed: signed[index] })), { timeoutMillis: 600_000, signal: controller.signal });
  for (const deadlineMillis = Date.now() + 60_000; outcomes.size === 0 && Date.now() < deadlineMillis; ) await sleep(20);
  controller.abort();
  await results;
  assert.equal(outcomes.get(debitId), "final");
});

test("KB2014: an invalid credit keeps no payment of its payee unknown", async (context) => {
  const payee = await Key.deriveTestWallet(2);
  const sales = [{ ...sale, payee: payee.address, amount: 500n }, { ...sale, amount: 1200n }];
  const signed = await Promise.all([payer, payee].map((key, index) => key.signPayment(network.id, { ...sales[index], sequence: 0n, expiresAt: 4e9 })));
  signed[0].signature = signed[1].signature;
  context.mock.method(globalThis, "fetch", createLedger(new Map(), [], await computePaymentId(network.id, signed[0])));
  const client = new Client({ network, gateways: ["http://gateway.invalid"], trustGateways: true });
  const results = await client.submitBatch(sales.map((fields, index) => ({ sale: fields, signed: signed[index] })));
  assert.deepEqual(results.map(({ reason }) => `${reason.name} ${reason.code}`), ["OutcomeUnknownError invalid_signature", "DeclinedError insufficient_funds"]);
});

async function signRangedEntry(payerIndex, payeeIndex, amount, nonce) {
  const fields = { ...sale, payee: (await Key.deriveTestWallet(payeeIndex)).address, amount };
  return { sale: fields, signed: await (await Key.deriveTestWallet(payerIndex)).signPayment(network.id, { ...fields, lastEpoch: 99, expiresAt: 4e9 + nonce }) };
}

test("KB2016: ranged payments that need no credit share their requests", async (context) => {
  const entries = await Promise.all(Array.from({ length: 128 }, (_, index) => signRangedEntry(1 + (index % 2), 2 - (index % 2), 1n, index)));
  const { mock } = context.mock.method(globalThis, "fetch", createLedger(new Map(), []));
  const results = await new Client({ network, gateways: ["http://gateway.invalid"], trustGateways: true }).submitBatch(entries);
  assert.ok(results.every(({ value }) => value?.status === "final"));
  assert.ok(mock.callCount() < 20, `${mock.callCount()} requests`);
});

test("KB2017: a ranged payment overtakes none behind an unknown credit", async (context) => {
  const [fields, outcomes] = [{ ...sale, payee: (await Key.deriveTestWallet(2)).address, amount: 500n }, new Map()];
  const credit = { sale: fields, signed: await payer.signPayment(network.id, { ...fields, sequence: 1n, expiresAt: 4e9 }) };
  context.mock.method(globalThis, "fetch", createLedger(outcomes, []));
  const client = new Client({ network, gateways: ["http://gateway.invalid"], trustGateways: true });
  await client.submitBatch([credit, await signRangedEntry(2, 3, 1400n, 0), await signRangedEntry(2, 3, 1000n, 1)], { timeoutMillis: 1000 });
  assert.equal(outcomes.size, 0);
});

test("KB2302: the second copy of a payment in a batch is a repeat", async (context) => {
  const signed = await payer.signPayment(network.id, { ...sale, sequence: 0n, expiresAt: 4e9 });
  context.mock.method(globalThis, "fetch", createLedger(new Map(), []));
  const client = new Client({ network, gateways: ["http://gateway.invalid"], trustGateways: true });
  const results = await client.submitBatch([{ ...sale, amount: 2n }, sale, sale].map((expected) => ({ sale: expected, signed })));
  assert.deepEqual(results.map(({ value }) => value?.isRepeat), [undefined, false, true]);
});
