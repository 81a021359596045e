// Reads an account's history from the archive of a real devnet. It needs Go.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { verifyHistory } from "../../dist/history_proof.js";
import { Client, Key, Network, ReadAccess, createReadGrant, createReference } from "../../dist/index.js";
import { readManifest } from "./manifest.js";

const directory = mkdtempSync(join(tmpdir(), "voltra-history-"));
const [executable, devnetDirectory] = [join(directory, "voltra"), join(directory, "devnet")];
const options = { timeoutMillis: 60_000 };
let devnet, gateways, network, client, shop, customer;

const runVoltra = (...parameters) => execFileSync(executable, parameters, { cwd: directory, encoding: "utf8", env: { ...process.env, VOLTRA_DEVNET: devnetDirectory } });
const listAmounts = (history) => history.payments.map(({ payment }) => payment.amount);

async function submitPayment(payer, payee, amount) {
  const request = { payee: payee.address, amount, reference: createReference(), expiresAt: Math.floor(Date.now() / 1000) + 120, lastEpoch: await client.computeLastEpoch(120, options) };
  return client.submitPayment(await payer.signPayment(network.id, request), request, options);
}

before(async () => {
  execFileSync("go", ["build", "-o", executable, "./cmd/voltra"], { cwd: fileURLToPath(new URL("../../../..", import.meta.url)) });
  devnet = spawn(executable, ["devnet", "--json", "--archive", "--dir", devnetDirectory], { stdio: ["ignore", "pipe", "inherit"] });
  const manifest = await readManifest(devnet.stdout);
  network = new Network(JSON.parse(readFileSync(manifest.genesis_path, "utf8")));
  gateways = manifest.validators.map(({ api_url }) => api_url);
  client = new Client({ network, gateways: [gateways[1], gateways[0]] });
  [shop, customer] = [await Key.deriveTestWallet(1_000_000), await Key.deriveTestWallet(1)];
});

after(async () => {
  if (devnet?.kill("SIGTERM")) await once(devnet, "exit");
  rmSync(directory, { recursive: true });
});

test("a grant of the command follows a new account, and the command reads with a grant of the SDK", async () => {
  runVoltra("key", "create", "shop.key", "--test-wallet", "1000000");
  runVoltra("statement", "grant", shop.address, "--key", "shop.key", "--output", "command.grant");
  const access = await ReadAccess.parseGrant(network, readFileSync(join(directory, "command.grant"), "utf8"));
  const [amounts, stop] = [[], new AbortController()];
  const followed = client.followPayments(access, 0, async (history) => {
    const count = amounts.push(...listAmounts(history));
    if (count === 3) stop.abort();
    else if (history.payments.length > 0) await (count === 1 ? submitPayment(customer, shop, 200n) : submitPayment(shop, customer, 500n));
  }, { signal: stop.signal });
  await submitPayment(customer, shop, 350n);
  await followed;
  assert.deepEqual(amounts, [350n, 200n, 500n]);

  const newest = await client.listPayments(ReadAccess.useKey(network, shop), { count: 2, ...options });
  assert.deepEqual([listAmounts(newest), newest.closing.balance], [[500n, 200n], 50n]);
  assert.deepEqual(listAmounts(await client.listPayments(access, { lastCheckpoint: newest.opening.checkpoint, ...options })), [350n]);
  writeFileSync(join(directory, "sdk.grant"), await createReadGrant(network, shop, Math.floor(Date.now() / 1000) + 600));
  assert.match(runVoltra("statement", "list", shop.address, "--grant", "sdk.grant"), /balance 0\.50/);
});

test("an expired grant ends the stream, and so does an error of the callback", async () => {
  await assert.rejects(client.followPayments(await ReadAccess.parseGrant(network, await createReadGrant(network, shop, 1)), 0, assert.fail), /unauthorized/);
  await assert.rejects(client.followPayments(ReadAccess.useKey(network, shop), 0, () => Promise.reject(new Error("the database is full"))), /database/);
});

test("a page that omits, repeats or changes a payment fails verification", async () => {
  const access = ReadAccess.useKey(network, shop);
  const fetchRoute = async (route) => {
    const target = `/v1/archive/accounts/${shop.address}/${route}`;
    const { header, decryptResponse } = await access.authorizeRequest(target);
    return decryptResponse(await (await fetch(gateways[0] + target, { headers: { authorization: header } })).text());
  };
  const page = await fetchRoute("payments?proofs=true&voids=true");
  const [opening, closing] = [await fetchRoute("balances/0"), await fetchRoute(`balances/${page.last_checkpoint}`)];
  const verifyRows = (indexes, changes = {}) => verifyHistory(network, shop.address, [0, page.last_checkpoint], opening, closing, async () => (
    { payments: indexes.map((index) => ({ ...page.payments[index], ...changes })), checkpoints: indexes.map((index) => page.checkpoints[index]) }));
  assert.deepEqual(listAmounts(await verifyRows([0, 1, 2])), [350n, 200n, 500n]);
  await assert.rejects(verifyRows([0, 2]), /closing balance/);
  await assert.rejects(verifyRows([0, 1]), /closing balance/);
  await assert.rejects(verifyRows([0, 0, 1, 2]), /repeated/);
  await assert.rejects(verifyRows([0, 1, 2], { reference: "00".repeat(16) }), /path/);
});

test("a list and a receipt renew the trust periods (KB1753)", async (context) => {
  const { paymentId } = await submitPayment(customer, shop, 1n);
  const { mock } = context.mock.method(network, "recordHeader");
  const hasRecorded = (number) => mock.calls.some(({ arguments: [header] }) => header.checkpoint.number === number);
  assert.ok(hasRecorded((await client.listPayments(ReadAccess.useKey(network, shop), options)).closing.checkpoint));
  mock.resetCalls();
  assert.ok(hasRecorded((await client.fetchReceipt(paymentId, options)).epoch));
});
