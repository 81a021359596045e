import assert from "node:assert/strict";
import { test } from "node:test";
import * as voltra from "../dist/index.js";
import { attestOutcome, network, payer, proveAccounts, sale, startGateways } from "./fixture.js";
import { createStorage } from "./memory_storage.js";

test("KB2262: the reference of a key command disables no search", async (context) => {
  const reference = Buffer.from("voltra/k").toString("hex").padEnd(32, "0");
  const request = { ...sale, reference, expiresAt: Math.floor(Date.now() / 1000) + 600, lastEpoch: 99 };
  const paid = await payer.signPayment(network.id, request);
  const paymentId = await voltra.computePaymentId(network.id, paid);
  const listed = { ...JSON.parse(voltra.formatPayment(paid)), ...attestOutcome(paymentId, "final", [...Array(10).keys()])[1] };
  const gateways = await startGateways(context, [(url, { method }) => {
    if (url.pathname.includes("/sales/")) return { payments: [listed] };
    return method === "GET" ? { network_id: network.id, balance: "1000", next_sequence: "1" } : [503, {}];
  }]);
  const wallet = await new voltra.Client({ network, gateways }).openWallet({ key: payer, storage: createStorage() });
  context.after(() => wallet.close());
  await assert.rejects(wallet.sendPayment({ ...request, expiresAt: request.expiresAt + 1 }), { code: "confirmation_required" });
});

/** Returns the proof of a task that expects checkpoint 100, and gets a current checkpoint 7. onRefutation gets the task's controller and that of the wallet. */
async function proveEarlierAccount(context, onRefutation) {
  const [task, lifetime, serveProof] = [new AbortController(), new AbortController(), proveAccounts([[payer.address, 1000n, 0n]])];
  const gateways = await startGateways(context, [(url) => {
    if (Number(url.searchParams.get("min_checkpoint")) <= 7) return url.pathname.endsWith("/status") ? { network_id: network.id } : serveProof(url);
    onRefutation(task, lifetime);
    return [404, { code: "checkpoint_not_found" }];
  }]);
  const wallet = await new voltra.Client({ network, gateways }).openWallet({ key: payer, storage: createStorage() });
  context.after(() => wallet.close());
  return wallet.host.requests.proveAccount({ minSequence: 0, minCheckpoint: 0, expectedCheckpoint: 100, timeoutMillis: 60_000 }, task.signal, lifetime.signal);
}

test("KB2263: a wallet that closes during the refutation assumes no restore", async (context) => {
  const { checkpoint, isCurrent } = await proveEarlierAccount(context, (task, lifetime) => (task.abort(), lifetime.abort()));
  assert.deepEqual([checkpoint, isCurrent], [7, false]);
});

test("KB2263: the timeout of the task does not shorten the refutation", async (context) => {
  const startMillis = performance.now();
  assert.equal((await proveEarlierAccount(context, (task) => task.abort())).isCurrent, true);
  assert.ok(performance.now() - startMillis > 1900);
});
