// Runs reserves and key replacement against a real devnet, together with the commands. It needs Go.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Client, FareReader, Key, KeyRecordedError, createReference, formatRequest } from "../../dist/index.js";
import { createStorage } from "../memory_storage.js";
import { startDevnet } from "./network.js";

const options = { timeoutMillis: 180_000 };
let devnet, client;

const getNowSeconds = () => Math.floor(Date.now() / 1000);
const createKey = () => Key.importSeed(crypto.getRandomValues(new Uint8Array(32)));
const openWallet = (key) => client.openWallet({ key, storage: createStorage() });
const fetchBalance = async ({ address }) => (await client.getAccount(address, options.timeoutMillis)).balance;
const runCommand = async (...words) => (await promisify(execFile)(devnet.executable, words, devnet.commandOptions)).stdout.trim();
const writeLines = (name, lines) => writeFileSync(join(devnet.directory, name), lines.map((line) => `${line}\n`).join(""));
const describeCaptures = (captures) => captures.map(({ status, loss, isOwnerDishonest }) => [status, loss, isOwnerDishonest && "dishonest"].filter(Boolean).join(" "));

before(async () => {
  devnet = await startDevnet();
  client = new Client(devnet);
});

after(() => devnet?.stopDevnet());

describe("on a devnet", { concurrency: true }, () => {
  test("fares are captured once, losses have proof, and the commands continue both files", async () => {
    const [rider, operator] = await Promise.all([1, 2].map(Key.deriveTestWallet));
    const [wallet, storage, journal, openingBalance] = [await openWallet(rider), createStorage(), createStorage(), await fetchBalance(operator)];
    const openReserve = (reserveStorage) => client.openReserve({ key: rider, operator: operator.address, storage: reserveStorage });
    const [reserve, deadline] = [await openReserve(storage), getNowSeconds() + 720 * 3600];
    await assert.rejects(client.endorseReserve(operator, reserve.getStatus(), options), { code: "not_locked" });
    const status = await reserve.fundReserve(wallet, 2000n, deadline, options);
    assert.deepEqual([status.available, status.deadline], [2000n, deadline]);
    await reserve.addEndorsement(await client.endorseReserve(operator, status, options));
    await assert.rejects(client.releaseReserve(rider, status, options), { code: "locked" });
    await assert.rejects((await openReserve(createStorage())).fundReserve(wallet, 1n, deadline, options), { code: "locked" });

    const createReader = () => new FareReader({ networkId: devnet.network.id, operator: operator.address, limit: 2000n });
    const tapReader = async (signer, amount, type) => {
      const request = { payee: operator.address, amount, reference: createReference() };
      return createReader().acceptVoucher(await signer.signVoucher(request), request, type);
    };
    const captureFares = async (fares, depotJournal = journal) => describeCaptures(await client.captureFares(fares, { key: operator, journal: depotJournal, ...options }));
    const copy = await openReserve(createStorage([...storage.lines]));
    const [single, hold] = [await tapReader(reserve, 300n), await tapReader(reserve, 800n, "hold")];
    const completion = await createReader().acceptVoucher(hold.voucher, { amount: 275n }, "completion");
    assert.deepEqual(await captureFares([hold, single]), ["open", "captured"]);
    assert.deepEqual(await captureFares([completion, single, hold, single]), ["captured", "captured_earlier"]);

    // The copy signs the numbers of both fares again, and then more than is left.
    const [rival, , overdraft] = [await tapReader(copy, 100n), await tapReader(copy, 1n), await tapReader(copy, 1600n)];
    await fetchBalance(operator); // A capture with another journal then has a later last epoch, and is another payment.
    assert.deepEqual(await Promise.all([captureFares([rival, overdraft]), captureFares([single], createStorage())]), [["lost number_used dishonest", "lost unfunded dishonest"], ["captured_earlier"]]);
    assert.equal((await reserve.fundReserve(wallet, 2000n, deadline, options)).available, 2000n);
    assert.equal(await fetchBalance(rider), openingBalance - 2575n);

    await Promise.all([runCommand("key", "create", "rider.key", "--test-wallet", "1"), runCommand("key", "create", "operator.key", "--test-wallet", "2")]);
    writeLines("bus.reserve", storage.lines);
    writeLines("journal", journal.lines);
    const request = { payee: operator.address, amount: 25n, reference: createReference(), expiresAt: getNowSeconds() + 600 };
    const fare = await createReader().acceptVoucher(await runCommand("reserve", "sign", formatRequest(request), "--key", "rider.key", "--reserve", "bus.reserve"), request);
    writeLines("bus.log", [single, overdraft].map((logged) => JSON.stringify(logged)));
    const { captures } = JSON.parse(await runCommand("reserve", "capture", "bus.log", "--key", "operator.key", "--journal", "journal", "--json"));
    assert.deepEqual(describeCaptures(captures), ["captured_earlier", "captured"]);
    const readStorage = (name) => createStorage(readFileSync(join(devnet.directory, name), "utf8").trim().split("\n"));
    assert.equal(await (await openReserve(readStorage("bus.reserve"))).signVoucher(request), fare.voucher);
    assert.deepEqual(await captureFares([overdraft], readStorage("journal")), ["captured_earlier"]);
    assert.equal(await fetchBalance(operator), openingBalance + 575n + 1600n);
    await wallet.close();
  });

  test("of two first recovery keys, only the one that counts is reported as set", async () => {
    const [key, ...recoveries] = await Promise.all([Key.deriveTestWallet(7), createKey(), createKey()]);
    const wallets = [await openWallet(key), await openWallet(key)];
    const calls = wallets.map((wallet, index) => wallet.setRecoveryAccount(key.address, recoveries[index].address, { timeoutMillis: 20_000 }));
    const results = await Promise.allSettled(calls);
    assert.equal(results.filter(({ status }) => status === "fulfilled").length, 1);
    const recoveryWallet = await openWallet(recoveries[results.findIndex(({ status }) => status === "fulfilled")]);
    await recoveryWallet.replaceKey(key.address, (await createKey()).publicKey, options);
    await Promise.all([...wallets, recoveryWallet].map((wallet) => wallet.close()));
  });

  test("a recovery key replaces the signing key, and the new key releases a reserve", async () => {
    const [oldKey, recovery, created, operator] = await Promise.all([Key.deriveTestWallet(3), createKey(), createKey(), createKey()]);
    const [oldWallet, recoveryWallet, newKey, openingBalance] = [await openWallet(oldKey), await openWallet(recovery), created.withAccount(oldKey.address), await fetchBalance(oldKey)];
    const reserve = await client.openReserve({ key: oldKey, operator: operator.address, storage: createStorage() });
    const status = await reserve.fundReserve(oldWallet, 700n, getNowSeconds() + 45, options);
    await oldWallet.setRecoveryAccount(oldKey.address, recovery.address, options);
    const { paymentId } = await recoveryWallet.replaceKey(oldKey.address, newKey.publicKey, options);
    assert.equal((await recoveryWallet.replaceKey(oldKey.address, newKey.publicKey, options)).paymentId, paymentId);
    const otherWallet = await openWallet(recovery);
    await assert.rejects(otherWallet.replaceKey(oldKey.address, newKey.publicKey, options), KeyRecordedError);
    await otherWallet.close();

    const createRequest = async () => ({ payee: operator.address, amount: 350n, reference: createReference(), expiresAt: getNowSeconds() + 120, lastEpoch: await client.computeLastEpoch(100, options) });
    await assert.rejects(oldWallet.sendPayment(await createRequest(), { timeoutMillis: 4000 }), { name: "OutcomeUnknownError" });
    const newWallet = await openWallet(newKey);
    await newWallet.sendPayment(await createRequest(), options);
    await sleep(Math.max(status.deadline * 1000 - Date.now(), 0));
    assert.equal((await client.releaseReserve(newKey, status, options)).payment.amount, 700n);
    await assert.rejects(client.releaseReserve(newKey, status, options), { code: "empty" });
    assert.equal(await fetchBalance(oldKey), openingBalance - 350n - 2n * devnet.network.getMinFirstDeposit());
    await Promise.all([oldWallet, recoveryWallet, newWallet].map((wallet) => wallet.close()));
  });
});
