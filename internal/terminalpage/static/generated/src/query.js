import { fetchJson, getBody, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import { verifyInclusion } from "./receipt.js";
export const QUERY_FANOUT = 3;
export const QUERY_HEDGE_DELAY_MILLIS = 300;
const RECENT_FALLBACK_MILLIS = 3 * QUERY_HEDGE_DELAY_MILLIS;
const RECEIPT_POLL_INTERVAL_MILLIS = 500;
const RECEIPT_TIMEOUT_MILLIS = 3000;
const NETWORK_CHECK_LIFETIME_MILLIS = 60_000;
export class NetworkCheck {
    networkId;
    link;
    #expiryMillis = new Map();
    #unanswered = new Set();
    constructor(networkId, link) {
        this.networkId = networkId;
        this.link = link;
    }
    async findMismatch(gateway, signal, concurrentRequest) {
        if (performance.now() < (this.#expiryMillis.get(gateway) ?? 0))
            return undefined;
        const hasResponded = this.#unanswered.has(gateway) && concurrentRequest !== undefined;
        if (hasResponded) {
            await concurrentRequest;
            this.#unanswered.delete(gateway);
        }
        const { status, body } = await this.link.fetchJson(gateway, "/v1/status", signal).catch((error) => {
            if (!hasResponded)
                this.#unanswered.add(gateway);
            throw error;
        });
        this.#unanswered.delete(gateway);
        const networkId = sanitizeCode(body.network_id);
        if (!networkId)
            throw new Error(`HTTP ${status} without a network_id`);
        if (networkId !== this.networkId)
            return `it serves the network ${networkId}, but the genesis is of ${this.networkId}`;
        this.#expiryMillis.set(gateway, performance.now() + NETWORK_CHECK_LIFETIME_MILLIS);
        return undefined;
    }
}
export async function fetchBody(url, signal) {
    return getBody(await fetchJson(url, signal));
}
export function queryPreferred(gateways, fallbackMillis, signal, fetchValue) {
    const [untried, failures] = [[...gateways], []];
    let best;
    let openCount = 0;
    return new Promise((resolve, reject) => {
        const settleQuery = () => (best ? resolve(best.value) : reject(new AggregateError(failures, `no gateway gave a valid answer: ${failures.map(({ message }) => message).join("; ")}`)));
        const queryNextGateway = async () => {
            const gateway = untried.shift();
            if (!gateway)
                return openCount === 0 ? settleQuery() : undefined;
            openCount++;
            try {
                const answer = await fetchValue(gateway);
                if (answer.rank === Infinity)
                    return resolve(answer.value);
                if (!best || answer.rank > best.rank) {
                    best = answer;
                    void waitMillis(answer.isRecent ? Math.min(fallbackMillis, RECENT_FALLBACK_MILLIS) : fallbackMillis, signal).then(settleQuery);
                }
            }
            catch (error) {
                failures.push(new Error(`gateway ${gateway}: ${error.message}`, { cause: error }));
            }
            openCount--;
            if (signal.aborted)
                untried.length = 0;
            return queryNextGateway();
        };
        const startHedges = async () => {
            do {
                void queryNextGateway();
                await waitMillis(QUERY_HEDGE_DELAY_MILLIS, signal);
            } while (!signal.aborted && untried.length > 0);
        };
        void startHedges();
    });
}
export async function queryReceipt(gateways, networkCheck, updater, paymentId, signal) {
    const idle = [...gateways];
    let verdict = { failure: "no gateway answered in time" };
    const fetchReceipt = async (gateway) => {
        const mismatch = await runWithTimeout(RECEIPT_TIMEOUT_MILLIS, signal, (requestSignal) => networkCheck.findMismatch(gateway, requestSignal));
        if (mismatch)
            throw new Error(mismatch);
        const transferMillis = updater.link.getTransferMillis(updater.network.chain.latest.quorum);
        const download = async () => {
            const body = await runWithTimeout(Math.max(RECEIPT_TIMEOUT_MILLIS, transferMillis), signal, (requestSignal) => updater.fetchCertified(gateway, `/v1/payments/${paymentId}/receipt`, requestSignal));
            updater.network.recordHeader(await verifyInclusion(updater.network, paymentId, body));
            return body;
        };
        return transferMillis > 0 ? updater.link.runInTurn(transferMillis, signal, download) : download();
    };
    const pollGateways = async () => {
        while (!signal.aborted) {
            const gateway = idle.shift();
            try {
                return { receipt: await fetchReceipt(gateway), gateway };
            }
            catch (error) {
                if (!signal.aborted)
                    verdict = { failure: `gateway ${gateway}: ${error.message}` };
            }
            await waitMillis(RECEIPT_POLL_INTERVAL_MILLIS, signal);
            idle.push(gateway);
        }
        return verdict;
    };
    return Promise.race(Array.from({ length: Math.min(QUERY_FANOUT, idle.length) }, pollGateways));
}
