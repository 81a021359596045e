import { decodeBase64 } from "./bytes.js";
import { decodeHeader } from "./header.js";
import { requireThat } from "./reader.js";
import { checkTimeout, getBody, runWithTimeout, waitMillis } from "./http.js";
import { queryPreferred } from "./query.js";
const MAX_CHECKPOINT_AGE_MILLIS = 13_000;
const MAX_FALLBACK_MILLIS = 5000;
const MAX_CACHED_ROOT_COUNT = 1024;
export const POLL_INTERVAL_MILLIS = 250;
export const isAfter = (position, header) => position.number > header.checkpoint.number && (position.timeMillis >= header.timeMillis || !isRecent(header));
export class CertifiedRoots {
    network;
    updater;
    newest = { number: 0, timeMillis: 0 };
    #roots = new Map();
    constructor(network, updater) {
        this.network = network;
        this.updater = updater;
    }
    async certifyCheckpoint(gateway, header, remainingMillis, signal) {
        const { checkpoint } = header;
        const root = this.#roots.get(checkpoint.snapshotRoot) ?? { isVerified: false, lastFetches: new Map() };
        if (root.isVerified)
            return;
        if (this.#roots.size === MAX_CACHED_ROOT_COUNT)
            this.#roots.clear();
        this.#roots.set(checkpoint.snapshotRoot, root);
        const [{ link }, concurrentMillis] = [this.updater, Math.min(remainingMillis / 3, MAX_CHECKPOINT_AGE_MILLIS)];
        const transferMillis = link.getTransferMillis(this.network.chain.latest.quorum);
        const fetchCertificate = async (previousFetch) => {
            if (previousFetch)
                await Promise.race([previousFetch, waitMillis(concurrentMillis, signal)]);
            if (root.isVerified)
                return;
            const { certificate } = await this.updater.fetchCertified(gateway, `/v1/checkpoints/${checkpoint.number}/proof`, signal);
            await this.network.chain.verifyHeader(header, decodeBase64(`${certificate}`));
            this.network.recordHeader(header);
            root.isVerified = true;
            if (!isAfter(this.newest, header))
                this.newest = { number: checkpoint.number, timeMillis: header.timeMillis };
        };
        if (transferMillis > 0)
            return link.runInTurn(Math.max(concurrentMillis, transferMillis < remainingMillis ? transferMillis : 0), signal, fetchCertificate);
        const fetched = fetchCertificate(root.lastFetches.get(gateway));
        root.lastFetches.set(gateway, fetched.catch(() => { }));
        return fetched;
    }
}
export function rankHeader({ timeFloorMillis, checkpoint }) {
    return Math.abs(Date.now() - timeFloorMillis) <= MAX_CHECKPOINT_AGE_MILLIS ? Infinity : checkpoint.number;
}
export function isRecent(header) {
    return rankHeader(header) === Infinity || Math.abs(Date.now() - header.timeMillis) <= MAX_CHECKPOINT_AGE_MILLIS;
}
export class CheckpointReader {
    roots;
    gateways;
    timeoutMillis;
    signal;
    #startMillis = performance.now();
    constructor(roots, gateways, timeoutMillis, signal) {
        this.roots = roots;
        this.gateways = gateways;
        this.timeoutMillis = timeoutMillis;
        this.signal = signal;
        checkTimeout(timeoutMillis);
    }
    queryGateways(fetchValue, maxFallbackMillis = MAX_FALLBACK_MILLIS) {
        const fallbackMillis = Math.min(this.#getRemainingMillis() / 2, maxFallbackMillis);
        return runWithTimeout(this.#getRemainingMillis(), this.signal, (signal) => queryPreferred(this.gateways, fallbackMillis, signal, (gateway) => fetchValue(gateway, signal)));
    }
    async awaitCertified(gateway, path, signal) {
        for (;;) {
            const response = await this.roots.updater.link.fetchJson(gateway, path, signal);
            if (response.body.code === "checkpoint_not_found")
                await waitMillis(POLL_INTERVAL_MILLIS, signal);
            if (response.body.code !== "checkpoint_not_found" || signal.aborted)
                return getBody(response);
        }
    }
    certifyHeader(gateway, header, signal) {
        return this.roots.certifyCheckpoint(gateway, header, this.#getRemainingMillis(), signal);
    }
    getHeader(number, isSufficient = () => false) {
        const path = `/v1/checkpoints/${number ?? "latest"}/proof?header_only=true`;
        return this.queryGateways(async (gateway, signal) => {
            for (;; await waitMillis(POLL_INTERVAL_MILLIS, signal)) {
                const body = await (number === undefined ? this.awaitCertified(gateway, path, signal) : this.roots.updater.link.fetchJson(gateway, path, signal).then(getBody));
                const header = await decodeHeader(this.roots.network, `${body.header}`);
                if (number === undefined && header.checkpoint.number < this.roots.network.firstHeaderNumber)
                    continue;
                requireThat(number === undefined || header.checkpoint.number === number, `header has the number ${header.checkpoint.number}, expected ${number}`);
                await this.certifyHeader(gateway, header, signal);
                return { value: header, rank: number === undefined && !isSufficient() ? rankHeader(header) : Infinity, isRecent: isRecent(header) };
            }
        });
    }
    #getRemainingMillis() {
        return this.timeoutMillis - (performance.now() - this.#startMillis);
    }
}
