// Downloads the changes of the validators that a response names. client/updates.go does the same.
import { type Bytes, decodeBase64 } from "./bytes.js";
import { Chain } from "./chain.js";
import { type JsonResponse, fetchJson, getBody, runWithTimeout, waitMillis } from "./http.js";
import type { Network } from "./network.js";
import { QUERY_HEDGE_DELAY_MILLIS, fetchBody } from "./query.js";
import { requireThat } from "./reader.js";
import type { LinkMeter } from "./slow_link.js";

/** Lets a link of 32 kbit/s deliver the changes of a year. A download outlives the request that has started it. */
const UPDATE_TIMEOUT_MILLIS = 60_000;
const SLOW_HEDGE_DELAY_MILLIS = UPDATE_TIMEOUT_MILLIS / 6;

async function fetchUpdate(gateway: string, previousNumber: number, signal: AbortSignal): Promise<Bytes> {
  return decodeBase64(`${(await fetchBody(`${gateway}/v1/configurations?after=${previousNumber}`, signal)).update ?? ""}`);
}

/** Returns the verified updates of gateway from the genesis to at least the latest configuration of known. */
export async function fetchUpdates(known: Chain, gateway: string, signal: AbortSignal): Promise<Bytes[]> {
  const updates: Bytes[] = [];
  for (let chain = new Chain(known.networkId, known.steps.slice(0, 1)); chain.latest.number < known.latest.number; ) {
    updates.push(await fetchUpdate(gateway, chain.latest.number, signal));
    const result = await chain.applyUpdate(updates.at(-1)!);
    requireThat(result !== undefined, `the updates end at configuration ${chain.latest.number}, expected at least ${known.latest.number}`);
    chain = result.chain;
  }
  return updates;
}

/** Runs at most one download for each gateway. */
export class Updater {
  readonly #downloads = new Map<string, Promise<void>>();
  /** Aborts the other downloads when one has succeeded. */
  #progress = new AbortController();

  constructor(readonly network: Network, readonly link: LinkMeter) {}

  /** Resolves once the network has the configuration that a successful response of gateway names. It throws if that gateway does not prove it. */
  async followConfiguration(gateway: string, { status, configurationNumber }: JsonResponse, signal: AbortSignal): Promise<void> {
    while (status < 300 && this.network.configurationNumber < configurationNumber) {
      signal.throwIfAborted();
      const download = this.#downloads.get(gateway) ?? this.#downloadUpdate(gateway).finally(() => this.#downloads.delete(gateway));
      this.#downloads.set(gateway, download);
      await runWithTimeout(UPDATE_TIMEOUT_MILLIS, signal, (timerSignal) => Promise.race([download, waitMillis(UPDATE_TIMEOUT_MILLIS, timerSignal)]));
    }
  }

  /** Returns a body with a certificate, once the network has the validators that have signed it. */
  async fetchCertified(gateway: string, path: string, signal: AbortSignal): Promise<Record<string, unknown>> {
    this.network.checkExpiry();
    const response = await fetchJson(gateway + path, signal);
    await this.followConfiguration(gateway, response, signal);
    return getBody(response);
  }

  /** Resolves only if the network has advanced. */
  async #downloadUpdate(gateway: string): Promise<void> {
    const [{ network }, { signal }, previousNumber] = [this, this.#progress, this.network.configurationNumber];
    try {
      if (this.#downloads.size > 0) await waitMillis(this.link.allowsConcurrentProofs() ? QUERY_HEDGE_DELAY_MILLIS : SLOW_HEDGE_DELAY_MILLIS, signal);
      await network.applyUpdate(await runWithTimeout(UPDATE_TIMEOUT_MILLIS, signal, (requestSignal) => fetchUpdate(gateway, previousNumber, requestSignal)));
      requireThat(network.configurationNumber > previousNumber, `the update has no configuration after ${previousNumber}`);
      this.#progress.abort();
      this.#progress = new AbortController();
    } catch (error) {
      if (signal.aborted) return;
      await waitMillis(QUERY_HEDGE_DELAY_MILLIS); // This limits the rate of forged updates.
      throw error;
    }
  }
}
