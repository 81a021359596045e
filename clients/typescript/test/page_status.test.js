import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

// The generated directory has no package.json, so Node.js would load the file as CommonJS.
const source = await readFile(new URL("../../../internal/terminalpage/static/generated/page/status.js", import.meta.url));
const { describeSale } = await import(`data:text/javascript;base64,${source.toString("base64")}`);

test("a sale with a refused payment is not paid only while the balance shows no other payment", () => {
  const sale = { request: { amount: 350n, expiresAt: 300 }, payment: {}, outcome: "refused" };
  const getHeadline = (check) => describeSale(sale, {}, { timeMillis: 0, unverifiedAmount: 0n, hasFailed: false, ...check }, 0).headline;
  assert.deepEqual([{ unverifiedAmount: 349n }, { unverifiedAmount: 350n }, { hasFailed: true }].map(getHeadline), ["Not paid", "Cannot check", "Cannot check"]);
});
