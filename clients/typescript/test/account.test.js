import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { mock, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Network } from "../dist/index.js";
import { HEADER_TIME_MILLIS, certifyHeader, network, startGateways } from "./fixture.js";

mock.method(Date, "now", () => HEADER_TIME_MILLIS);

const vectors = JSON.parse(readFileSync(new URL("../../../testdata/vectors.json", import.meta.url), "utf8"));
const [{ address, account: { balance }, response }] = vectors.accounts;

/** Returns a gateway that serves the first vector in the checkpoint that options describe, with the fields of changes. */
function serveProof(options, changes) {
  return () => ({ proof: response.proof, ...certifyHeader({ template: response.header, ...options }), ...changes });
}

function flipBit(text, offset) {
  const bytes = Buffer.from(text, "base64");
  bytes[offset] ^= 1;
  return bytes.toString("base64");
}

const serveNothing = () => new Promise(() => {});
const serveLate = () => sleep(400).then(serveProof({ number: 8 }));
const startClient = async (context, ...handlers) => new Client({ network, gateways: await startGateways(context, handlers) });

test("the account vectors verify", async (context) => {
  for (const { address, account, certificate, response } of vectors.accounts) {
    const vectorNetwork = Object.assign(new Network(vectors.genesis), { checkThresholds() {} });
    const result = await new Client({ network: vectorNetwork, gateways: await startGateways(context, [() => ({ ...response, certificate })]) }).getAccount(address);
    assert.deepEqual([`${result.balance}`, `${result.nextSequence}`, result.isVerified, result.checkpoint.number], [account.balance, account.next_sequence, true, 1]);
  }
});

test("no gateway can choose the balance", async (context) => {
  const forgedProofs = [0, 4, 8, 9, 41 + 13 * 16, 41 + 256, 2856, 2857, 5672].map((offset) => flipBit(response.proof, offset));
  const liars = [...forgedProofs, vectors.accounts[1].response.proof].map((proof) => serveProof({}, { proof }));
  liars.push(serveProof({ signerCount: 6 }), serveProof({}, { certificate: certifyHeader({}).certificate }));
  for (const liar of liars) await assert.rejects((await startClient(context, liar)).getAccount(address), AggregateError);
  const account = await (await startClient(context, ...liars, serveNothing, serveLate)).getAccount(address);
  assert.deepEqual([account.balance, account.checkpoint.number, account.isOutdated], [BigInt(balance), 8, false]);
  await assert.rejects((await startClient(context, () => response)).getAccount(address), /header is of the network/);
});

test("an old proof or a claim of no account is replaced or marked", async (context) => {
  const [replay, deny] = [serveProof({ timeMillis: Date.now() - 60_000 }), serveProof({}, { proof: undefined })];
  assert.equal((await (await startClient(context, replay, serveProof({ timeMillis: Date.now() + 60_000 }), deny, serveLate)).getAccount(address)).checkpoint.number, 8);
  const old = await (await startClient(context, deny, replay)).getAccount(address);
  assert.deepEqual([old.isVerified, old.isOutdated], [true, true]);
  const missing = await (await startClient(context, deny, serveNothing)).getAccount(address, 4000);
  assert.deepEqual([missing.balance, missing.isVerified, missing.checkpoint], [0n, false, undefined]);
  await assert.rejects((await startClient(context, replay)).getCertifiedAccount(address, { minCheckpoint: 8 }), /expected at least 8/);
});

test("getAccount waits for the checkpoint of a payment that a second gateway hides", async (context) => {
  let number = 6;
  const serveNext = ({ pathname }) => (pathname.includes("accounts") && number++, serveProof({ number }, { pending_checkpoint: number + 3 })());
  const account = await (await startClient(context, serveNext, () => sleep(600).then(serveProof({})))).getAccount(address);
  assert.deepEqual([account.checkpoint.number, account.isOutdated], [10, false]);
});

test("concurrent reads fetch one certificate, and from another gateway if the first withholds it", async (context) => {
  let certificateCount = 0;
  const countCertificates = ({ pathname }) => (pathname.includes("checkpoints/7") && certificateCount++, serveProof({})());
  const client = await startClient(context, countCertificates);
  await Promise.all([client.getLatestCheckpoint(), ...Array.from({ length: 20 }, () => client.getAccount(address))]);
  assert.equal(certificateCount, 1);
  const withhold = ({ pathname }) => (pathname.includes("checkpoints") ? serveNothing() : serveProof({})());
  assert.ok((await (await startClient(context, withhold, countCertificates)).getAccount(address, 4000)).isVerified);
});

test("a checkpoint whose clocks were ahead is replaced or marked", async (context) => {
  const template = Buffer.concat([Buffer.of(2), Buffer.from(response.header, "base64").subarray(1)], 385).toString("base64");
  const serveReplay = (leadMillis) => serveProof({ template, timeMillis: Date.now() + leadMillis, timeFloorMillis: Date.now() - 3_600_000 });
  assert.equal((await (await startClient(context, serveReplay(3_600_000))).getAccount(address)).isOutdated, true);
  assert.equal((await (await startClient(context, serveReplay(0), serveProof({ number: 8 }))).getAccount(address)).checkpoint.number, 8);
  const startMillis = performance.now();
  assert.equal((await (await startClient(context, serveReplay(0), serveNothing)).getAccount(address)).isOutdated, false, "as after an outage");
  assert.ok(performance.now() - startMillis < 4000, "the wait for a silent gateway");
});
