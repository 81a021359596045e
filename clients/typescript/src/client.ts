import { decodeAddress, encodeAddress } from "./address.js";
import { type Answer, Attempt } from "./attempt.js";
import { chooseAttestorCounts, decodeAttestations, drawOrder, encodeAttestors } from "./attestation.js";
import { decodeBase64 } from "./bytes.js";
import { DeclinedError, OutcomeUnknownError, RefusedError, SaleMismatchError } from "./errors.js";
import { type JsonResponse, fetchJson, isConnectionRefused, sanitizeCode } from "./http.js";
import type { Claim, Network } from "./network.js";
import { type Sale, type SignedPayment, computePaymentId, formatPayment } from "./payment.js";
import { Ranking } from "./ranking.js";
import { parseUint64 } from "./values.js";

export interface ClientOptions {
  network: Network;
  /** Base URLs of validators, in order of preference. */
  gateways: readonly string[];
  /** Accepts outcomes without evidence, so any listed gateway can forge one. Set it only if you operate all of them. */
  trustGateways?: boolean;
}

export interface SubmitOptions {
  /** Default 10,000. */
  timeoutMillis?: number;
  signal?: AbortSignal;
  /** Set it after an OutcomeUnknownError. A decline then also means that the outcome is unknown. */
  wasSent?: boolean;
}

/** A final payment. */
export interface Result {
  paymentId: string;
  status: "final";
  epoch: number;
  /** The gateway that delivered the outcome. */
  gateway: string;
  /** False only with trustGateways. */
  isVerified: boolean;
}

export interface Account {
  balance: bigint;
  nextSequence: bigint;
}

type Outcome = Claim & { reason: string; gateway: string };

const DEFAULT_TIMEOUT_MILLIS = 10_000;
const ORDER_LIFETIME_MILLIS = 3_600_000;
const QUERY_FANOUT = 3;
const QUERY_GRACE_MILLIS = 300;

/** Submits payments through gateways that may stall or lie. Keep one, because it learns which gateways are good. */
export class Client {
  readonly #network: Network;
  readonly #ranking: Ranking;
  readonly #trustGateways: boolean;
  #order: number[] = [];
  #orderExpiry = -Infinity;

