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
  for (const [outcome, ...expected] of [[undefined, "Refunding 1.00", 300n], ["final", "Refunded 1.00 of 4.00", 300n], ["refused", "Paid earlier", 400n]]) {
    const refunded = { ...sale, refunds: [{ paymentKey, payment: { amount: 100n }, outcome }] };
    assert.deepEqual([describeSale(refunded, {}, {}, 0).headline, computeRefundableAmount(refunded, first)], expected);
  }
});
