// Replays the model test of the Go wallet, and requires the same writes, tasks and replies at every step. It needs Go.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createReadStream, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Key, computeRequestKey, formatPayment } from "../../dist/payment.js";
import { Machine } from "../../dist/wallet/machine.js";
import { parseRecord } from "../../dist/wallet/storage.js";

const SEED_COUNT = process.env.TRACE_SEEDS ?? "20";

/** Omits the zero values, which only Go writes, and the fields that only one side has. */
function normalizeValue(value) {
  return JSON.parse(JSON.stringify(value, (name, field) => {
    if (name === "signed" && typeof field?.amount === "bigint") return JSON.parse(formatPayment(field));
    if (typeof field === "bigint") return Number(field);
    if (name === "uncancelled") return field.length > 0 ? field.map((element) => element.paymentId ?? element) : undefined;
    return name === "requestKey" || name === "payment_id" ? undefined : field || undefined;
  }));
}

async function convertRecord(fields) {
  const record = parseRecord(fields);
  return { ...record, requestKey: record.signed.ranged ? await computeRequestKey(record.signed, record.signed.ranged) : "" };
}

const importKey = (firstByte) => Key.importSeed(Uint8Array.from({ length: 32 }, (_, index) => (index === 0 ? firstByte : 0)));

function convertEvent({ request, paidAmount = 0, ...event }) {
  return { ...event, paidAmount: BigInt(paidAmount) || undefined, request: request && { ...request, amount: BigInt(request.amount), minAmount: BigInt(request.minAmount) || undefined, lastEpoch: request.lastEpoch || undefined } };
}

test("the wallet takes the steps of the Go wallet", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "voltra-traces-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const path = join(directory, "traces.jsonl");
  execFileSync("go", ["test", "./internal/walletstate", "-run", "^TestWriteTraces$", "-model-seeds", SEED_COUNT, "-trace-output", path], { cwd: fileURLToPath(new URL("../../../..", import.meta.url)) });
  const [{ address }, machines, failures] = [await importKey(2), [], new Set()];
  let stepCount = 0;
  for await (const line of createInterface({ input: createReadStream(path) })) {
    const { device, keyByte, config, counters, records, nowMillis, event, actions } = JSON.parse(line);
    if (config) {
      machines[device] = new Machine({ ...config, key: (await importKey(keyByte)).withAccount(address) }, { counters, records: await Promise.all(records.map(convertRecord)) });
      continue;
    }
    const actual = await machines[device].applyEvent(nowMillis, { ...convertEvent(event), record: event.record && (await convertRecord(event.record)) });
    assert.deepEqual({ step: ++stepCount, event, ...normalizeValue(actual) }, { step: stepCount, event, ...normalizeValue(actions) });
    failures.add(actions.reply.failure);
  }
  context.diagnostic(`${stepCount} steps, with the failures ${[...failures].filter(Boolean).sort().join(" ")}`);
  assert.ok(stepCount > 1000 * SEED_COUNT && failures.size > 8, `${stepCount} steps with ${failures.size} kinds of replies`);
});
