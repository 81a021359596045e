import { decodeAddress, encodeAddress } from "./address.js";
import { Attempt } from "./attempt.js";
import { chooseAttestorCounts, decodeAttestations, drawOrder, encodeAttestors } from "./attestation.js";
import { decodeBase64 } from "./bytes.js";
import { DeclinedError, OutcomeUnknownError, RefusedError, SaleMismatchError } from "./errors.js";
import { fetchJson, isConnectionRefused, sanitizeCode } from "./http.js";
import { computePaymentId, formatPayment } from "./payment.js";
import { Ranking } from "./ranking.js";
import { parseUint64 } from "./values.js";
const DEFAULT_TIMEOUT_MILLIS = 10_000;
const ORDER_LIFETIME_MILLIS = 3_600_000;
const QUERY_FANOUT = 3;
const QUERY_GRACE_MILLIS = 300;
export class Client {
    #network;
    #ranking;
    #trustGateways;
    #order = [];
    #orderExpiry = -Infinity;
    constructor({ network, gateways, trustGateways }) {
        if (gateways.length === 0 || !gateways.every((gateway) => /^https?:\/\/[^/?#][^?#]*$/.test(gateway))) {
            throw new RangeError("gateways must hold at least one base URL such as https://gateway.example:8443");
        }
        this.#network = network;
        this.#ranking = new Ranking([...new Set(gateways.map((gateway) => gateway.replace(/\/+$/, "")))]);
        this.#trustGateways = trustGateways === true;
    }
    async submitPayment(signed, sale, options = {}) {
        const { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal, wasSent = false } = options;
        for (const field of ["payee", "amount", "reference"]) {
            if (`${signed[field]}`.toLowerCase() !== `${sale[field]}`.toLowerCase()) {
                throw new SaleMismatchError(`payment has the ${field} ${signed[field]}, expected ${sale[field]}`);
            }
        }
        const [body, paymentId] = [formatPayment(signed), await computePaymentId(this.#network.id, signed)];
        const order = this.#getOrder();
        const [, attestorCount] = chooseAttestorCounts(order.length);
        const sendRequest = async (gateway, waitMillis, requestSignal) => {
            const attestors = this.#trustGateways ? "" : `&attestors=${encodeAttestors(order.slice(0, attestorCount))}`;
            try {
                const response = await fetchJson(`${gateway}/v1/payments?wait_ms=${waitMillis}${attestors}`, requestSignal, body);
                return await this.#classifyResponse(response, gateway, paymentId, order);
            }
            catch (error) {
                return { kind: isConnectionRefused(error) ? "unavailable" : "failed", detail: `the request failed with ${error.name}` };
            }
        };
        const verdict = await new Attempt({ ranking: this.#ranking, timeoutMillis, wasSent, signal, sendRequest }).awaitVerdict();
        if (verdict.kind !== "verified") {
            throw verdict.kind === "declined" ? new DeclinedError(paymentId, verdict.detail) : new OutcomeUnknownError(paymentId, verdict.detail);
        }
        const { status, reason, epoch, gateway } = verdict.value;
        if (status === "refused")
            throw new RefusedError(paymentId, reason);
        return { paymentId, status, epoch, gateway, isVerified: !this.#trustGateways };
    }
    #getOrder() {
        if (performance.now() >= this.#orderExpiry) {
            this.#order = drawOrder(this.#network.validatorCount);
            this.#orderExpiry = performance.now() + ORDER_LIFETIME_MILLIS;
        }
        return this.#order;
    }
    async #classifyResponse(response, gateway, paymentId, order) {
        const { status: httpStatus, body, retryAfterMillis } = response;
        if (httpStatus !== 200 && httpStatus !== 202) {
            const code = sanitizeCode(body.code);
            if (code && (httpStatus === 422 || httpStatus === 400))
                return { kind: "declined", detail: code };
            const isUnavailable = code && (httpStatus === 429 || httpStatus === 503);
            return { kind: isUnavailable ? "unavailable" : "failed", detail: `HTTP ${httpStatus} ${code}`, retryAfterMillis };
        }
        const { status, epoch = 0, attestations = "" } = body;
        if (status === "pending")
            return { kind: "pending", detail: "the payment is pending" };
        if (body.payment_id !== paymentId || (status !== "final" && status !== "refused") || typeof epoch !== "number" || typeof attestations !== "string") {
            return { kind: "failed", detail: "the response is malformed" };
        }
        const value = { paymentId, status, epoch, reason: sanitizeCode(body.reason), gateway };
        if (this.#trustGateways || (await this.#network.verifyAttestations(order, value, decodeAttestations(decodeBase64(attestations))))) {
            return { kind: "verified", value };
        }
        return { kind: "failed", detail: `the claim of status ${status} failed verification` };
    }
    async getAccount(address, timeoutMillis = DEFAULT_TIMEOUT_MILLIS) {
        const path = `/v1/accounts/${encodeAddress(decodeAddress(address))}`;
        const untried = [...this.#ranking.gateways];
        const accounts = [];
        const failures = [];
        const controller = new AbortController();
        const timers = [setTimeout(() => controller.abort(), timeoutMillis)];
        const compareAccounts = (left, right) => Number(left.nextSequence - right.nextSequence || left.balance - right.balance);
        const queryGateways = async () => {
            for (let gateway; !controller.signal.aborted && (gateway = untried.shift());) {
                try {
                    const { body } = await fetchJson(gateway + path, controller.signal);
                    const account = { balance: parseUint64(body.balance, "balance"), nextSequence: parseUint64(body.next_sequence, "next_sequence") };
                    if (accounts.some((other) => compareAccounts(account, other) === 0))
                        controller.abort();
                    accounts.push(account);
                    timers.push(setTimeout(() => controller.abort(), QUERY_GRACE_MILLIS));
                    return;
                }
                catch (error) {
                    failures.push(error);
                }
            }
        };
        await Promise.all(Array.from({ length: QUERY_FANOUT }, queryGateways));
        timers.forEach(clearTimeout);
        if (accounts.length === 0)
            throw new AggregateError(failures, `no gateway returned the account ${address}`);
        return accounts.sort(compareAccounts)[(accounts.length - 1) >> 1];
    }
}
