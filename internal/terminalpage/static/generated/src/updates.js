import { decodeBase64 } from "./bytes.js";
import { Chain } from "./chain.js";
import { fetchJson, getBody, runWithTimeout, waitMillis } from "./http.js";
import { QUERY_HEDGE_DELAY_MILLIS, fetchBody } from "./query.js";
import { requireThat } from "./reader.js";
const UPDATE_TIMEOUT_MILLIS = 60_000;
const SLOW_HEDGE_DELAY_MILLIS = UPDATE_TIMEOUT_MILLIS / 6;
async function fetchUpdate(gateway, previousNumber, signal) {
    return decodeBase64(`${(await fetchBody(`${gateway}/v1/configurations?after=${previousNumber}`, signal)).update ?? ""}`);
}
export async function fetchUpdates(known, gateway, signal) {
    const updates = [];
    for (let chain = new Chain(known.networkId, known.steps.slice(0, 1)); chain.latest.number < known.latest.number;) {
        updates.push(await fetchUpdate(gateway, chain.latest.number, signal));
        const result = await chain.applyUpdate(updates.at(-1));
        requireThat(result !== undefined, `the updates end at configuration ${chain.latest.number}, expected at least ${known.latest.number}`);
        chain = result.chain;
    }
    return updates;
}
export class Updater {
    network;
    link;
    #downloads = new Map();
    #progress = new AbortController();
    constructor(network, link) {
        this.network = network;
        this.link = link;
    }
    async followConfiguration(gateway, { status, configurationNumber }, signal) {
        while (status < 300 && this.network.configurationNumber < configurationNumber) {
            signal.throwIfAborted();
            const download = this.#downloads.get(gateway) ?? this.#downloadUpdate(gateway).finally(() => this.#downloads.delete(gateway));
            this.#downloads.set(gateway, download);
            await runWithTimeout(UPDATE_TIMEOUT_MILLIS, signal, (timerSignal) => Promise.race([download, waitMillis(UPDATE_TIMEOUT_MILLIS, timerSignal)]));
        }
    }
    async fetchCertified(gateway, path, signal) {
        this.network.checkExpiry();
        const response = await fetchJson(gateway + path, signal);
        await this.followConfiguration(gateway, response, signal);
        return getBody(response);
    }
    async #downloadUpdate(gateway) {
        const [{ network }, { signal }, previousNumber] = [this, this.#progress, this.network.configurationNumber];
        try {
            if (this.#downloads.size > 0)
                await waitMillis(this.link.allowsConcurrentProofs() ? QUERY_HEDGE_DELAY_MILLIS : SLOW_HEDGE_DELAY_MILLIS, signal);
            await network.applyUpdate(await runWithTimeout(UPDATE_TIMEOUT_MILLIS, signal, (requestSignal) => fetchUpdate(gateway, previousNumber, requestSignal)));
            requireThat(network.configurationNumber > previousNumber, `the update has no configuration after ${previousNumber}`);
            this.#progress.abort();
            this.#progress = new AbortController();
        }
        catch (error) {
            if (signal.aborted)
                return;
            await waitMillis(QUERY_HEDGE_DELAY_MILLIS);
            throw error;
        }
    }
}
