import assert from "node:assert/strict";
import { test } from "node:test";
import * as voltra from "../dist/index.js";
import { network } from "./fixture.js";
import { createStorage } from "./memory_storage.js";
import { createRequest, getNowSeconds, operator, owner, startLedger, takeFare } from "./reserve_ledger.js";

const TERM_SECONDS = 720 * 3600;
const createReader = (options) => new voltra.FareReader({ networkId: network.id, operator: operator.address, limit: 2000n, ...options });

async function openFundedReserve(context) {
  const ledger = await startLedger(context);
  const reserveWallet = await ledger.openStorage();
  await ledger.fundReserve(reserveWallet, 2000n, TERM_SECONDS);
  return { ledger, reserveWallet };
}

test("KB2423: a wallet signs no voucher for a reusable request", async (context) => {
  const { reserveWallet } = await openFundedReserve(context);
  await assert.rejects(reserveWallet.signVoucher({ ...createRequest(200n), isReusable: true }), { name: "RangeError", message: /the request is reusable/ });
  assert.equal(reserveWallet.getStatus().available, 2000n);
});

test("KB2423: a reader accepts no voucher for a reusable request", async (context) => {
  const [{ reserveWallet }, request] = [await openFundedReserve(context), createRequest(200n)];
  const voucher = await reserveWallet.signVoucher(request);
  for (const type of ["single", "hold"]) {
    await assert.rejects(createReader().acceptVoucher(voucher, { ...request, isReusable: true }, type), { name: "RangeError", message: /the request is reusable/ });
  }
});

test("KB2520: a reader rejects the reserves of a denied owner", async (context) => {
  const [{ reserveWallet }, request] = [await openFundedReserve(context), createRequest(200n)];
  const voucher = await reserveWallet.signVoucher(request);
  await assert.rejects(createReader({ denied: new Set([owner.address]) }).acceptVoucher(voucher, request), { name: "VoucherRejectedError", message: /is denied/ });
  await createReader({ denied: new Set([operator.address]) }).acceptVoucher(voucher, request);
});

test("KB2426: a top-up ends while a voucher is signed during each deposit", async (context) => {
  const { ledger, reserveWallet } = await openFundedReserve(context);
  const [fares, deadline] = [[await takeFare(reserveWallet, 300n)], getNowSeconds() + 2 * TERM_SECONDS];
  const payer = {
    async sendPayment(request) {
      assert.equal(fares.push(await takeFare(reserveWallet, 20n)), 2, "the top-up sends a second deposit");
      return ledger.wallet.sendPayment(request);
    },
  };
  const status = await reserveWallet.fundReserve(payer, 2000n, deadline);
  assert.deepEqual([status.available, status.deadline, ledger.balance], [1980n, deadline, 2300n]);
  fares.push(await takeFare(reserveWallet, 1980n));
  await assert.rejects(takeFare(reserveWallet, 1n), { code: "exhausted" });
  assert.equal(await ledger.captureFares(fares), "captured 300; captured 20; captured 1980");
});

for (const type of ["single", "hold"]) {
  test(`KB2423: a depot reports a second ${type} fare with one reference`, async (context) => {
    const [{ ledger, reserveWallet }, request, journal] = [await openFundedReserve(context), createRequest(200n), createStorage()];
    const fares = await Promise.all([createReader(), createReader()].map(async (reader) => reader.acceptVoucher(await reserveWallet.signVoucher(request), request, type)));
    assert.equal(await ledger.captureFares([...fares, ...fares], journal), "captured 200; lost second_exit 200");
    assert.equal(await ledger.captureFares([fares[0]], journal), "captured_earlier 200");
    assert.equal(await ledger.captureFares([fares[1]], journal), "captured_earlier 200; lost second_exit 200");
  });
}
