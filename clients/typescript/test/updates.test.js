import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decodeAttestations } from "../dist/attestation.js";
import * as voltra from "../dist/index.js";
import { HEADER_TIME_MILLIS, attestOutcome, certifyHeader, network as smallNetwork, startGateways } from "./fixture.js";

const vectors = JSON.parse(readFileSync(new URL("../../../testdata/vectors.json", import.meta.url), "utf8"));
const { updates, invalid_updates, receipts, response, state, time_ms } = vectors.configurations;
const signed = voltra.parsePayment(JSON.stringify(vectors.receipt.payment));
const sale = { payee: signed.payee, amount: signed.amount, reference: signed.reference };
const genesis = { ...vectors.genesis, attestation_thresholds: [{ prefix_length: 10, required_count: 3 }], time_ms };
const decodeBase64 = (text) => Buffer.from(text, "base64");
const DAY_MILLIS = 86_400_000;

/** Returns a gateway of the last configuration. */
const createGateway = (getUpdate) => async ({ pathname, searchParams }) => {
  const body = pathname.endsWith("/configurations") ? { network_id: genesis.network_id, update: await getUpdate(Number(searchParams.get("after"))) } : response;
  return [200, pathname.endsWith("/receipt") ? receipts.at(-1) : { network_id: genesis.network_id, ...body }, { "Voltra-Configuration": "5" }];
};
const honestGateway = createGateway((number) => updates.find(({ after }) => after === number).update);

test("a network rejects the invalid updates, and verifies the receipts of every configuration after the valid ones", async () => {
  const [network, restored] = [new voltra.Network(genesis), new voltra.Network(genesis)];
  const failures = { gap: /follows configuration 1/, "no quorum": /lacks a quorum/, "other key": /another hash/, "repeated keys": /4 signers/, "two fifths": /4 signers/ };
  for (const [name, failure] of Object.entries(failures)) await assert.rejects(network.applyUpdate(decodeBase64(invalid_updates[name])), failure);
  await assert.rejects(voltra.verifyReceipt(network, signed, receipts[1], sale), /no verified update/);
  for (const { update } of [...updates, ...updates]) await Promise.all([network.applyUpdate(decodeBase64(update)), network.applyUpdate(decodeBase64(update))]);
  await assert.rejects(restored.restoreState(decodeBase64(state).fill(0, 40, 50)), /damaged/);
  await restored.restoreState(decodeBase64(state));
  await restored.restoreState(await new voltra.Network(genesis).encodeState());
  assert.equal(Buffer.from(await restored.encodeState()).toString("base64"), state);
  for (const verifier of [network, restored]) {
    assert.deepEqual([verifier.configurationNumber, verifier.validatorCount], [5, 11]);
    for (const receipt of receipts) await voltra.verifyReceipt(verifier, signed, receipt, sale);
  }
});

test("a client follows the changes past a silent and a forging gateway", async (context) => {
  const gateways = await startGateways(context, [createGateway(() => new Promise(() => {})), createGateway(() => invalid_updates["two fifths"]), honestGateway]);
  const [submitter, reader] = [0, 1].map(() => new voltra.Client({ network: new voltra.Network(genesis), gateways }));
  assert.equal((await submitter.submitPayment(signed, sale)).epoch, response.epoch);
  assert.deepEqual(await reader.fetchReceipt(response.payment_id), receipts.at(-1));
  assert.deepEqual((await reader.fetchUpdates()).map((update) => Buffer.from(update).toString("base64")), updates.map(({ update }) => update));
});

test("earlier validators cannot prove a payment of a later request", async (context) => {
  const network = new voltra.Network(genesis);
  await network.restoreState(decodeBase64(state));
  const claim = { ...response, attestations: undefined };
  const serveRequest = ({ pathname }) => (pathname.endsWith("/receipt") ? receipts[0] : { network_id: genesis.network_id, ...claim, payments: [{ ...vectors.receipt.payment, ...claim }] });
  const client = new voltra.Client({ network, gateways: await startGateways(context, [serveRequest]) });
  const [earlier, later] = [256, 257].map((distance) => ({ ...sale, lastEpoch: receipts[0].epoch + distance }));
  context.mock.method(Date, "now", () => time_ms);
  for (const verifySale of [
    (expected) => voltra.verifyReceipt(network, signed, receipts[0], expected),
    (expected, timeoutMillis) => client.submitPayment(signed, expected, { timeoutMillis }),
    (expected, timeoutMillis) => client.waitForPayments(expected, { timeoutMillis }),
  ]) {
    await verifySale(earlier, 60_000);
    await assert.rejects(verifySale(later, 500));
  }
});

test("earlier validators cannot prove a current account or checkpoint", async (context) => {
  context.mock.method(Date, "now", () => time_ms);
  const [{ address, certificate, response: proof }] = vectors.accounts;
  const network = new voltra.Network(genesis);
  const client = new voltra.Client({ network, gateways: await startGateways(context, [() => ({ ...proof, certificate })]) });
  assert.equal((await client.getLatestCheckpoint({ timeoutMillis: 60_000 })).number, 1);
  await network.restoreState(decodeBase64(state));
  await assert.rejects(client.getAccount(address), /expected at least/);
  await assert.rejects(client.getLatestCheckpoint({ timeoutMillis: 500 }));
});

