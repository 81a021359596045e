import assert from "node:assert/strict";
import { test } from "node:test";
import * as voltra from "../dist/index.js";
import { beginLock, endLock } from "../dist/reserve/ownership.js";
import { attestOutcome, genesis, network, startGateways } from "./fixture.js";
import { createStorage } from "./memory_storage.js";
import { createRequest, getNowSeconds, operator, owner, reserve, startLedger, takeFare } from "./reserve_ledger.js";

const HOUR_SECONDS = 3600;

test("of two concurrent storages, at most one gets the reserve", async (context) => {
  const ledger = await startLedger(context);
  const [first, second] = [await ledger.openStorage(), await ledger.openStorage()];
  ledger.beforeLock = () => ledger.fundReserve(second, 2000n, HOUR_SECONDS);
  await assert.rejects(ledger.fundReserve(first, 2000n, HOUR_SECONDS), { code: "locked" });
  await takeFare(second, 1n);
  await assert.rejects(takeFare(first, 1n), { code: "not_endorsed" });
});

test("an old storage signs nothing beside a new one", async (context) => {
  const ledger = await startLedger(context);
  const [older, newer] = [await ledger.openStorage(), await ledger.openStorage()];
  await ledger.fundReserve(older, 2000n, 60);
  ledger.passSeconds(61);
  await ledger.fundReserve(newer, 2000n, HOUR_SECONDS);
  await assert.rejects(ledger.fundReserve(older, 2000n, HOUR_SECONDS), { code: "locked" });
  ledger.passSeconds(HOUR_SECONDS + 1);
  await ledger.fundReserve(older, 2000n, HOUR_SECONDS);
});

test("KB2004: an uncaptured voucher explains no lock of another storage", async (context) => {
  const [ledger, storage] = [await startLedger(context), createStorage()];
  const older = await ledger.openStorage(storage);
  await ledger.fundReserve(older, 2000n, 100);
  await takeFare(older, 300n);
  const [state, nowSeconds] = [JSON.parse(storage.lines[0]), getNowSeconds()];
  const readEvidence = (addedCount, deadline, cutoffSeconds, register = 0n) =>
    ({ registers: new Map([[0, register]]), deadline, account: { balance: 2000n - (register ? 300n : 0n), nextSequence: ledger.sequence + addedCount, checkpoint: { number: 7, cutoffMillis: 1000 * cutoffSeconds } } });
  const [deadline, captured] = [nowSeconds + HOUR_SECONDS, (BigInt(state.deadline) << 32n) | 1n];
  for (const [addedCount, register, isAdopted] of [[1n, 0n, true], [2n, 0n, false], [2n, captured, true], [3n, captured, false]]) {
    const extended = { ...structuredClone(state), lock: beginLock(state, deadline, 99, readEvidence(0n, state.deadline, nowSeconds), nowSeconds) };
    endLock(extended, undefined, readEvidence(addedCount, deadline, nowSeconds + 1000, register));
    assert.equal(extended.deadline === deadline, isAdopted, `${addedCount} payments and register ${register}`);
  }
});

test("KB2023: no capture counts toward a lock while the register of a voucher has no proof", async (context) => {
  const [ledger, storage] = [await startLedger(context), createStorage()];
  const wallet = await ledger.openStorage(storage);
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  const fares = [await takeFare(wallet, 100n), await takeFare(wallet, 100n)];
  for (const [hourCount, expected] of [[2, undefined], [3, true]]) {
    let lock;
    ledger.beforeLock = () => ({ lock } = JSON.parse(storage.lines.at(-1)));
    await ledger.fundReserve(wallet, 1000n, hourCount * HOUR_SECONDS);
    assert.equal(lock.counts_captures, expected);
    await ledger.captureFares([fares[0]]);
  }
});

test("KB2007: the largest fare, which can create the operator's account, is sent first", async (context) => {
  const [ledger, journal] = [await startLedger(context), createStorage()];
  const [reserveWallet, fares] = [await ledger.openStorage(), []];
  await ledger.fundReserve(reserveWallet, 5000n, HOUR_SECONDS);
  for (const amount of [...Array(130).fill(10n), 200n]) fares.push(await takeFare(reserveWallet, amount));
  await ledger.captureFares(fares, journal);
  const records = journal.lines.map((line) => JSON.parse(line));
  assert.ok(records.findIndex(({ payment }) => payment.amount === "200") < records.findIndex(({ status }) => status === "final"));
});

