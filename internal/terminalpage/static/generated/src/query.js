import { UnconfirmedAccountError } from "./errors.js";
import { fetchJson, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import { verifyInclusion } from "./receipt.js";
import { parseUint64 } from "./values.js";
const QUERY_FANOUT = 3;
const QUERY_HEDGE_DELAY_MILLIS = 300;
const MAX_LIAR_COUNT = 7;
const MAJORITY_TIMEOUT_MILLIS = 1000;
const MAX_ACCOUNT_QUERY_COUNT = 5;
const RECEIPT_POLL_INTERVAL_MILLIS = 500;
const RECEIPT_TIMEOUT_MILLIS = 3000;
const NETWORK_CHECK_LIFETIME_MILLIS = 60_000;
export class NetworkCheck {
    networkId;
    #expiryMillis = new Map();
    #unanswered = new Set();
    constructor(networkId) {
        this.networkId = networkId;
    }
    async findMismatch(gateway, signal, concurrentRequest) {
        if (performance.now() < (this.#expiryMillis.get(gateway) ?? 0))
            return undefined;
        const hasResponded = this.#unanswered.has(gateway) && concurrentRequest !== undefined;
        if (hasResponded) {
            await concurrentRequest;
            this.#unanswered.delete(gateway);
        }
        const { status, body } = await fetchJson(`${gateway}/v1/status`, signal).catch((error) => {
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
    return { balance: balances[(accounts.length - 1) >> 1], nextSequence: accounts[(accounts.length - 1) >> 1].nextSequence };
}
function isBoundedBy({ account, gateway }, claims) {
    const others = claims.filter((other) => other.gateway !== gateway).map((other) => other.account);
    return ["balance", "nextSequence"].every((key) => others.some((other) => other[key] <= account[key]) && others.some((other) => other[key] >= account[key]));
}
async function collectClaims({ gateways, networkCheck, address, validatorCount, trustGateways, confirmationMillis }, timeoutSignal) {
    const liarCount = trustGateways ? 1 : Math.max(Math.min(Math.floor(validatorCount / 5), (gateways.length - 1) >> 1, MAX_LIAR_COUNT), 1);
    const fanout = 2 * liarCount + 1;
    const untried = [...gateways];
    const claims = [];
    const failures = [];
    let ignoredCount = 0;
    const controller = new AbortController();
    const { signal } = controller;
    const ended = new Promise((resolve) => signal.addEventListener("abort", resolve));
    timeoutSignal.addEventListener("abort", () => controller.abort());
    let confirmationTimer;
    let majorityTimer;
    const queryNextGateway = async () => {
        const gateway = untried.shift();
        if (!gateway || signal.aborted)
            return;
        try {
            const request = fetchBody(`${gateway}/v1/accounts/${address}`, signal);
            const [body, mismatch] = await Promise.all([request, networkCheck.findMismatch(gateway, signal, request)]);
            if (mismatch) {
                ignoredCount++;
                throw new Error(mismatch);
            }
            const account = { balance: parseUint64(body.balance, "balance"), nextSequence: parseUint64(body.next_sequence, "next_sequence") };
            if (signal.aborted)
                return;
            claims.push({ account, gateway });
            const agreeingCount = claims.filter((other) => compareAccounts(account, other.account) === 0).length;
            if (claims.length === fanout || agreeingCount > liarCount)
                controller.abort();
            if (claims.length === QUERY_FANOUT || agreeingCount > 1)
                majorityTimer ??= setTimeout(() => controller.abort(), MAJORITY_TIMEOUT_MILLIS);
            confirmationTimer ??= setTimeout(() => controller.abort(), confirmationMillis);
        }
        catch (error) {
            failures.push(new Error(`gateway ${gateway}: ${error.message}`, { cause: error }));
            queries.push(queryNextGateway());
        }
        if (claims.length + failures.length === gateways.length)
            controller.abort();
    };
    const queries = Array.from({ length: fanout }, queryNextGateway);
    const hedgeTimer = setInterval(() => queries.push(queryNextGateway()), QUERY_HEDGE_DELAY_MILLIS);
    await ended;
    clearInterval(hedgeTimer);
    clearTimeout(confirmationTimer);
    clearTimeout(majorityTimer);
    await Promise.all(queries);
    return { claims, failures, ignoredCount };
}
export async function queryAccount(query, timeoutSignal) {
    const allClaims = [];
    let failure;
    for (let queryCount = 1;; queryCount++) {
        const { claims, failures, ignoredCount } = await collectClaims(query, timeoutSignal);
        if (claims.length === 0)
            throw failure ?? new AggregateError(failures, `no gateway returned the account ${query.address}: ${failures[0]?.message}`);
        const median = computeMedianAccount(claims.map(({ account }) => account));
        if (claims.length >= QUERY_FANOUT || query.trustGateways || ignoredCount === query.gateways.length - 1)
            return median;
        allClaims.push(...claims);
        const bounded = allClaims.find((claim) => isBoundedBy(claim, allClaims));
        if (bounded)
            return bounded.account;
        failure = new UnconfirmedAccountError(median);
        if (claims.length === 1 || queryCount === MAX_ACCOUNT_QUERY_COUNT || timeoutSignal.aborted)
            throw failure;
    }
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
