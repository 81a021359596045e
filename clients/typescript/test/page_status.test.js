import assert from "node:assert/strict";
import { cpSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";

// The generated directory has no package.json, so Node.js would load its files as CommonJS.
const directory = mkdtempSync(join(tmpdir(), "voltra-page-"));
cpSync(new URL("../../../internal/terminalpage/static/generated", import.meta.url), directory, { recursive: true });
writeFileSync(join(directory, "package.json"), '{"type": "module"}');
const { computePaidAmount, computeRefundableAmount, getPaymentKey } = await import(pathToFileURL(join(directory, "page/amounts.js")));
const { cancelSale, classifyRefund, listDebts, settleDebts } = await import(pathToFileURL(join(directory, "page/debts.js")));
const { computeRefundedBounds } = await import(pathToFileURL(join(directory, "page/refunds.js")));
const { describeSale } = await import(pathToFileURL(join(directory, "page/status.js")));
rmSync(directory, { recursive: true });

test("a sale with a refused payment is not paid only while the balance shows no other payment", () => {
  const sale = { request: { amount: 350n, expiresAt: 300 }, payment: {}, outcome: "refused" };
  const getHeadline = (check) => describeSale(sale, {}, { timeMillis: 0, unverifiedAmount: 0n, hasFailed: false, ...check }, 0).headline;
  assert.deepEqual([{ unverifiedAmount: 349n }, { unverifiedAmount: 350n }, { hasFailed: true }].map(getHeadline), ["Not paid", "Cannot check", "Cannot check"]);
});

test("a duplicate is no second payment, and another amount needs the cashier", () => {
  const request = { amount: 350n, expiresAt: 300 };
  for (const [fields, ...expected] of [
    [{ outcome: "duplicate" }, "final", "Paid earlier", 350n],
    [{ outcome: "duplicate", walletCoins: ["a"] }, "final", "Paid earlier", 350n],
    [{ outcome: "duplicate", walletCoins: ["a", "b"] }, "refund", "Paid 2 times", 700n],
    [{ otherAmounts: { a: 400n }, walletCoins: ["b"] }, "refund", "Paid 7.50 for 3.50", 750n],
    [{ otherAmounts: { a: 400n }, settledCount: 0, settledOtherCount: 1 }, "final", "Paid 4.00 for 3.50", 400n],
    [{ otherAmounts: { a: 400n }, settledCount: 0, settledOtherCount: 1, walletCoins: ["b"] }, "refund", "Paid 7.50 for 3.50", 750n],
  ]) {
    const { state, headline } = describeSale({ request, ...fields }, {}, {}, 0);
    assert.deepEqual([state, headline, computePaidAmount({ request, ...fields })], expected);
  }
});

test("a tip counts once, and only a refusal frees the amount of a refund", () => {
  const payment = { payer: "a", amount: 400n, expiresAt: 300, sequence: 0n, ranged: { lastEpoch: 9, nonce: 1 } };
  const [paymentKey, first] = [getPaymentKey(payment), { ...payment, ranged: { lastEpoch: 9, nonce: 2 } }];
  const sale = { request: { amount: 350n, minAmount: 350n }, payment, outcome: "duplicate", walletCoins: ["b"], walletPayments: { [getPaymentKey(first)]: first } };
  assert.equal(computePaidAmount(sale), 400n);
  for (const [outcome, ...expected] of [[undefined, "Refunding 1.00", 300n], ["final", "Refunded 1.00 of 4.00", 300n], ["refused", "Refund of 1.00 refused", 400n]]) {
    const refunded = { ...sale, refunds: [{ paymentKey, payment: { amount: 100n }, outcome }] };
    assert.deepEqual([describeSale(refunded, {}, {}, 0).headline, computeRefundableAmount(refunded, first)], expected);
  }
});

/** Applies steps such as "pay a 500", "refund a 200", "final 0", "refused 0", "cancel" and "settle" to a sale of 5.00. */
function runSteps(steps, classify = classifyRefund) {
  const sale = { request: { amount: 500n, expiresAt: 300 }, walletPayments: {}, refunds: [] };
  for (const [action, name, amountText = "0"] of steps.split(", ").map((step) => step.split(" "))) {
    const amount = BigInt(amountText);
    if (action === "pay") {
      const payment = { payer: name, amount, expiresAt: 300, sequence: 0n };
      sale.walletPayments[getPaymentKey(payment)] = payment;
      if (amount === sale.request.amount) (sale.walletCoins ??= []).push(name);
      else (sale.otherAmounts ??= {})[name] = amount;
    } else if (action === "refund") {
      const paymentKey = getPaymentKey(Object.values(sale.walletPayments).find(({ payer }) => payer === name));
      sale.refunds.push({ paymentKey, payment: { amount }, ...classify(sale, paymentKey, amount) });
    } else if (action === "settle") Object.assign(sale, settleDebts(sale, sale));
    else if (action === "cancel") sale.isCancelled = true;
    else sale.refunds[name].outcome = action;
  }
  return sale;
}

const formatDebts = (sale) => listDebts(sale).map(({ payer, amount }) => `${payer} ${amount}`).join(", ");

test("each payment has its own debt until it is refunded or settled", () => {
  for (const [steps, expected] of [
    ["pay a 500, refund a 200, final 0", ""],
    ["pay a 500, pay b 500", "b 500"],
    ["pay a 500, pay b 500, refund b 500", "b 500"],
    ["pay a 500, pay b 500, refund b 500, final 0", ""],
    ["pay a 500, pay b 500, refund a 500, final 0", ""],
    ["pay a 500, pay b 500, refund b 200, final 0", "b 300"],
    ["pay a 500, pay b 500, refund b 250, final 0, refund a 250, final 1", "b 250"],
    ["pay a 500, pay b 500, pay c 500, refund c 500, final 0", "b 500"],
    ["pay a 500, refund a 500, final 0, pay b 500", "b 500"],
    ["pay a 500, refund a 200, final 0, pay b 500, refund a 300, final 1", "b 500"],
    ["pay a 500, refund a 500, final 0, pay b 500, refund b 500, final 1", ""],
    ["pay a 500, pay b 500, refund a 500, final 0, refund b 500, final 1, pay c 500", "c 500"],
    ["pay a 500, pay b 500, settle, pay c 500", "c 500"],
    ["pay a 300, refund a 100, final 0", "a 200"],
    ["pay a 300, refund a 300, final 0, pay b 500", ""],
    ["pay a 600, refund a 40, final 0", "a 60"],
    ["pay a 600, refund a 100, final 0", ""],
    ["pay a 600, pay b 500", "a 600"],
    ["cancel, pay a 500, refund a 200, final 0", "a 300"],
    ["pay a 500, refund a 200, refused 0", "a 200"],
    ["pay a 500, refund a 200, refused 0, refund a 200, refused 1", "a 200"],
    ["pay a 500, refund a 200, refused 0, refund a 50, final 1", "a 150"],
    ["pay a 500, refund a 200, refused 0, refund a 200, final 1", ""],
    ["pay a 500, refund a 200, refund a 300, final 1, refused 0", "a 200"],
    ["pay a 500, refund a 200, refund a 300, refused 1, refused 0", "a 500"],
    ["pay a 500, refund a 200, refused 0, settle", ""],
    ["pay a 500, refund a 200, refused 0, settle, refund a 100, refused 1", "a 100"],
    ["pay a 500, pay b 500, refund b 500, refused 0, settle", ""],
    ["pay a 500, pay b 500, refund a 100, refused 0, refund b 500, final 1", "a 100"],
  ]) {
    const sale = runSteps(steps);
    assert.equal(formatDebts(sale), expected, steps);
    const isPending = sale.refunds.some(({ outcome }) => !outcome);
    if (!isPending) assert.equal(describeSale(sale, {}, {}, 0).state === "refund", expected !== "", steps);
  }
});

test("an overpayment that is refunded in full is not the purchase", () => {
  for (const [steps, expected] of [
    ["pay a 900, refund a 900, final 0, pay b 500", ""],
    ["pay a 900, refund a 300, final 0, refund a 600, final 1, pay b 500", ""],
    ["pay a 900, refund a 900, pay b 500", "a 900"],
    ["pay a 900, refund a 900, refused 0, pay b 500", "a 900"],
    ["pay a 900, refund a 900, final 0, pay b 600", "b 100"],
    ["pay a 900, refund a 900, final 0, pay b 500, pay c 500", "c 500"],
    ["pay a 900, refund a 900, final 0, pay b 500, refund b 500, final 1, pay c 500", "c 500"],
    ["pay a 900, refund a 450, refused 0, refund a 450, final 1, pay b 500", "b 500"],
    ["pay a 900, refund a 400, final 0, pay b 500", "b 500"],
    ["pay a 900, refund a 400, final 0, refund a 500, final 1, pay b 500", "b 500"],
  ]) assert.equal(formatDebts(runSteps(steps)), expected, steps);
});

test("a payment that replaces a refunded other amount is final", () => {
  for (const [steps, expected] of [
    ["pay a 900, refund a 900, final 0", "closed"],
    ["pay a 900, refund a 900, final 0, pay b 500", "final"],
    ["pay a 300, refund a 300, final 0, pay b 500", "final"],
    ["pay a 300, refund a 300, final 0, pay b 500, refund b 500, final 1", "closed"],
    ["pay a 300, refund a 300, final 0, pay b 500, pay c 500", "refund"],
    ["cancel, pay a 300, refund a 300, final 0, pay b 500", "refund"],
  ]) {
    const { state, detail } = describeSale(runSteps(steps), {}, {}, 0);
    assert.deepEqual([state, /hand over the goods/.test(detail)], [expected, expected === "final"], steps);
  }
});

test("a debt that depends on the purpose of a partial refund or of Settled names the alternative", () => {
  const settledText = "But if you have returned the settled payment, keep 5.00 of the payment of wallet …b for the goods.";
  for (const [steps, expected] of [
    ["pay a 500, pay b 500, refund a 100, final 0", "But if the refund to wallet …a was for returned goods, refund the payment of wallet …b instead."],
    ["pay a 500, pay b 500, refund b 100, final 0", "But if the refund to wallet …b was for returned goods, refund the payment of wallet …a instead."],
    ["pay a 500, pay b 500", undefined],
    ["pay a 500, pay b 500, refund a 500, refused 0", undefined],
    ["pay a 500, pay b 500, refund a 100, final 0, refund b 500, final 1", undefined],
    ["pay a 500, refund a 100, final 0, pay b 500, refund b 200, final 1", undefined],
    ["pay a 300, settle, pay b 500", settledText],
    ["pay a 900, settle, pay b 500", settledText],
    ["pay a 300, settle, pay b 600, refund b 100, final 0", settledText],
    ["pay a 300, settle, pay b 200", undefined],
    ["pay a 300, settle, pay b 500, settle, pay c 500", undefined],
    ["cancel, pay a 300, settle, pay b 500", undefined],
  ]) assert.equal(describeSale(runSteps(steps), {}, {}, 0).detail.match(/But if.*/)?.[0], expected, steps);
});

test("a record without isOfPurchase, retriedAmount and settledKeys has its debts", () => {
  for (const [steps, fields, expected] of [
    ["pay a 500, refund a 500, final 0, pay b 500", {}, "b 500"],
    ["pay a 500, pay b 500, refund b 500, final 0", {}, ""],
    ["pay a 500, refund a 200, refused 0", {}, "a 200"],
    ["pay a 500, refund a 200, refused 0, refund a 200, final 1", {}, ""],
    ["pay a 500, pay b 500, pay c 500", { settledCount: 2, settledOtherCount: 0 }, "c 500"],
  ]) assert.equal(formatDebts({ ...runSteps(steps, () => ({})), ...fields }), expected, steps);
});

test("Settled covers only the debts that the cashier has seen", () => {
  const shownSteps = "pay a 500, pay b 500, refund a 100";
  const current = runSteps(`${shownSteps}, refused 0, pay c 500`);
  assert.equal(formatDebts({ ...current, ...settleDebts(current, runSteps(shownSteps)) }), "a 100, c 500");
});

test("a pending refund is never certain to be in the balance", () => {
  const refunds = [{ outcome: "final", epoch: 7 }, { outcome: "final", epoch: 8 }, {}, { outcome: "refused" }].map((fields, index) => ({ ...fields, createdAtMillis: 0, payment: { amount: 10n ** BigInt(index) } }));
  assert.equal(computeRefundedBounds([{ refunds }], 7, 1000), undefined);
  assert.deepEqual(computeRefundedBounds([{ refunds }], 7, 600_000), { minAmount: 1n, maxAmount: 111n });
});

test("KB2009: a refund of the excess keeps that payment as the purchase", () => {
  assert.equal(formatDebts(runSteps("pay a 2000, pay b 3000")), "a 1500, b 3000");
  assert.equal(formatDebts(runSteps("pay a 2000, pay b 3000, refund a 1500, final 0")), "b 3000");
});

test("KB2010: a further payment decides the status of a sale whose other amount does not pay it", () => {
  const describeState = (steps, outcome) => describeSale({ ...runSteps(steps), payment: {}, outcome }, {}, { unverifiedAmount: 0n }, 0);
  for (const steps of ["pay a 200, settle", "pay a 200, refund a 200, final 0"]) {
    assert.deepEqual([undefined, "refused"].map((outcome) => describeState(steps, outcome).headline), ["Pending", "Not paid"], steps);
  }
  for (const steps of ["pay a 200", "pay a 700, settle", "pay a 200, refund a 100, final 0"]) assert.match(describeState(steps, "refused").detail, /further payment is refused/, steps);
});

test("KB2011: the cancellation of a second payment leaves the sale paid", () => {
  const paid = runSteps("pay a 500");
  const cancelled = { ...paid, ...cancelSale(paid, 0), payment: {}, outcome: "refused" };
  assert.deepEqual([cancelled.isCancelled, formatDebts(cancelled), describeSale(cancelled, {}, {}, 0).headline], [true, "", "Final"]);
  assert.equal(formatDebts({ ...paid, ...cancelSale(runSteps("cancel"), 0) }), "a 500");
});
