import assert from "node:assert/strict";
import { test } from "node:test";
import { concatenateBytes } from "../dist/bytes.js";
import { Configuration } from "../dist/configuration.js";
import { GROUP_ORDER, computeChallenge, encodeInteger } from "../dist/zip215.js";
import { expectFailure } from "./known_bug.js";

// The key is the base point, so its secret is 1.
const BASE_POINT = new Uint8Array(Buffer.from(`58${"66".repeat(31)}`, "hex"));
const ORDER_TWO_POINT = encodeInteger(2n ** 255n - 20n);
const VOTE_COUNT = 100;

/** Returns the processor time in microseconds for the verification of VOTE_COUNT votes whose R is commitment. */
async function measureVerification(commitment, nonce) {
  const configuration = new Configuration(new Uint8Array(32), 0, 0, [BASE_POINT], { thresholds: [] });
  const votes = await Promise.all(Array.from({ length: VOTE_COUNT }, async (_, index) => {
    const digest = new Uint8Array(32).fill(index);
    const response = (nonce + (await computeChallenge(commitment, BASE_POINT, digest))) % GROUP_ORDER;
    return { validator: 0, digest, signature: concatenateBytes(commitment, encodeInteger(response)) };
  }));
  const startUsage = process.cpuUsage();
  assert.ok(await configuration.verifySignatures(votes), "the votes are valid");
  const { user, system } = process.cpuUsage(startUsage);
  return user + system;
}

test("votes with a torsion component cost at most twice as much as others", (context) =>
  expectFailure(context, "KB901", /times the processor time/, async () => {
    const honestMicros = Math.min(await measureVerification(BASE_POINT, 1n), await measureVerification(BASE_POINT, 1n), await measureVerification(BASE_POINT, 1n));
    const ratio = (await measureVerification(ORDER_TWO_POINT, 0n)) / honestMicros;
    assert.ok(ratio <= 2, `votes with torsion take ${ratio.toFixed(1)} times the processor time`);
  }));
