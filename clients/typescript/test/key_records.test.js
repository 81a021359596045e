import assert from "node:assert/strict";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import * as voltra from "../dist/index.js";
import { KEY_RECORD_TYPES, computeKeyRecord } from "../dist/key_records.js";
import { attestOutcome, buildReceipt, certifyHeader, network as baseNetwork, proveAccounts, startGateways } from "./fixture.js";
import { createStorage } from "./memory_storage.js";

const [account, recovery, successor] = await Promise.all([1, 2, 3].map(voltra.Key.deriveTestWallet));
const network = Object.assign(baseNetwork, { getMinFirstDeposit: () => 100n });

/** Returns the wallet of recovery. Its gateway answers as gateway.mode says, and refuses each void and each payment to successor. */
async function openRecoveryWallet(context, mode) {
  context.mock.timers.enable({ apis: ["Date"], now: Date.now() });
  const [gateway, accounts, refusedIds] = [{ mode, receiptSequence: 0 }, [[account.address, 1000n, 0n], [recovery.address, 1000n, 0n]], new Set()];
  const gateways = await startGateways(context, [async (url, request) => {
    if (url.pathname.endsWith("/status")) return { network_id: network.id };
    if (url.pathname.includes("/sales/")) return { payments: [] };
    if (url.pathname.endsWith("/receipt")) return buildReceipt(url.pathname.split("/").at(-2), gateway.receiptSequence);
    if (url.pathname.includes("/checkpoints/4/")) {
      const template = Buffer.alloc(181, 1);
      template.writeUInt32BE(gateway.earlierAccountCount, 161);
      return certifyHeader({ template: template.toString("base64"), number: 4 });
    }
    if (url.pathname.includes(`/accounts/${gateway.deniedAddress}/`)) {
      gateway.deniedAddress = undefined;
      return proveAccounts(accounts)({ pathname: "" });
    }
    if (request.method === "GET") return url.pathname.endsWith("/proof") ? (gateway.replay ?? proveAccounts(accounts))(url) : { balance: "1000", next_sequence: "0" };
    const body = await json(request);
    const signed = voltra.parsePayment(JSON.stringify({ signature: "00".repeat(64), ...(body.payment ?? body) }));
    const id = await voltra.computePaymentId(network.id, signed);
    if (body.payment || signed.payee === successor.address) refusedIds.add(id);
    if (gateway.mode !== "loses requests" && !refusedIds.has(id) && !accounts.some(([address]) => address === signed.payee)) {
      accounts.push([signed.payee, signed.amount, 0n]);
      accounts[1][2]++;
    }
    gateway.onPayment?.();
    return gateway.mode === "correct" ? attestOutcome(id, refusedIds.has(id) ? "refused" : "final", [...Array(10).keys()]) : new Promise(() => {});
  }]);
  const wallet = await new voltra.Client({ network, gateways }).openWallet({ key: recovery, storage: createStorage() });
  context.after(() => wallet.close());
  return { gateway, wallet, accounts };
}

/** Calls replaceKey, and aborts it once the gateway has its payment. */
async function interruptReplacement(wallet, gateway) {
  const abort = new AbortController();
  gateway.onPayment = () => abort.abort();
  await assert.rejects(wallet.replaceKey(account.address, successor.publicKey, { signal: abort.signal }), voltra.OutcomeUnknownError);
}

test("a repeated replacement succeeds after a lost answer, and after a recorded one", async (context) => {
  const { gateway, wallet } = await openRecoveryWallet(context, "loses answers");
  await interruptReplacement(wallet, gateway);
  gateway.mode = "correct";
  const { paymentId } = await wallet.replaceKey(account.address, successor.publicKey);
  assert.equal((await wallet.replaceKey(account.address, successor.publicKey)).paymentId, paymentId);
});

test("KB1982: a false absence of a record reports no replaced key", async (context) => {
  const { gateway, wallet, accounts } = await openRecoveryWallet(context, "correct");
  await wallet.replaceKey(account.address, successor.publicKey);
  accounts[1][2]++;
  gateway.deniedAddress = accounts[2][0];
  await assert.rejects(wallet.replaceKey(account.address, successor.publicKey), voltra.KeyRecordedError);
  assert.equal(gateway.deniedAddress, undefined);
});

test("KB2024: an old checkpoint reports no replaced key", async (context) => {
  const { gateway, wallet, accounts } = await openRecoveryWallet(context, "correct");
  await wallet.replaceKey(account.address, successor.publicKey);
  gateway.replay = proveAccounts(accounts);
  context.mock.timers.tick(60_000);
  await assert.rejects(wallet.replaceKey(account.address, successor.publicKey), voltra.KeyRecordedError);
});

test("KB1825: a repeated replacement fails after a later payment of the recovery account", async (context) => {
  const { gateway, wallet, accounts } = await openRecoveryWallet(context, "loses answers");
  await interruptReplacement(wallet, gateway);
  gateway.mode = "correct";
  accounts[1][2]++;
  await assert.rejects(wallet.replaceKey(account.address, successor.publicKey), voltra.KeyRecordedError);
});

test("KB1872: a repeated replacement fails after an earlier payment of the recovery account", async (context) => {
  const { gateway, wallet, accounts } = await openRecoveryWallet(context, "loses answers");
  [accounts[1][2], gateway.receiptSequence] = [1n, 1];
  await interruptReplacement(wallet, gateway);
  gateway.mode = "correct";
  await assert.rejects(wallet.replaceKey(account.address, successor.publicKey), voltra.KeyRecordedError);
});

for (const isRecordRecent of [true, false]) {
  test(`KB1873: a repeated replacement by a successor ${isRecordRecent ? "fails two" : "succeeds three"} epochs after its record`, async (context) => {
    const { gateway, wallet, accounts } = await openRecoveryWallet(context, "loses answers");
    accounts.push([await computeKeyRecord(KEY_RECORD_TYPES.nextRecovery, account.address, 0, recovery.address), 100n, 0n]);
    gateway.earlierAccountCount = isRecordRecent ? 2 : 3;
    await interruptReplacement(wallet, gateway);
    gateway.mode = "correct";
    const repeated = wallet.replaceKey(account.address, successor.publicKey);
    await (isRecordRecent ? assert.rejects(repeated, voltra.KeyRecordedError) : repeated);
  });
}

test("a key is replaced after a cancelled payment", async (context) => {
  const { gateway, wallet } = await openRecoveryWallet(context, "loses requests");
  await interruptReplacement(wallet, gateway);
  gateway.mode = "correct";
  await wallet.cancelPayments(wallet.listPending().map(({ paymentId }) => paymentId));
  assert.equal((await wallet.replaceKey(account.address, successor.publicKey)).status, "final");
});

test("a recovery account is reported as set without its funds", async (context) => {
  const { wallet } = await openRecoveryWallet(context, "correct");
  await assert.rejects(wallet.setRecoveryAccount(account.address, successor.address), voltra.RecoveryUnfundedError);
});
