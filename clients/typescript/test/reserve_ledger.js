// A gateway that applies the payments of one reserve at once, and proves the result in checkpoint 7.
import { json } from "node:stream/consumers";
import * as voltra from "../dist/index.js";
import { encodeAddress } from "../dist/address.js";
import { DEADLINE_REGISTER, computeRegisterAddress, getCaptureTime, getRegisterIndex, isCapturable } from "../dist/reserve/payments.js";
import { attestOutcome, buildReceipt, network, proveAccounts, startGateways } from "./fixture.js";
import { createStorage } from "./memory_storage.js";

export const [owner, operator] = await Promise.all([1, 2].map(voltra.Key.deriveTestWallet));
export const reserve = { owner: owner.address, operator: operator.address, voucherKey: owner.address };
const address = await voltra.computeReserveAddress(reserve);

export const getNowSeconds = () => Math.floor(Date.now() / 1000);
export const createRequest = (amount) => ({ payee: operator.address, amount, reference: voltra.createReference() });

/** onRequest observes each URL, beforeLock runs once before the next lock, and saleResponse answers each search for a capture. servesLookups enables the status and the receipt of final payments. A payment for which declinesPayment is true stays pending. */
export async function startLedger(context) {
  const ledger = { balance: 0n, sequence: 0n, registers: new Map(), finalTimes: new Map(), depositCount: 0, addedAgeMillis: 0, clockLagSeconds: 0, saleResponse: { payments: [] } };
  const applyPayment = ({ amount, expiresAt, ranged: { kind, nonce } }) => {
    const index = kind === "lock" ? DEADLINE_REGISTER : getRegisterIndex(nonce);
    const [value, expiry] = [ledger.registers.get(index) ?? 0n, BigInt(expiresAt)];
    if (amount > ledger.balance || expiresAt <= getCaptureTime(ledger.grace, getNowSeconds() - ledger.clockLagSeconds) || (kind === "capture" && !isCapturable({ number: nonce, expiresAt }, value))) return false;
    ledger.registers.set(index, kind === "lock" ? (value > expiry ? value : expiry) : (value >> 32n === expiry ? value : expiry << 32n) | (1n << BigInt(nonce % 32)));
    [ledger.balance, ledger.sequence] = [ledger.balance - (kind === "capture" ? amount : 0n), ledger.sequence + 1n];
    return true;
  };
  ledger.proveState = async () => {
    const registers = await Promise.all([...ledger.registers].map(async ([index, value]) => [await computeRegisterAddress(address, index), 0n, value]));
    if (ledger.grace) registers.push([await computeRegisterAddress(encodeAddress(new Uint8Array(32)), 0), 0n, (BigInt(ledger.grace.startsAt) << 32n) | BigInt(ledger.grace.endsAt)]);
    return proveAccounts(ledger.depositCount > 0 ? [[address, ledger.balance, ledger.sequence], ...registers] : [], Date.now() - 1000 * ledger.clockLagSeconds);
  };
  const [serveProofs, delays] = [new Map(), new Map()];
  const gateways = await startGateways(context, [async (url, request) => {
    ledger.onRequest?.(url);
    if (url.pathname.includes("/sales/")) return ledger.saleResponse;
    if (url.pathname.endsWith("/status")) return { network_id: network.id };
    const [, lookupId, receiptSuffix] = url.pathname.match(/\/payments\/([0-9a-f]{64})(\/receipt)?$/) ?? [];
    if (ledger.servesLookups && ledger.finalTimes.has(lookupId)) return receiptSuffix ? buildReceipt(lookupId, 1) : { payment_id: lookupId, status: "final", epoch: 7 };
    if (request.method === "GET") {
      if (Number(url.searchParams.get("min_checkpoint")) > 7) return [404, { code: "checkpoint_not_found" }];
      const key = `${ledger.balance} ${ledger.sequence} ${Date.now()}`;
      if (!serveProofs.has(key)) serveProofs.set(key, ledger.proveState());
      return (ledger.replay ?? (await serveProofs.get(key)))(url);
    }
    const signed = voltra.parsePayment(JSON.stringify(await json(request)));
    const id = await voltra.computePaymentId(network.id, signed);
    if (signed.ranged.kind === "lock" && ledger.beforeLock) {
      delays.set(id, ledger.beforeLock());
      ledger.beforeLock = undefined;
    }
    await delays.get(id); // A retry waits too.
    if (ledger.declinesPayment?.(signed)) return url.pathname.endsWith("/outcomes") ? [202, { payment_id: id, status: "pending" }] : [422, { code: "expired" }];
    if (!ledger.finalTimes.has(id) && !ledger.replay && applyPayment(signed)) ledger.finalTimes.set(id, Date.now());
    const [status, body] = attestOutcome(id, ledger.finalTimes.has(id) ? "final" : "refused", [...Array(10).keys()]);
    return [status, { ...body, age_ms: ledger.addedAgeMillis + Date.now() - (ledger.finalTimes.get(id) ?? Date.now()) }];
  }]);
  context.mock.timers.enable({ apis: ["Date"], now: Date.now() }); // A header then changes only with the state or with passSeconds.
  const client = new voltra.Client({ network, gateways });
  const wallet = {
    async sendPayment({ amount, reference }) {
      if (!ledger.finalTimes.has(reference)) [ledger.balance, ledger.depositCount] = [ledger.balance + amount, ledger.depositCount + 1];
      ledger.finalTimes.set(reference, Date.now());
      return { epoch: 7, isRepeat: false, payment: { amount } };
    },
  };
  return Object.assign(ledger, {
    wallet,
    gateways,
    passSeconds: (seconds) => context.mock.timers.tick(1000 * seconds),
    passOutage(seconds) {
      ledger.grace = { startsAt: getNowSeconds(), endsAt: getNowSeconds() + 2 * seconds };
      ledger.passSeconds(seconds);
    },
    openStorage: (storage = createStorage()) => client.openReserve({ key: owner, operator: operator.address, storage }),
    /** Funds and endorses the reserve. */
    async fundReserve(reserveWallet, amount, lifetimeSeconds, payer = wallet) {
      const status = await reserveWallet.fundReserve(payer, amount, getNowSeconds() + lifetimeSeconds);
      await reserveWallet.addEndorsement(await client.endorseReserve(operator, reserve));
      return status;
    },
    async captureFares(fares, journal = createStorage(), timeoutMillis = 60_000) {
      const captures = await client.captureFares(fares, { key: operator, journal, capturesOpenHolds: true, timeoutMillis });
      return captures.map(({ status, loss, amount, isOwnerDishonest }) => [status, loss, amount, isOwnerDishonest && "dishonest"].filter(Boolean).join(" ")).join("; ");
    },
  });
}

export const takeFare = async (reserveWallet, amount) => ({ type: "single", amount: `${amount}`, voucher: await reserveWallet.signVoucher(createRequest(amount)) });