test("KB1614: a reserve keeps its expired vouchers during a grace", async (context) => {
  const ledger = await startLedger(context);
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  const expired = await takeFare(wallet, 1500n);
  ledger.passOutage(2 * HOUR_SECONDS);
  await assert.rejects(ledger.fundReserve(await ledger.openStorage(), 2000n, HOUR_SECONDS), { code: "locked" });
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  assert.equal(await ledger.captureFares([await takeFare(wallet, 2000n)]), "captured 2000");
  assert.equal(await ledger.captureFares([expired]), "captured 1500");
});

test("KB1614: a depot reports no expiry during a grace", async (context) => {
  const ledger = await startLedger(context);
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  const fare = await takeFare(wallet, 1500n);
  ledger.passOutage(2 * HOUR_SECONDS);
  ledger.balance = 1000n;
  assert.equal(await ledger.captureFares([fare]), "lost unfunded 1500");
});

test("a restored or damaged storage signs no number again", async (context) => {
  const [ledger, storage] = [await startLedger(context), createStorage()];
  const original = await ledger.openStorage(storage);
  await ledger.fundReserve(original, 2000n, HOUR_SECONDS);
  const restored = await ledger.openStorage(createStorage([...storage.lines]));
  assert.equal(await ledger.captureFares([await takeFare(original, 200n)]), "captured 200");
  await assert.rejects(ledger.fundReserve(restored, 2000n, HOUR_SECONDS), { code: "locked" });
  await assert.rejects(takeFare(restored, 1n), { code: "not_endorsed" });
  await assert.rejects(ledger.openStorage(createStorage([storage.lines[0].replace('"used_count":1', '"used_count":0')])), /damaged/);
});

test("KB1820: a storage of the first format adopts no later lock", async (context) => {
  const [ledger, storage] = [await startLedger(context), createStorage()];
  const original = await ledger.openStorage(storage);
  await ledger.fundReserve(original, 2000n, HOUR_SECONDS);
  const { network_id, reserve: terms, checkpoint, balance, deadline: backupDeadline } = JSON.parse(storage.lines[0]);
  await ledger.fundReserve(original, 2000n, 2 * HOUR_SECONDS);
  for (const deadline of [0, backupDeadline]) {
    const stale = await ledger.openStorage(createStorage([JSON.stringify({ format: "voltra/reserve-file/1", network_id, reserve: terms, checkpoint, balance, deadline })]));
    await assert.rejects(ledger.fundReserve(stale, 2000n, HOUR_SECONDS), { code: "locked" });
    await assert.rejects(takeFare(stale, 1n), { code: "not_endorsed" });
  }
});

test("a storage of the first format continues", async (context) => {
  const [ledger, storage] = [await startLedger(context), createStorage()];
  const original = await ledger.openStorage(storage);
  await ledger.fundReserve(original, 2000n, HOUR_SECONDS);
  await takeFare(original, 200n);
  const { network_id, reserve: terms, checkpoint, balance, deadline, endorsement, vouchers, registers } = JSON.parse(storage.lines[0]);
  const line = JSON.stringify({ format: "voltra/reserve-file/1", network_id, reserve: terms, checkpoint, balance, deadline, endorsement, deposit_reference: voltra.createReference(), vouchers, registers });
  const migrated = await ledger.openStorage(createStorage([line]));
  assert.equal(voltra.parseVoucher((await takeFare(migrated, 300n)).voucher).number, 1);
  assert.equal((await ledger.fundReserve(migrated, 2000n, HOUR_SECONDS)).available, 2000n);
  assert.equal(ledger.balance, 2500n);
});

test("a repeated request gets its voucher after a top-up and a capture", async (context) => {
  const ledger = await startLedger(context);
  const [wallet, request] = [await ledger.openStorage(), createRequest(200n)];
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  const voucher = await wallet.signVoucher(request);
  for (const hourCount of [2, 3]) {
    await ledger.fundReserve(wallet, 2000n, hourCount * HOUR_SECONDS);
    assert.equal(await wallet.signVoucher(request), voucher);
    await ledger.captureFares([{ type: "single", amount: "200", voucher }]);
  }
});

