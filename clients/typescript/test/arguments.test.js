// Callers in plain JavaScript have no compiler to check their arguments.
import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { Client, Key, Network, encodeAddress, formatAmount, formatPayment, formatRequest, parseAmount, parseRequest } from "../dist/index.js";
import { network, payer, sale } from "./fixture.js";

const request = { ...sale, expiresAt: 1_800_000_000 };

test("only a Uint8Array is a seed or a public key", async () => {
  for (const value of ["x".repeat(32), [..."x".repeat(32)], new Array(32), { length: 32 }, new Float64Array(32).fill(0.5), new Uint16Array(32).fill(256), new ArrayBuffer(32), undefined]) {
    await assert.rejects(Key.importSeed(value), /seed must be a Uint8Array/);
    assert.throws(() => encodeAddress(value), /publicKey must be a Uint8Array/);
  }
  const keys = await Promise.all([new Uint8Array(32).fill(7), Buffer.alloc(32, 7), runInNewContext("new Uint8Array(32).fill(7)")].map(Key.importSeed));
  assert.equal(new Set(keys.map(({ address }) => address)).size, 1);
  for (const index of ["", true, -1, 0.5]) await assert.rejects(Key.deriveTestWallet(index), /index must be/);
});

test("an amount, time or reference of another type is not formatted", async () => {
  for (const amount of [3.5, 350, "350", -5n, undefined]) assert.throws(() => formatAmount(amount), /amount must be/);
  assert.throws(() => parseAmount(350), /amount must be/);
  const signed = await payer.signPayment(network.id, { ...request, sequence: 0n });
  for (const change of [{ amount: 4 }, { amount: 0n }, { reference: undefined }, { reference: `${sale.reference}&amount=1` }, { payee: undefined }, { expiresAt: 1.8e12 }, { expiresAt: null }]) {
    assert.throws(() => formatRequest({ ...request, ...change }), /must be/);
    assert.throws(() => formatPayment({ ...signed, ...change }), /must be/);
  }
});

test("a cancellation checks the sale before it sends anything", async () => {
  const signed = await payer.signPayment(network.id, { ...request, sequence: 0n });
  const client = new Client({ network, gateways: ["http://gateway.invalid"] });
  await assert.rejects(client.cancelPayment(signed, payer, { sale: { ...sale, amount: 1n }, signal: AbortSignal.abort() }), { name: "SaleMismatchError" });
});

test("a scanned request can have white space around it", () => {
  for (const [prefix, suffix] of [["", "\r"], ["", "\r\n"], [" ", " "], ["\ufeff", "\t"]]) assert.deepEqual(parseRequest(prefix + formatRequest(request) + suffix), request);
});

test("a client refuses thresholds that the faulty validators could meet", () => {
  const createClient = (validatorCount, prefix_length, required_count) => {
    const validators = new Array(validatorCount).fill({ public_key: "00".repeat(32) });
    return new Client({ network: new Network({ network_id: network.id, validators, attestation_thresholds: [{ prefix_length, required_count }] }), gateways: ["http://gateway.invalid"] });
  };
  createClient(5, 5, 2);
  createClient(2000, 96, 61);
  assert.throws(() => createClient(5, 5, 1), /probability 2\^-?0.0/);
  assert.throws(() => createClient(10, 2, 2), /probability 2\^-5.5/);
  assert.throws(() => createClient(2000, 96, 58), /attestation_thresholds/);
});
