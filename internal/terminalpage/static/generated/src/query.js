import { fetchJson, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import { verifyInclusion } from "./receipt.js";
import { parseUint64 } from "./values.js";
const QUERY_FANOUT = 3;
const RECEIPT_POLL_INTERVAL_MILLIS = 500;
const RECEIPT_TIMEOUT_MILLIS = 3000;
const NETWORK_CHECK_LIFETIME_MILLIS = 60_000;
export class NetworkCheck {
    networkId;
    #expiryMillis = new Map();
    constructor(networkId) {
        this.networkId = networkId;
    }
    async findMismatch(gateway, signal) {
        if (performance.now() < (this.#expiryMillis.get(gateway) ?? 0))
            return undefined;
        const { status, body } = await fetchJson(`${gateway}/v1/status`, signal);
        const networkId = sanitizeCode(body.network_id);
        if (!networkId)
            throw new Error(`HTTP ${status} without a network_id`);
        if (networkId !== this.networkId)
            return `it serves the network ${networkId}, but the genesis is of ${this.networkId}`;
        this.#expiryMillis.set(gateway, performance.now() + NETWORK_CHECK_LIFETIME_MILLIS);
        return undefined;
    }
}
async function fetchBody(url, signal) {
    const { status, body } = await fetchJson(url, signal);
    if (status !== 200)
        throw new Error(`HTTP ${status} ${sanitizeCode(body.code)}`);
    return body;
}
function compareAccounts(left, right) {
    return Number(left.nextSequence - right.nextSequence || left.balance - right.balance);
}
function computeMedianAccount(accounts) {
    accounts.sort(compareAccounts);
    if (accounts.length < QUERY_FANOUT)
        return accounts[0];
    const balances = accounts.map(({ balance }) => balance).sort((left, right) => Number(left - right));
    return { balance: balances[QUERY_FANOUT >> 1], nextSequence: accounts[QUERY_FANOUT >> 1].nextSequence };
}
export async function queryAccount(gateways, networkCheck, address, confirmationMillis, timeoutSignal) {
    const untried = [...gateways];
    const accounts = [];
    const failures = [];
    const controller = new AbortController();
    const { signal } = controller;
    timeoutSignal.addEventListener("abort", () => controller.abort());
    const timers = [];
    const queryGateways = async () => {
        for (let gateway; !signal.aborted && (gateway = untried.shift());) {
            try {
                const [body, mismatch] = await Promise.all([fetchBody(`${gateway}/v1/accounts/${address}`, signal), networkCheck.findMismatch(gateway, signal)]);
                if (mismatch)
                    throw new Error(mismatch);
                const account = { balance: parseUint64(body.balance, "balance"), nextSequence: parseUint64(body.next_sequence, "next_sequence") };
                if (accounts.some((other) => compareAccounts(account, other) === 0))
                    controller.abort();
                accounts.push(account);
                timers.push(setTimeout(() => controller.abort(), confirmationMillis));
                return;
            }
            catch (error) {
                failures.push(new Error(`gateway ${gateway}: ${error.message}`, { cause: error }));
            }
        }
    };
    await Promise.all(Array.from({ length: QUERY_FANOUT }, queryGateways));
    timers.forEach(clearTimeout);
    controller.abort();
    if (accounts.length === 0)
        throw new AggregateError(failures, `no gateway returned the account ${address}: ${failures[0]?.message}`);
    return computeMedianAccount(accounts);
}
export async function queryReceipt(gateways, networkCheck, network, paymentId, signal) {
    const idle = [...gateways];
    let verdict = { failure: "no gateway answered in time" };
    const fetchReceipt = async (gateway, requestSignal) => {
        const mismatch = await networkCheck.findMismatch(gateway, requestSignal);
        if (mismatch)
            throw new Error(mismatch);
        return (await fetchBody(`${gateway}/v1/payments/${paymentId}/receipt`, requestSignal));
    };
    const pollGateways = async () => {
        while (!signal.aborted) {
            const gateway = idle.shift();
            try {
                const receipt = await runWithTimeout(RECEIPT_TIMEOUT_MILLIS, signal, (requestSignal) => fetchReceipt(gateway, requestSignal));
                await verifyInclusion(network, paymentId, receipt);
                return { receipt, gateway };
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
