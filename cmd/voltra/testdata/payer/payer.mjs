// The TypeScript counterpart of main.go, with ranged payments only:
//
//	node payer.mjs SDK_INDEX GENESIS GATEWAYS PAYEE SEED_HEX...
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";

const PAYMENT_INTERVAL_MILLIS = 1000;
const REQUEST_LIFETIME_SECONDS = 120;
const PAYMENT_TIMEOUT_MILLIS = 90_000;
const RETRY_INTERVAL_MILLIS = 100;

const [sdkPath, genesisPath, gatewayList, payee, ...seeds] = process.argv.slice(2);
const { Client, Key, Network, createReference } = await import(pathToFileURL(sdkPath));
const network = new Network(JSON.parse(readFileSync(genesisPath, "utf8")));
const gateways = gatewayList.split(",");
const options = { timeoutMillis: PAYMENT_TIMEOUT_MILLIS };
let isRunning = true;
process.stdin.on("end", () => (isRunning = false)).resume();

/** Repeats its query, which fails at once while no gateway is ready. */
async function computeLastEpoch(client) {
  for (const deadline = Date.now() + PAYMENT_TIMEOUT_MILLIS; ; await setTimeout(RETRY_INTERVAL_MILLIS)) {
    try {
      return await client.computeLastEpoch(REQUEST_LIFETIME_SECONDS, options);
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

await Promise.all(seeds.map(async (seed, index) => {
  const client = new Client({ network, gateways: [...gateways.slice(index), ...gateways.slice(0, index)] });
  const key = await Key.importSeed(Buffer.from(seed, "hex"));
  for (let dueTime = Date.now(); isRunning; dueTime += PAYMENT_INTERVAL_MILLIS) {
    await setTimeout(Math.max(0, dueTime - Date.now()));
    const sale = { payee, amount: 1n, reference: createReference() };
    const request = { ...sale, expiresAt: Math.floor(Date.now() / 1000) + REQUEST_LIFETIME_SECONDS, lastEpoch: await computeLastEpoch(client) };
    const result = await client.submitPayment(await key.signPayment(network.id, request), sale, options);
    console.log(JSON.stringify({ payer: key.address, payment_id: result.paymentId, epoch: Number(result.epoch), latency_ms: Date.now() - dueTime }));
  }
}));
