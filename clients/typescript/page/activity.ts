import { waitMillis } from "../src/http.js";
import { Chart } from "./chart.js";
import { type Devnet, importKey } from "./devnet.js";
import { getElement } from "./dom.js";
import type { Faucet } from "./faucet.js";

// A browser opens six connections to one host, and the sale needs some of them.
const CUSTOMER_COUNT = 2;
const SAMPLE_INTERVAL_MILLIS = 1000;
const CUSTOMER_BALANCE = 1000n;

async function waitUntilChecked(checkbox: HTMLInputElement): Promise<void> {
  while (!checkbox.checked) await waitMillis(100);
}

/** Makes one payment of 0.01 after another while the checkbox is set. A new customer replaces one that is empty or has failed. */
async function runCustomers(devnet: Devnet, faucet: Faucet, payee: string, checkbox: HTMLInputElement): Promise<never> {
  for (;;) {
    await waitUntilChecked(checkbox);
    try {
      const customer = await faucet.createCustomer(CUSTOMER_BALANCE);
      for (let sequence = 0n; sequence < CUSTOMER_BALANCE; sequence++) {
        await waitUntilChecked(checkbox);
        const signed = await devnet.signRequest(customer, sequence, devnet.createRequest(payee, 1n));
        const startMillis = performance.now();
        await devnet.client.submitPayment(signed, signed);
        devnet.latenciesMillis.push(performance.now() - startMillis);
      }
    } catch {
      await waitMillis(SAMPLE_INTERVAL_MILLIS); // The charts show the gap.
    }
  }
}

async function fetchFinalCount(gateway: string): Promise<number> {
  try {
    const response = await fetch(`${gateway}/metrics`, { signal: AbortSignal.timeout(SAMPLE_INTERVAL_MILLIS) });
    return Number(/^voltra_round_final_payments_total (\S+)$/m.exec(await response.text())?.[1]);
  } catch {
    return NaN;
  }
}

/** Charts the whole network's throughput from one validator's metrics, and this page's verified latency. */
export async function runActivity(devnet: Devnet, faucet: Faucet): Promise<never> {
  const payee = await importKey();
  const throughputChart = new Chart(getElement("throughput-chart"), getElement("throughput"), "payments/s");
  const latencyChart = new Chart(getElement("latency-chart"), getElement("latency"), "ms");
  for (let index = 0; index < CUSTOMER_COUNT; index++) void runCustomers(devnet, faucet, payee.address, getElement("background-payments"));

  for (let gatewayIndex = 0, previous = { count: NaN, millis: 0 }; ; await waitMillis(SAMPLE_INTERVAL_MILLIS)) {
    const current = { count: await fetchFinalCount(devnet.gateways[gatewayIndex]!), millis: performance.now() };
    const rate = (1000 * (current.count - previous.count)) / (current.millis - previous.millis);
    if (Number.isNaN(current.count)) gatewayIndex = (gatewayIndex + 1) % devnet.gateways.length;
    previous = current;
    throughputChart.addSample(rate >= 0 ? rate : undefined);
    const latencies = devnet.latenciesMillis.splice(0).sort((left, right) => left - right);
    latencyChart.addSample(latencies[latencies.length >> 1]);
  }
}
