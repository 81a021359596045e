import assert from "node:assert/strict";
import { test } from "node:test";
import { ArchiveReader } from "../dist/history.js";
import { followHistory } from "../dist/history_follower.js";
import { Client, HistoryReplacedError, ReadAccess } from "../dist/index.js";
import { certifyHeader, network, payer } from "./fixture.js";

const [ARCHIVE, OTHER] = ["http://archive.invalid", "http://other.invalid"];
const createHistory = (number, openingRoot, closingRoot) => ({ opening: { checkpoint: number, snapshotRoot: openingRoot }, closing: { checkpoint: number + 1, snapshotRoot: closingRoot }, payments: [] });
/** An access whose responses are not encrypted. */
const access = { address: "account", authorizeRequest: async () => ({ header: "", decryptResponse: async (text) => JSON.parse(text) }) };
const updater = { network, fetchCertified: async () => ({ ranges: [{ first_checkpoint: 1, last_checkpoint: 9 }] }) };

/** Follows gateways whose streams each deliver one result of getResult, which is a History or an Error. */
function followResults(context, gateways, getResult, onHistory, options) {
  context.mock.method(ArchiveReader.prototype, "readStream", async function* (afterNumber) {
    const result = getResult(this.gateway, afterNumber);
    if (result instanceof Error) throw result;
    yield result;
  });
  return new Client({ network, gateways }).followPayments(access, 0, onHistory, options);
}

test("a follower reports a replaced history (KB1773)", async (context) => {
  const histories = [createHistory(0, "a", "b"), createHistory(1, "b", "c"), createHistory(2, "other c", "d")];
  const onHistory = ({ closing }) => assert.ok(closing.checkpoint < 3);
  await assert.rejects(followResults(context, [ARCHIVE], (_, afterNumber) => histories[afterNumber], onHistory), HistoryReplacedError);
});

test("a resumed follower reports a replaced history (KB1790)", async (context) => {
  const [storedRoot, otherRoot] = ["a".repeat(64), "b".repeat(64)];
  const resumeFrom = (snapshotRoot) => followResults(context, [ARCHIVE], () => createHistory(0, storedRoot, "c"), () => assert.fail("delivered"), { snapshotRoot }).finally(() => context.mock.reset());
  await assert.rejects(resumeFrom(otherRoot), HistoryReplacedError);
  await assert.rejects(resumeFrom(storedRoot), /delivered/);
  await assert.rejects(resumeFrom("0".repeat(64)), /delivered/);
  await assert.rejects(resumeFrom("a"), RangeError);
});

test("a follower reports a restore that has lost its account (KB2008)", async (context) => {
  context.mock.method(globalThis, "fetch", async (url) => (url.includes("/balances/") ? Response.json(certifyHeader({ number: 1 })) : new Response("")));
  const { readStream } = ArchiveReader.prototype;
  context.mock.method(ArchiveReader.prototype, "readStream", async function* (afterNumber, ...others) {
    yield* afterNumber === 0 ? [createHistory(0, "a", "b")] : readStream.call(this, afterNumber, ...others);
  });
  await assert.rejects(followHistory(updater, [ARCHIVE], access, 0, () => {}, { signal: AbortSignal.timeout(10_000) }), HistoryReplacedError);
});

test("a follower reports a denied access while a gateway is down (KB1522)", { timeout: 60_000 }, async (context) => {
  const getResult = (gateway) => new Error(gateway === ARCHIVE ? "HTTP 401 unauthorized" : "fetch failed");
  await assert.rejects(followResults(context, [ARCHIVE, OTHER], getResult, assert.fail), /unauthorized/);
});

test("a denial that another archive has refuted ends no follower during an outage", async (context) => {
  const [stop, messages] = [new AbortController(), []];
  const getResult = (gateway, afterNumber) => (gateway === ARCHIVE ? new Error("HTTP 401 unauthorized") : afterNumber > 1 ? new Error("fetch failed") : createHistory(afterNumber, "a", "a"));
  const onFailure = ({ message }) => messages.push(message) === 3 && stop.abort();
  await followResults(context, [ARCHIVE, OTHER], getResult, () => {}, { signal: stop.signal, onFailure });
  assert.match(messages[2], /unauthorized.*fetch failed|fetch failed.*unauthorized/);
});

test("the denial of a lagging archive ends no follower (KB1860)", async (context) => {
  context.mock.method(globalThis, "fetch", async () => Response.json({ code: "unauthorized" }, { status: 401 }));
  const [stop, messages] = [new AbortController(), []];
  const onFailure = ({ message }) => messages.push(message) === 3 && stop.abort();
  await followHistory(updater, [ARCHIVE], access, 10, assert.fail, { signal: stop.signal, onFailure });
  assert.match(messages[2], /behind checkpoint 10.*unauthorized/);
  await assert.rejects(followHistory(updater, [ARCHIVE], access, 9, assert.fail, {}), /invalid: HTTP 401 unauthorized/);
});

test("a page without an earlier payment starts with its range (KB1525)", async (context) => {
  for (const [earlierPayments, expectedRoute] of [[[], "balances/0"], [[{ checkpoint: 2 }], "balances/4"]]) {
    const { mock } = context.mock.method(globalThis, "fetch", async (url) => Response.json(url.includes("to=9") ? { payments: [{ checkpoint: 5 }], next_cursor: "next" } : { payments: earlierPayments }));
    await assert.rejects(new ArchiveReader(updater, ARCHIVE, access, undefined).listNewest(undefined, 1), /does not exist/);
    assert.ok(mock.calls.some(({ arguments: [url] }) => url.endsWith(expectedRoute)));
  }
});

test("each 64 KiB of an event restart the timeout (KB1752)", async (context) => {
  const countRestarts = async (chunkCount) => {
    const chunks = ["data: {", ...Array(chunkCount).fill(" ".repeat(1024)), "}\n"];
    const body = new ReadableStream({ pull: (controller) => (chunks.length > 0 ? controller.enqueue(Buffer.from(chunks.shift())) : controller.close()) });
    context.mock.method(globalThis, "fetch", async (url) => (url.includes("events") ? new Response(body) : Response.json({})));
    const restartTimeout = context.mock.fn();
    await assert.rejects(new ArchiveReader(updater, ARCHIVE, access, undefined, restartTimeout).readStream(0).next(), /starts no range/);
    return restartTimeout.mock.callCount();
  };
  assert.equal((await countRestarts(640)) - (await countRestarts(60)), 10);
});

test("a page with many elements is not parsed", async (context) => {
  const { decryptResponse } = await ReadAccess.useKey(network, payer).authorizeRequest("/v1/archive");
  const ciphertext = Buffer.alloc(64, 9).toString("base64");
  await assert.rejects(decryptResponse(JSON.stringify({ ciphertext, padding: Array(2000).fill({}) })), /exceeds 1024 JSON elements/);
  context.mock.method(crypto.subtle, "decrypt", async () => Buffer.from(JSON.stringify({ payments: Array(200_000).fill({}) })));
  await assert.rejects(decryptResponse(JSON.stringify({ ciphertext })), /exceeds 64000 JSON elements/);
});
