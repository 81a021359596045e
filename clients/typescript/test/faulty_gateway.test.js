import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Attempt } from "../dist/attempt.js";
import { Client, computePaymentId } from "../dist/index.js";
import { Ranking } from "../dist/ranking.js";
import { attestOutcome, network, payer, sale, startGateways } from "./fixture.js";
import { expectFailure } from "./known_bug.js";

const ACCOUNT_BODY = JSON.stringify({ network_id: network.id, balance: "5", next_sequence: "2" });

async function startClient(context, names, serveFaulty) {
  const server = createServer((request, response) => (request.url.startsWith("/faulty") ? serveFaulty(response) : response.end(ACCOUNT_BODY))).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => (server.closeAllConnections(), server.close()));
  return new Client({ network, gateways: names.map((name) => `http://127.0.0.1:${server.address().port}/${name}`) });
}

test("a body that is not gzip ends by the timeout", { timeout: 20_000 }, async (context) => {
  const client = await startClient(context, ["faulty"], async (response) => {
    response.writeHead(200, { "content-encoding": "gzip" }).flushHeaders();
    await sleep(50);
    response.end("not gzip");
  });
  await assert.rejects(client.getUnverifiedAccount(payer.address, { timeoutMillis: 500 }), AggregateError);
});

test("a redirect is not followed", async (context) => {
  const client = await startClient(context, ["faulty"], (response) => response.writeHead(307, { location: "/honest" }).end(ACCOUNT_BODY));
  await assert.rejects(client.getUnverifiedAccount(payer.address), AggregateError);
});

test("the Retry-After of a proxy's error page applies", async (context) => {
  let requestCount = 0;
  const client = await startClient(context, ["faulty"], (response) => (requestCount++, response.writeHead(429, { "retry-after": "2" }).end("<html>")));
  const signed = await payer.signPayment(network.id, { ...sale, sequence: 0n, expiresAt: 4e9 });
  await assert.rejects(client.submitPayment(signed, sale, { timeoutMillis: 1900 }), /HTTP 429/);
  assert.equal(requestCount, 1);
});

test("a submission reaches an archive beyond the sixteenth gateway", async (context) => {
  const signed = await payer.signPayment(network.id, { ...sale, sequence: 0n, expiresAt: 4e9 });
  const id = await computePaymentId(network.id, signed);
  const validators = Array(20).fill(() => [202, { payment_id: id, status: "pending", forgotten: true }]);
  const listAttestors = ({ searchParams }) => Buffer.from(searchParams.get("attestors") ?? "", "base64url").filter((_, index) => index % 2 === 1);
  const gateways = await startGateways(context, [...validators, (url) => attestOutcome(id, "final", [...listAttestors(url)])]);
  assert.equal((await new Client({ network, gateways }).submitPayment(signed, sale)).status, "final");
});

test("a timeout can be infinite, and must be a number", async (context) => {
  const client = await startClient(context, ["faulty"], (response) => sleep(50).then(() => response.end(ACCOUNT_BODY)));
  assert.equal((await client.getUnverifiedAccount(payer.address, { timeoutMillis: Infinity })).balance, 5n);
  const signed = await payer.signPayment(network.id, { ...sale, sequence: 0n, expiresAt: 4e9 });
  for (const timeoutMillis of [NaN, "100"]) {
    await assert.rejects(client.getAccount(payer.address, timeoutMillis), /timeoutMillis must be/);
    await assert.rejects(client.waitForPayments(sale, { timeoutMillis }), /timeoutMillis must be/);
    await assert.rejects(client.submitPayment(signed, sale, { timeoutMillis }), /timeoutMillis must be/);
  }
});

test("a gateway that waits for another one to submit each payment loses the first rank", async () => {
  const ranking = new Ranking(["withholding", "second", "third"]);
  for (let index = 0; index < 3; index++) {
    let reportOutcome;
    const outcome = new Promise((resolve) => (reportOutcome = resolve));
    const sendRequest = (gateway) => (gateway !== "withholding" && reportOutcome({ kind: "verified" }), outcome);
    await new Attempt({ ranking, timeoutMillis: 60_000, sendRequest }).awaitVerdict();
    assert.equal(ranking.gateways.indexOf("withholding"), index === 0 ? 0 : 2);
  }
});

test("a response with many elements is not parsed", async (context) => {
  for (const padding of [`[${"{},".repeat(10_000)}0]`, "[".repeat(2000) + "]".repeat(2000)]) {
    const client = await startClient(context, ["faulty"], (response) => response.end(`{"padding":${padding},${ACCOUNT_BODY.slice(1)}`));
    await assert.rejects(client.getUnverifiedAccount(payer.address), /JSON elements/);
  }
});

test("attestations that exceed those of all named attestors are not decoded", async (context) => {
  const claim = { payer: payer.address, sequence: "0", expires_at: "2030-01-01T00:00:00Z", epoch: 1, attestations: "A".repeat(31_600) };
  const client = await startClient(context, ["faulty"], (response) => response.end(JSON.stringify({ network_id: network.id, payments: [claim] })));
  await assert.rejects(client.waitForPayments(sale, { timeoutMillis: 3000 }), /attestations has 31600 characters/);
});

test("large responses of one gateway are throttled", async (context) => {
  const client = await startClient(context, ["faulty"], (response) => response.end(ACCOUNT_BODY.padEnd(2 << 20)));
  const startMillis = performance.now();
  await Promise.all(Array.from({ length: 4 }, () => client.getUnverifiedAccount(payer.address, { timeoutMillis: 60_000 })));
  assert.ok(performance.now() - startMillis > 1500);
});

// fetch hides the chunks of a body, and one of a single byte costs as much as a large one. So only a limit on the useless bytes bounds the processor time.
test("waits read few useless bytes of a gateway", (context) => expectFailure(context, "KB280", /useless bytes/, async () => {
  const body = JSON.stringify({ network_id: network.id, payments: [] }).padEnd(100_000);
  let byteCount = 0;
  const stop = new AbortController();
  const client = await startClient(context, ["faulty"], (response) => (response.end(body), (byteCount += body.length) > 2e6 && stop.abort()));
  await assert.rejects(Promise.any(Array.from({ length: 10 }, () => client.waitForPayments(sale, { timeoutMillis: 10_000, signal: stop.signal }))));
  assert.ok(byteCount <= 2e6, `${byteCount} useless bytes`);
}));
