import assert from "node:assert/strict";
import { test } from "node:test";
import { Key, encodeAddress } from "../dist/index.js";
import { hasValidSignature } from "../dist/payment.js";
import { network, sale } from "./fixture.js";

test("a key that cannot be extracted signs payments, and an invalid signature is an error", async () => {
  const { privateKey, publicKey } = await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]);
  const address = encodeAddress(new Uint8Array(await crypto.subtle.exportKey("raw", publicKey)));
  const signPayment = (signMessage) => Key.wrapSigner({ address, signMessage }).signPayment(network.id, { ...sale, expiresAt: 4e9, sequence: 0n });
  assert.ok(await hasValidSignature(network.id, await signPayment(async (digest) => new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, digest)))));
  await assert.rejects(signPayment(async () => new Uint8Array(64)), /invalid signature/);
});
