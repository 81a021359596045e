import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../dist/index.js";
import { certifyHeader, network, payer, proveAccounts, startGateways } from "./fixture.js";
import { createStorage } from "./memory_storage.js";
import { getNowSeconds, startLedger, takeFare } from "./reserve_ledger.js";

const HOUR_SECONDS = 3600;

/** Returns a function that restores the present state of ledger. */
function createBackup(ledger) {
  const { balance, sequence, depositCount } = ledger;
  const [registers, finalTimes] = [new Map(ledger.registers), new Map(ledger.finalTimes)];
  return () => Object.assign(ledger, { balance, sequence, depositCount, registers, finalTimes }).passSeconds(60);
}

test("KB2020: a depot captures again what a restore has lost, and reports it as new only once", async (context) => {
  const [ledger, journal] = [await startLedger(context), createStorage()];
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 2000n, HOUR_SECONDS);
  const fares = [await takeFare(wallet, 100n), await takeFare(wallet, 200n)];
  assert.equal(await ledger.captureFares([fares[0]], journal), "captured 100");
  const restoreBackup = createBackup(ledger);
  assert.equal(await ledger.captureFares(fares, journal), "captured_earlier 100; captured 200");
  restoreBackup();
  assert.equal(await ledger.captureFares(fares, journal), "captured_earlier 100; captured_earlier 200");
  assert.equal(ledger.balance, 1700n);
});

test("KB2141: a gateway that omits a register turns no final capture of the journal into a loss", async (context) => {
  const [ledger, journal] = [await startLedger(context), createStorage()];
  const wallet = await ledger.openStorage();
  await ledger.fundReserve(wallet, 300n, HOUR_SECONDS);
  const fares = [await takeFare(wallet, 200n)];
  assert.equal(await ledger.captureFares(fares, journal), "captured 200");
  const { registers } = ledger;
  for (const delaySeconds of [60, 2 * HOUR_SECONDS]) { // The second one passes the deadline.
    Object.assign(ledger, { registers: new Map(), finalTimes: new Map() }).passSeconds(delaySeconds);
    assert.equal(await ledger.captureFares(fares, journal), "unknown 200");
    Object.assign(ledger, { registers }).passSeconds(1);
    assert.equal(await ledger.captureFares(fares, journal), "captured_earlier 200");
  }
});

for (const isExtension of [false, true]) {
  test(`KB2021: a reserve opens again after a restore has lost its ${isExtension ? "extension" : "account"}`, async (context) => {
    const ledger = await startLedger(context);
    const wallet = await ledger.openStorage();
    if (isExtension) await ledger.fundReserve(wallet, 500n, HOUR_SECONDS);
    const [restoreBackup, deadline] = [createBackup(ledger), getNowSeconds() + 2 * HOUR_SECONDS];
    await wallet.fundReserve(ledger.wallet, 2000n, deadline);
    restoreBackup();
    await wallet.fundReserve(ledger.wallet, 2000n, deadline, { timeoutMillis: 20_000 });
    assert.equal(ledger.balance, 2000n);
    assert.ok([...ledger.registers.values()].includes(BigInt(deadline)));
  });
}

test("KB1770: a running client reads an account after a restore, and no earlier checkpoint of one chain", async (context) => {
  const serveProof = proveAccounts([[payer.address, 1000n, 0n]]);
  let served = { number: 120, timeMillis: Date.now() - 2000 };
  const gateways = await startGateways(context, [(url) => {
    if (Number(url.searchParams.get("min_checkpoint")) > served.number) return [404, { code: "checkpoint_not_found" }];
    return { ...serveProof(url), ...certifyHeader({ template: serveProof(url).header, ...served }) };
  }]);
  const client = new Client({ network, gateways });
  assert.equal((await client.getAccount(payer.address)).checkpoint.number, 120);
  served = { number: 119, timeMillis: served.timeMillis - 2000 };
  await assert.rejects(client.getAccount(payer.address, 600));
  served = { number: 20, timeMillis: Date.now(), timeFloorMillis: Date.now() - 3_600_000 };
  assert.equal((await client.getAccount(payer.address)).checkpoint.number, 20);
});