test("the amount is available after a late release, and after a voucher that has just expired", async (context) => {
  const ledger = await startLedger(context);
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 1500n, 60);
  await takeFare(wallet, 700n);
  ledger.passSeconds(61);
  ledger.beforeLock = () => void ([ledger.balance, ledger.sequence] = [ledger.balance - 2500n, ledger.sequence + 1n]);
  assert.equal((await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS)).available, 2000n);
  assert.equal(ledger.balance, 2700n);
});

test("a cancelled deposit blocks no later one", async (context) => {
  const ledger = await startLedger(context);
  let cancelledReference;
  const payer = {
    async sendPayment(request) {
      if (request.reference === cancelledReference) throw new voltra.RefusedError("", "cancelled");
      if (cancelledReference) return ledger.wallet.sendPayment(request);
      cancelledReference = request.reference;
      throw new voltra.OutcomeUnknownError("", "no gateway answered");
    },
  };
  const wallet = await ledger.openStorage();
  await assert.rejects(ledger.fundReserve(wallet, 2000n, HOUR_SECONDS, payer), voltra.OutcomeUnknownError);
  assert.equal((await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS, payer)).available, 2000n);
});

test("a fast clock locks no reserve", async (context) => {
  const ledger = await startLedger(context);
  ledger.replay = await ledger.proveState();
  ledger.passSeconds(365 * 24 * HOUR_SECONDS);
  await assert.rejects(ledger.fundReserve(await ledger.openStorage(), 2000n, HOUR_SECONDS), /check the clock/);
  assert.equal(ledger.balance, 0n);
});

test("old proofs deny no rider", async (context) => {
  const [ledger, journal] = [await startLedger(context), createStorage()];
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 200n, HOUR_SECONDS);
  await ledger.captureFares([await takeFare(wallet, 200n)], journal);
  const replay = await ledger.proveState();
  ledger.passSeconds(60);
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  ledger.replay = replay;
  assert.equal(await ledger.captureFares([await takeFare(wallet, 200n)], journal, 2000), "unknown 200");
});

/** Returns the entry of GET /v1/sales for the last capture of journal. */
async function listCapture(journal) {
  const { payment } = JSON.parse(journal.lines.at(-1));
  const [, outcome] = attestOutcome(await voltra.computePaymentId(network.id, voltra.parsePayment(JSON.stringify(payment))), "final", [...Array(10).keys()]);
  return { ...payment, sequence: payment.min_sequence, ...outcome };
}

test("KB1871: a second journal finds a capture beyond the newest payments of its reference", async (context) => {
  const [ledger, journal] = [await startLedger(context), createStorage()];
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  const fares = [await takeFare(wallet, 200n)];
  assert.equal(await ledger.captureFares(fares, journal), "captured 200");
  ledger.saleResponse = { payments: Array(16).fill({ ...(await listCapture(journal)), payer: owner.address }) };
  ledger.servesLookups = true;
  assert.equal(await ledger.captureFares(fares), "captured_earlier 200");
});

test("KB1824: a gateway's claim of a repeat hides no first capture", async (context) => {
  const ledger = await startLedger(context);
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  ledger.addedAgeMillis = 2000;
  assert.equal(await ledger.captureFares([await takeFare(wallet, 200n)]), "captured 200");
});

test("a payment counts as captured once, and a dearer fare of its voucher is listed", async (context) => {
  const [ledger, journal] = [await startLedger(context), createStorage()];
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  const single = await takeFare(wallet, 500n);
  const exit = { ...single, type: "completion", amount: "10", tap_id: voltra.createReference() };
  assert.equal(await ledger.captureFares([exit], journal), "captured 10");
  ledger.passSeconds(1);
  ledger.saleResponse = { payments: [await listCapture(journal)] };
  assert.equal(await ledger.captureFares([exit]), "captured_earlier 10");
  assert.equal(await ledger.captureFares([single], journal), "captured_earlier 10; lost second_exit 500");
  await assert.rejects(ledger.captureFares([exit], createStorage(journal.lines.map((line) => line.replace('"completion"', '"hold"')))), /damaged/);
});

test("an expired fare is reported after its register is reused", async (context) => {
  const ledger = await startLedger(context);
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 2000n, 60);
  const late = await takeFare(wallet, 200n);
  ledger.passSeconds(180);
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  await ledger.captureFares([await takeFare(wallet, 300n)]);
  assert.equal(await ledger.captureFares([late]), "unattributed expired 200");
  ledger.saleResponse = { payments: [], indexed_epochs: { first: 1, last: 7 } };
  assert.equal(await ledger.captureFares([late]), "lost expired 200");
});