  constructor({ network, gateways, trustGateways }: ClientOptions) {
    if (gateways.length === 0 || !gateways.every((gateway) => /^https?:\/\/[^/?#][^?#]*$/.test(gateway))) {
      throw new RangeError("gateways must hold at least one base URL such as https://gateway.example:8443");
    }
    this.#network = network;
    this.#ranking = new Ranking([...new Set(gateways.map((gateway) => gateway.replace(/\/+$/, "")))]);
    this.#trustGateways = trustGateways === true;
  }

  /**
   * Resolves only if the payment matches sale and is verified as final. It throws a SaleMismatchError,
   * RefusedError, DeclinedError or OutcomeUnknownError. Submitting one payment again debits it once.
   */
  async submitPayment(signed: SignedPayment, sale: Sale, options: SubmitOptions = {}): Promise<Result> {
    const { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal, wasSent = false } = options;
    for (const field of ["payee", "amount", "reference"] as const) {
      if (`${signed[field]}`.toLowerCase() !== `${sale[field]}`.toLowerCase()) {
        throw new SaleMismatchError(`payment has the ${field} ${signed[field]}, expected ${sale[field]}`);
      }
    }
    const [body, paymentId] = [formatPayment(signed), await computePaymentId(this.#network.id, signed)];
    const order = this.#getOrder();
    const [, attestorCount] = chooseAttestorCounts(order.length);
    const sendRequest = async (gateway: string, waitMillis: number, requestSignal: AbortSignal): Promise<Answer<Outcome>> => {
      const attestors = this.#trustGateways ? "" : `&attestors=${encodeAttestors(order.slice(0, attestorCount))}`;
      try {
        const response = await fetchJson(`${gateway}/v1/payments?wait_ms=${waitMillis}${attestors}`, requestSignal, body);
        return await this.#classifyResponse(response, gateway, paymentId, order);
      } catch (error) {
        return { kind: isConnectionRefused(error) ? "unavailable" : "failed", detail: `the request failed with ${(error as Error).name}` };
      }
    };
    const verdict = await new Attempt({ ranking: this.#ranking, timeoutMillis, wasSent, signal, sendRequest }).awaitVerdict();
    if (verdict.kind !== "verified") {
      throw verdict.kind === "declined" ? new DeclinedError(paymentId, verdict.detail) : new OutcomeUnknownError(paymentId, verdict.detail);
    }
    const { status, reason, epoch, gateway } = verdict.value;
    if (status === "refused") throw new RefusedError(paymentId, reason);
    return { paymentId, status, epoch, gateway, isVerified: !this.#trustGateways };
  }

  /** Only time causes a new draw: if a retry did, a gateway could fail requests until a draw favors the faulty validators. */
  #getOrder(): number[] {
    if (performance.now() >= this.#orderExpiry) {
      this.#order = drawOrder(this.#network.validatorCount);
      this.#orderExpiry = performance.now() + ORDER_LIFETIME_MILLIS;
    }
    return this.#order;
  }

  async #classifyResponse(response: JsonResponse, gateway: string, paymentId: string, order: number[]): Promise<Answer<Outcome>> {
    const { status: httpStatus, body, retryAfterMillis } = response;
    if (httpStatus !== 200 && httpStatus !== 202) {
      // Without a code, the response can be from a proxy that has forwarded the payment.
      const code = sanitizeCode(body.code);
      if (code && (httpStatus === 422 || httpStatus === 400)) return { kind: "declined", detail: code };
      const isUnavailable = code && (httpStatus === 429 || httpStatus === 503);
      return { kind: isUnavailable ? "unavailable" : "failed", detail: `HTTP ${httpStatus} ${code}`, retryAfterMillis };
    }
    const { status, epoch = 0, attestations = "" } = body;
    if (status === "pending") return { kind: "pending", detail: "the payment is pending" };
    if (body.payment_id !== paymentId || (status !== "final" && status !== "refused") || typeof epoch !== "number" || typeof attestations !== "string") {
      return { kind: "failed", detail: "the response is malformed" };
    }
    const value: Outcome = { paymentId, status, epoch, reason: sanitizeCode(body.reason), gateway };
    if (this.#trustGateways || (await this.#network.verifyAttestations(order, value, decodeAttestations(decodeBase64(attestations))))) {
      return { kind: "verified", value };
    }
    return { kind: "failed", detail: `the claim of status ${status} failed verification` };
  }

  /** The answer has no proof: it is one on which two gateways agree, or else the lower median of up to three. */
  async getAccount(address: string, timeoutMillis = DEFAULT_TIMEOUT_MILLIS): Promise<Account> {
    const path = `/v1/accounts/${encodeAddress(decodeAddress(address))}`;
    const untried = [...this.#ranking.gateways];
    const accounts: Account[] = [];
    const failures: unknown[] = [];
    const controller = new AbortController();
    const timers = [setTimeout(() => controller.abort(), timeoutMillis)];
    const compareAccounts = (left: Account, right: Account) => Number(left.nextSequence - right.nextSequence || left.balance - right.balance);
    const queryGateways = async (): Promise<void> => {
      for (let gateway; !controller.signal.aborted && (gateway = untried.shift()); ) {
        try {
          const { body } = await fetchJson(gateway + path, controller.signal);
          const account = { balance: parseUint64(body.balance, "balance"), nextSequence: parseUint64(body.next_sequence, "next_sequence") };
          if (accounts.some((other) => compareAccounts(account, other) === 0)) controller.abort();
          accounts.push(account);
          timers.push(setTimeout(() => controller.abort(), QUERY_GRACE_MILLIS));
          return;
        } catch (error) {
          failures.push(error);
        }
      }
    };
    await Promise.all(Array.from({ length: QUERY_FANOUT }, queryGateways));
    timers.forEach(clearTimeout);
    if (accounts.length === 0) throw new AggregateError(failures, `no gateway returned the account ${address}`);
    return accounts.sort(compareAccounts)[(accounts.length - 1) >> 1]!;
  }
}
