import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, computePaymentId } from "../dist/index.js";
import { INITIAL_COUNTERS } from "../dist/wallet/record.js";
import { formatHeader, formatWrite } from "../dist/wallet/storage.js";
import { network, payer, sale } from "./fixture.js";
import { createStorage } from "./memory_storage.js";

test("a wallet's storage of version 1 keeps its payments, and gets the present version", async () => {
  const signed = await payer.signPayment(network.id, { ...sale, sequence: 0n, expiresAt: 4e9 });
  const write = formatWrite({ counters: INITIAL_COUNTERS, record: { signed, paymentId: await computePaymentId(network.id, signed), state: "pending" } });
  const storage = createStorage([JSON.stringify({ format: "voltra-wallet", version: 1, networkId: network.id, address: payer.address }), write]);
  const wallet = await new Client({ network, gateways: ["http://gateway.invalid"] }).openWallet({ key: payer, storage });
  assert.equal((await wallet.listPending()).length, 1);
  await wallet.close();
  assert.deepEqual(storage.lines, [formatHeader(network.id, payer.address), write]);
  assert.equal(JSON.parse(storage.lines[0]).version, 2);
});