test("attestations need a checkpoint of the last 7 days, and a changed network expires after 400", async (context) => {
  let nowMillis = time_ms + 7 * DAY_MILLIS;
  context.mock.method(Date, "now", () => nowMillis);
  const network = new voltra.Network({ ...genesis, time_ms: 1 });
  const outdated = new voltra.Network(genesis);
  const serveWithoutReceipts = (url) => (url.pathname.endsWith("/receipt") ? [404, { code: "not_found" }] : honestGateway(url));
  const client = new voltra.Client({ network, gateways: await startGateways(context, [serveWithoutReceipts]) });
  await client.submitPayment(signed, sale);
  nowMillis++;
  await assert.rejects(client.submitPayment(signed, sale, { timeoutMillis: 1000 }), /confirms the validators/);
  nowMillis += 400 * DAY_MILLIS;
  const clientWithReceipts = new voltra.Client({ network, gateways: await startGateways(context, [honestGateway]) });
  await assert.rejects(clientWithReceipts.submitPayment(signed, sale, { timeoutMillis: 1000 }), /trust period/);
  await outdated.applyUpdate(decodeBase64(updates[0].update));
  await assert.rejects(outdated.applyUpdate(decodeBase64(updates[1].update)), voltra.TrustExpiredError);
  const loadedLate = new voltra.Network(genesis);
  for (const { update } of updates) await loadedLate.applyUpdate(decodeBase64(update));
  await voltra.verifyReceipt(loadedLate, signed, receipts.at(-1), sale);
});

test("a gateway that withholds a certificate holds up no download from another", { timeout: 60_000 }, async (context) => {
  context.mock.method(Date, "now", () => HEADER_TIME_MILLIS);
  const proof = certifyHeader({});
  const gateways = await startGateways(context, [({ pathname }) => (pathname.includes("latest") ? proof : new Promise(() => {})), () => proof]);
  const startMillis = performance.now();
  await new voltra.Client({ network: smallNetwork, gateways }).getLatestCheckpoint({ timeoutMillis: 50_000 });
  assert.ok(performance.now() - startMillis < 12_000, "the wait for the first download would take 13 s");
});

test("a fifth of liars and one revoked key meet no threshold of a small network", async () => {
  const [order, claim] = [[...Array(10).keys()], { paymentId: response.payment_id, status: "final", epoch: 7 }];
  const verifyAttestors = (validators) => smallNetwork.verifyAttestations(order, claim, decodeAttestations(new Uint8Array(decodeBase64(attestOutcome(claim.paymentId, "final", validators)[1].attestations))));
  assert.deepEqual([await verifyAttestors([0, 1, 2]), await verifyAttestors([0, 1, 2, 3])], [false, true]);
});

test("400 liars and one revoked key meet no threshold of 2,000 validators", async () => {
  const attestation = decodeAttestations(new Uint8Array(decodeBase64(response.attestations)))[0];
  const latest = new voltra.Network(genesis);
  await latest.restoreState(decodeBase64(state));
  const network = new voltra.Network({
    ...genesis, validators: Array(2000).fill({ public_key: Buffer.from(latest.chain.latest.publicKeys[0]).toString("hex") }),
    attestation_thresholds: [{ prefix_length: 160, required_count: 84 }, { prefix_length: 2000, required_count: 401 }],
  });
  const [order, claim] = [[...Array(2000).keys()], { paymentId: response.payment_id, status: "final", epoch: response.epoch }];
  const verifyAttestors = (validators) => network.verifyAttestations(order, claim, validators.map((validator) => ({ ...attestation, validator })));
  assert.deepEqual([await verifyAttestors(order.slice(77, 478)), await verifyAttestors(order.slice(76, 160))], [false, true]);
});

test("a corrected clock restores the trust period (KB1518)", async (context) => {
  let clockMillis;
  context.mock.method(Date, "now", () => clockMillis);
  const nowMillis = time_ms + 500 * DAY_MILLIS;
  for (const [firstClockMillis, timeFloorMillis] of [[time_ms - 9000 * DAY_MILLIS, time_ms], [time_ms + DAY_MILLIS, nowMillis], [nowMillis + 9000 * DAY_MILLIS, nowMillis]]) {
    clockMillis = firstClockMillis;
    const first = new voltra.Network(genesis);
    await first.applyUpdate(decodeBase64(updates[0].update));
    const number = first.chain.latest.firstEpoch;
    first.recordHeader({ checkpoint: { number }, timeMillis: nowMillis, timeFloorMillis });
    clockMillis = nowMillis + 2000;
    const restored = new voltra.Network(genesis);
    await restored.restoreState(await first.encodeState());
    restored.recordHeader({ checkpoint: { number: number + 1 }, timeMillis: clockMillis, timeFloorMillis });
    assert.ok(restored.acceptsAttestations());
    clockMillis += 401 * DAY_MILLIS;
    assert.throws(() => restored.checkExpiry(), voltra.TrustExpiredError);
  }
});
