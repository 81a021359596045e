// Marks the tests of open bugs as expected to fail, as package knownbug does in Go.
import assert from "node:assert/strict";

/** Rejects unless runBody rejects with a message that matches failurePattern. */
export async function expectFailure(context, bugId, failurePattern, runBody) {
  await assert.rejects(runBody, { message: failurePattern }, `${context.name} must fail by ${bugId}; if it passes, remove its mark and its known issue`);
  context.diagnostic(`expected failure: ${bugId}`);
}
