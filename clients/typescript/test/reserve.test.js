import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import * as voltra from "../dist/index.js";
import { KEY_RECORD_TYPES, computeKeyRecord } from "../dist/key_records.js";
import { computePaymentId, hasValidSignature } from "../dist/payment.js";
import { formatObject } from "../dist/reserve/checksum.js";
import { classifyRefusal } from "../dist/reserve/fares.js";
import { DEADLINE_REGISTER, computeRegisterAddress, getVoucher, signCapture, signLock, signRelease } from "../dist/reserve/payments.js";
import { createState, takeNumber } from "../dist/reserve/state.js";
import { computeReserveAddress } from "../dist/voucher.js";
import { attestOutcome, network, proveAccounts, startGateways } from "./fixture.js";
import { createStorage } from "./memory_storage.js";

const readVectors = (name) => JSON.parse(readFileSync(new URL(`../../../testdata/${name}_vectors.json`, import.meta.url), "utf8"));
const [vectors, depotVectors] = [readVectors("reserve"), readVectors("depot")];
const importKey = (name) => voltra.Key.importSeed(Buffer.from(vectors[`${name}_seed`], "hex"));
const [owner, operator] = [await importKey("owner"), await importKey("operator")];
const reserve = { owner: owner.address, operator: operator.address, voucherKey: owner.address };
const deadline = Math.floor(Date.now() / 1000) + 720 * 3600;
const createRequest = (amount) => ({ payee: operator.address, amount, reference: voltra.createReference() });
const createSilentClient = async (context) => new voltra.Client({ network, gateways: await startGateways(context, [() => new Promise(() => {})]) });

test("locks, captures, releases, registers and key records are the published ones", async () => {
  const { network_id: networkId, payments } = vectors;
  const parseVector = (name) => voltra.parsePayment(JSON.stringify(payments[name].payment));
  const replacement = await importKey("replacement");
  for (const [name, signed] of Object.entries({
    lock: await signLock(networkId, owner, reserve, 2000n, 5000, 10),
    capture: await signCapture(networkId, operator, getVoucher(parseVector("capture")), 275n, 10),
    "largest capture": await signCapture(networkId, replacement.withAccount(operator.address), getVoucher(parseVector("largest capture")), 1n, 10),
    release: await signRelease(networkId, owner, reserve, 1725n, 5000, 6000, 10),
  })) {
    assert.deepEqual(JSON.parse(voltra.formatPayment(signed)), payments[name].payment);
    assert.deepEqual(signed, parseVector(name));
    assert.ok(await hasValidSignature(networkId, signed));
  }
  assert.equal(await computeRegisterAddress(vectors.address, DEADLINE_REGISTER), vectors.deadline_register);
  assert.equal(await computeKeyRecord(KEY_RECORD_TYPES.signer, owner.address, 5, replacement.publicKey), vectors.signer_record_of_account_5);
});

test("a depot merges fares as the Go one does", async (context) => {
  const [client, endorsement] = [await createSilentClient(context), await voltra.signEndorsement(network.id, operator, reserve, 1000n, deadline)];
  const voucher = await voltra.signVoucher(network.id, owner, endorsement, { ...createRequest(800n), number: 0 });
  for (const { fares, journaled, journaled_status: journaledStatus = "pending", captures_open_holds: capturesOpenHolds, expected } of depotVectors.merges) {
    const { amount, ...tap } = depotVectors.fares[journaled] ?? {};
    const payment = amount && JSON.parse(voltra.formatPayment(await signCapture(network.id, operator, voltra.parseVoucher(voucher), BigInt(amount), 9)));
    const options = { key: operator, journal: createStorage(payment ? [JSON.stringify({ status: journaledStatus, payment, ...tap })] : []), capturesOpenHolds, signal: AbortSignal.abort() };
    const captures = await client.captureFares(fares.map((name) => ({ ...depotVectors.fares[name], voucher })), options);
    assert.equal(captures.map(({ status, loss, amount }) => `${status}${loss ? ` ${loss}` : ""} ${amount};`).join(""), expected);
  }
  await assert.rejects(client.captureFares([], { key: operator, journal: createStorage([JSON.stringify({ type: "single", amount: "1", voucher })]) }), /no journal/);
});

test("a depot classifies refusals as the Go one does", () => {
  for (const { balance, register_expiry, register_bits, cutoff, now, expected } of depotVectors.refusals) {
    const evidence = { balance: BigInt(balance), register: (BigInt(register_expiry) << 32n) | BigInt(register_bits), balanceCutoffSeconds: cutoff, registerCutoffSeconds: cutoff, nowSeconds: now };
    const { status, loss = "", isOwnerDishonest = false } = classifyRefusal({ number: 33, expiresAt: 5000 }, 200n, evidence);
    assert.equal(`${status}/${loss}/${isOwnerDishonest}`, expected);
  }
});

