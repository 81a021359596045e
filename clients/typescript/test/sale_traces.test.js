// Replays testdata/sale_traces.json, as client/sale_traces_test.go does.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { mock, test } from "node:test";
import { Client, computePaymentId, formatPayment } from "../dist/index.js";
import { HEADER_TIME_MILLIS, attestOutcome, certifyHeader, network, payer, sale, startGateways } from "./fixture.js";

mock.method(Date, "now", () => HEADER_TIME_MILLIS);

const { traces } = JSON.parse(readFileSync(new URL("../../../testdata/sale_traces.json", import.meta.url)));
const ERROR_NAMES = { SaleMismatchError: "mismatch", RepeatError: "repeat", NoPaymentError: "no_payment", RequestPaidError: "request_paid" };

/** Returns the gateway of trace, and its oldest payment. */
async function buildGateway(trace) {
  const claims = [];
  let signed;
  for (const { amount, epoch, count = 1, ...fields } of trace.payments) {
    for (let index = 0; index < count; index++) {
      signed = await payer.signPayment(network.id, { ...sale, amount: BigInt(amount), expiresAt: 4e9, sequence: BigInt(claims.length) });
      claims.push({ ...JSON.parse(formatPayment(signed)), ...attestOutcome(await computePaymentId(network.id, signed), "final", [0, 1, 2, 3], epoch)[1], ...fields });
    }
  }
  const gateway = ({ pathname, searchParams: query }, { method }) => {
    const [, , , route, name] = pathname.split("/");
    if (route === "checkpoints") return certifyHeader({ number: name === "latest" ? 20 : Number(name) });
    if (method === "POST") return claims.at(-1);
    const minAmount = trace.ignores_min_amount ? 0 : Number(query.get("min_amount"));
    const matches = claims.filter(({ amount }) => amount === query.get("amount") || (query.get("other_amounts") === "true" && amount >= minAmount)).slice(0, 32);
    return { network_id: network.id, payments: matches.filter(({ payment_id, epoch }) => epoch >= query.get("min_epoch") && !query.get("known")?.includes(payment_id)).slice(0, query.get("limit")) };
  };
  return { gateway, signed };
}

function nameResult({ status, isRepeat, paidAtMillis }) {
  return status !== "final" ? "renewed" : isRepeat || paidAtMillis !== undefined ? "claimed_repeat" : "paid";
}

function nameError({ name, message }) {
  return ERROR_NAMES[name] ?? (message.includes("beginSale") ? "not_begun" : message.includes("has not listed") ? "not_listed" : message);
}

assert.ok(traces.length > 0);
for (const trace of traces) {
  test(trace.name, async (context) => {
    const { gateway, signed } = await buildGateway(trace);
    const gateways = await startGateways(context, [gateway]);
    const { amount, min_amount, reusable, start, clock_lead_ms = 0 } = trace.sale;
    const request = { ...sale, amount: BigInt(amount), minAmount: min_amount && BigInt(min_amount), isReusable: reusable, expiresAt: 1 };
    const options = { timeoutMillis: 60_000, start: start && { checkpoint: start, beganAtMillis: Date.now() + clock_lead_ms } };
    // A wait without a payment ends once it has examined the last one.
    const controller = new AbortController();
    const onUnmatched = ({ payment }) => payment.sequence === signed.sequence && controller.abort();
    const calls = {
      submit: (client) => client.submitPayment(signed, request, options),
      cancel: (client) => client.cancelPayment(signed, payer, { ...options, sale: request }),
      wait: async (client) => (await client.waitForPayments(request, { ...options, signal: controller.signal, onUnmatched }))[0],
      renew: (client) => client.renewRequest(request, 60, options),
    };
    const actual = {};
    for (const call of Object.keys(trace.expected)) actual[call] = await calls[call](new Client({ network, gateways })).then(nameResult, nameError);
    assert.deepEqual(actual, trace.expected);
  });
}