test("completions count toward the limits of a reader", async () => {
  const acceptFares = async (options, endorsedAmount, types) => {
    const [reader, results] = [new voltra.FareReader({ networkId: network.id, operator: operator.address, ...options }), []];
    const endorsement = await voltra.signEndorsement(network.id, operator, reserve, endorsedAmount, getNowSeconds() + 720 * HOUR_SECONDS);
    for (const number of [0, 1, 2]) {
      const request = createRequest(500n);
      const voucher = await voltra.signVoucher(network.id, owner, endorsement, { ...request, number });
      for (const type of types) results.push(await reader.acceptVoucher(voucher, request, type).then(() => true, () => false));
    }
    return results.join(" ");
  };
  assert.equal(await acceptFares({ limit: 1000n }, 5000n, ["completion"]), "true true false");
  assert.equal(await acceptFares({ limit: 5000n }, 500n, ["completion"]), "true false false");
  assert.equal(await acceptFares({ limit: 1000n }, 5000n, ["hold", "completion"]), "true true true true false false");
  assert.equal(await acceptFares({ limit: 5000n, denied: new Set([await voltra.computeReserveAddress(reserve)]) }, 5000n, ["completion"]), "false false false");
});

for (const wireVersion of [9, 10]) {
  test(`KB2100: an expired reserve needs no second gateway in wire version ${wireVersion}`, async (context) => {
    const [ledger, storage] = [await startLedger(context), createStorage()];
    if (wireVersion === 10) ledger.grace = { startsAt: 0, endsAt: 0 };
    const original = await ledger.openStorage(storage);
    await ledger.fundReserve(original, 2000n, HOUR_SECONDS);
    await ledger.captureFares([await takeFare(original, 200n)]);
    const expired = await takeFare(original, 300n);
    ledger.passSeconds(2 * HOUR_SECONDS);
    const gateways = [...ledger.gateways, ...(await startGateways(context, [() => [503, {}]]))];
    const client = new voltra.Client({ network: new voltra.Network({ ...genesis, wire_version: wireVersion }), gateways });
    assert.equal((await client.captureFares([expired], { key: operator, journal: createStorage() }))[0].loss, "expired");
    const wallet = await client.openReserve({ key: owner, operator: operator.address, storage });
    assert.equal((await wallet.fundReserve(ledger.wallet, 2000n, getNowSeconds() + HOUR_SECONDS)).available, 2000n);
  });
}

test("KB2101: a gateway cannot hide the grace", async (context) => {
  const [ledger, storage] = [await startLedger(context), createStorage()];
  await ledger.fundReserve(await ledger.openStorage(storage), 2000n, HOUR_SECONDS);
  ledger.passSeconds(2 * HOUR_SECONDS);
  const client = new voltra.Client({ network: new voltra.Network({ ...genesis, wire_version: 10 }), gateways: ledger.gateways });
  const wallet = await client.openReserve({ key: owner, operator: operator.address, storage });
  await assert.rejects(wallet.fundReserve(ledger.wallet, 2000n, getNowSeconds() + HOUR_SECONDS, { timeoutMillis: 1500 }));
});

test("KB2102: a late capture denies no honest rider", async (context) => {
  const [ledger, journal] = [await startLedger(context), createStorage()];
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  const expired = await takeFare(wallet, 1000n);
  ledger.passSeconds(2 * HOUR_SECONDS);
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS); // It sees no grace, like a wallet of wire version 9.
  ledger.grace = { startsAt: getNowSeconds() - 2 * HOUR_SECONDS, endsAt: getNowSeconds() + HOUR_SECONDS };
  const fare = await takeFare(wallet, 1500n);
  assert.equal(await ledger.captureFares([expired], journal), "captured 1000");
  assert.equal(await ledger.captureFares([fare], journal), "lost unfunded 1500");

  ledger.balance = 5000n;
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  ledger.balance = 1000n;
  assert.equal(await ledger.captureFares([await takeFare(wallet, 1500n)], journal), "lost unfunded 1500 dishonest", "the late capture does not explain both fares");
});