test("a reserve signs each number once and no more than its balance, also concurrently and after a failed write", async (context) => {
  const [client, storage] = [await createSilentClient(context), createStorage([formatObject({ ...createState(network.id, reserve), balance: "400", deadline })])];
  let isDiskFull = false;
  const replaceLines = (lines) => (isDiskFull ? Promise.reject(new Error("the disk is full")) : storage.replaceLines(lines));
  let wallet = await client.openReserve({ key: owner, operator: operator.address, storage: { ...storage, replaceLines } });
  await assert.rejects(wallet.signVoucher(createRequest(1n)), { code: "not_endorsed" });
  await assert.rejects(wallet.addEndorsement(vectors.endorsement), /not signed for this reserve/);
  await assert.rejects(wallet.addEndorsement(await voltra.signEndorsement(network.id, operator, reserve, 400n, deadline + 1)), /has the deadline/);
  await wallet.addEndorsement(await voltra.signEndorsement(network.id, operator, reserve, 400n, deadline));
  isDiskFull = true;
  await assert.rejects(wallet.signVoucher(createRequest(10n)), /disk is full/);
  isDiskFull = false;
  const requests = Array.from({ length: 40 }, () => createRequest(10n));
  const vouchers = await Promise.all(requests.map((request) => wallet.signVoucher(request)));
  assert.deepEqual(vouchers.map((text) => voltra.parseVoucher(text).number), [...requests.keys()]);
  await wallet.close();
  await assert.rejects(wallet.signVoucher(requests[0]), /closed/);

  wallet = await client.openReserve({ key: owner, operator: operator.address, storage });
  assert.equal(await wallet.signVoucher(requests[7]), vouchers[7]);
  await assert.rejects(wallet.signVoucher(createRequest(1n)), { code: "exhausted" });
  await assert.rejects(wallet.signVoucher({ ...createRequest(1n), payee: owner.address }), voltra.SaleMismatchError);
  await assert.rejects(client.openReserve({ key: operator, operator: owner.address, storage }), /another reserve/);
});

test("a register is reused only after its vouchers have expired", () => {
  const state = createState(network.id, reserve);
  const takeAt = (cutoffSeconds, expiresAt) => ((state.checkpoint.cutoff = new Date(cutoffSeconds * 1000).toISOString()), takeNumber(state, expiresAt));
  assert.deepEqual([takeAt(0, 1000), takeAt(1060, 2000), takeAt(1061, 3000), takeAt(1061, 2000)], [0, 32, 0, 33]);
});

test("the register resolves a pending capture whose outcome the validators have forgotten", async (context) => {
  const voucher = await voltra.signVoucher(network.id, owner, await voltra.signEndorsement(network.id, operator, reserve, 1000n, deadline), { ...createRequest(200n), number: 0 });
  const [address, pending] = [await computeReserveAddress(reserve), await signCapture(network.id, operator, voltra.parseVoucher(voucher), 200n, 7)];
  const captureFare = async (register) => {
    const [serveProof, finalIds] = [proveAccounts([[address, 300n, 0n], [await computeRegisterAddress(address, 0), 0n, register]]), new Set()];
    const gateways = await startGateways(context, [async (url, request) => {
      if (request.method === "GET") return serveProof(url);
      const signed = voltra.parsePayment(JSON.stringify(await json(request)));
      const id = await computePaymentId(network.id, signed);
      return signed.ranged.lastEpoch === 7 ? [202, { payment_id: id, status: "pending", forgotten: true }] : (finalIds.add(id), attestOutcome(id, "final", [...Array(10).keys()]));
    }]);
    const journal = createStorage([JSON.stringify({ status: "pending", payment: JSON.parse(voltra.formatPayment(pending)), type: "single" })]);
    const [{ status }] = await new voltra.Client({ network, gateways }).captureFares([{ type: "single", amount: "200", voucher }], { key: operator, journal, timeoutMillis: 60_000 });
    return [status, finalIds.size];
  };
  assert.deepEqual(await Promise.all([0n, (BigInt(deadline) << 32n) | 1n].map(captureFare)), [["captured", 1], ["unattributed", 0]]);
});

test("a second storage of a reserve signs nothing after a gateway has denied the reserve", async (context) => {
  const address = await computeReserveAddress(reserve);
  const accounts = [[address, 2000n, 1n], [await computeRegisterAddress(address, DEADLINE_REGISTER), 0n, BigInt(deadline)]];
  let serveProof = proveAccounts([]);
  const client = new voltra.Client({ network, gateways: await startGateways(context, [(url) => serveProof(url)]) });
  const wallet = { sendPayment: async (payment) => ((serveProof = proveAccounts(accounts)), { epoch: 7, isRepeat: false, payment }) };
  const second = await client.openReserve({ key: owner, operator: operator.address, storage: createStorage() });
  for (let count = 0; count < 2; count++) await assert.rejects(second.fundReserve(wallet, 2000n, deadline), { code: "locked" });
  await assert.rejects(second.addEndorsement(await voltra.signEndorsement(network.id, operator, reserve, 2000n, deadline)), /has the deadline/);
});

test("the duplicate of a capture is not paid", async (context) => {
  const request = createRequest(200n);
  const voucher = await voltra.signVoucher(network.id, owner, await voltra.signEndorsement(network.id, operator, reserve, 1000n, deadline), { ...request, number: 0 });
  const capture = await signCapture(network.id, operator, voltra.parseVoucher(voucher), 200n, 7);
  const gateways = await startGateways(context, [async () => attestOutcome(await computePaymentId(network.id, capture), "duplicate", [...Array(10).keys()])]);
  await assert.rejects(new voltra.Client({ network, gateways }).submitPayment(capture, request), { name: "DeclinedError", code: "capture_collision" });
});
