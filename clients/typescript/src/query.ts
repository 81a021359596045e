// Reads from gateways: the network that they serve, accounts and receipts.
import { UnconfirmedAccountError } from "./errors.js";
import { fetchJson, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import type { Network } from "./network.js";
import { type Receipt, verifyInclusion } from "./receipt.js";
import { parseUint64 } from "./values.js";

export interface Account {
  balance: bigint;
  nextSequence: bigint;
}

const QUERY_FANOUT = 3;
const QUERY_HEDGE_DELAY_MILLIS = 300;
const MAX_LIAR_COUNT = 7;
/** Limits the wait for a majority once no single gateway can choose the answer. A validator answers within 600 ms. */
const MAJORITY_TIMEOUT_MILLIS = 1000;
/** Bounds the queries while two gateways disagree, as they do while the account changes. */
const MAX_ACCOUNT_QUERY_COUNT = 5;
const RECEIPT_POLL_INTERVAL_MILLIS = 500;
const RECEIPT_TIMEOUT_MILLIS = 3000;
const NETWORK_CHECK_LIFETIME_MILLIS = 60_000;

/** Detects a gateway of another network, which is a mistake of configuration. It does not detect a liar. */
export class NetworkCheck {
  /** When each gateway must be asked again. */
  readonly #expiryMillis = new Map<string, number>();
  /** The gateways whose latest check has got no response. */
  readonly #unanswered = new Set<string>();

  constructor(private readonly networkId: string) {}

  /**
   * Returns a description of the mismatch, or undefined. It throws if the gateway names no network. After a check without
   * a response it first awaits concurrentRequest, so that a silent gateway holds one of a browser's six connections and not two.
   */
  async findMismatch(gateway: string, signal: AbortSignal, concurrentRequest?: Promise<unknown>): Promise<string | undefined> {
    if (performance.now() < (this.#expiryMillis.get(gateway) ?? 0)) return undefined;
    const hasResponded = this.#unanswered.has(gateway) && concurrentRequest !== undefined;
    if (hasResponded) {
      await concurrentRequest;
      this.#unanswered.delete(gateway); // A slow link can lack the time for a second round trip, so the next check does not wait.
    }
    const { status, body } = await fetchJson(`${gateway}/v1/status`, signal).catch((error) => {
      if (!hasResponded) this.#unanswered.add(gateway);
      throw error;
    });
    this.#unanswered.delete(gateway);
    const networkId = sanitizeCode(body.network_id);
    if (!networkId) throw new Error(`HTTP ${status} without a network_id`);
    if (networkId !== this.networkId) return `it serves the network ${networkId}, but the genesis is of ${this.networkId}`;
    this.#expiryMillis.set(gateway, performance.now() + NETWORK_CHECK_LIFETIME_MILLIS);
    return undefined;
  }
}

async function fetchBody(url: string, signal: AbortSignal): Promise<Record<string, unknown>> {
  const { status, body } = await fetchJson(url, signal);
  if (status !== 200) throw new Error(`HTTP ${status} ${sanitizeCode(body.code)}`);
  return body;
}

function compareAccounts(left: Account, right: Account): number {
  return Number(left.nextSequence - right.nextSequence || left.balance - right.balance);
}

/** Takes the median balance separately, because a liar can choose the median sequence number. */
function computeMedianAccount(accounts: Account[]): Account {
  accounts.sort(compareAccounts);
  if (accounts.length < QUERY_FANOUT) return accounts[0]!;
  const balances = accounts.map(({ balance }) => balance).sort((left, right) => Number(left - right));
  return { balance: balances[(accounts.length - 1) >> 1]!, nextSequence: accounts[(accounts.length - 1) >> 1]!.nextSequence };
}

interface AccountClaim {
  account: Account;
  gateway: string;
}

/** Reports whether both values of a claim are within the range of other gateways' claims. */
function isBoundedBy({ account, gateway }: AccountClaim, claims: AccountClaim[]): boolean {
  const others = claims.filter((other) => other.gateway !== gateway).map((other) => other.account);
  return (["balance", "nextSequence"] as const).every((key) => others.some((other) => other[key] <= account[key]) && others.some((other) => other[key] >= account[key]));
}

export interface AccountQuery {
  gateways: readonly string[];
  networkCheck: NetworkCheck;
  trustGateways: boolean;
  address: string;
  validatorCount: number;
  /** The wait for further answers after the first. */
  confirmationMillis: number;
}

/** Collects answers until the possible liars are outvoted. ignoredCount counts the gateways of another network. */
async function collectClaims({ gateways, networkCheck, address, validatorCount, trustGateways, confirmationMillis }: AccountQuery, timeoutSignal: AbortSignal) {
  const liarCount = trustGateways ? 1 : Math.max(Math.min(Math.floor(validatorCount / 5), (gateways.length - 1) >> 1, MAX_LIAR_COUNT), 1);
  const fanout = 2 * liarCount + 1;
  const untried = [...gateways];
  const claims: AccountClaim[] = [];
  const failures: Error[] = [];
  let ignoredCount = 0;
  const controller = new AbortController();
  const { signal } = controller;
  const ended = new Promise((resolve) => signal.addEventListener("abort", resolve));
  timeoutSignal.addEventListener("abort", () => controller.abort());
  let confirmationTimer: ReturnType<typeof setTimeout> | undefined;
  let majorityTimer: ReturnType<typeof setTimeout> | undefined;
  const queryNextGateway = async (): Promise<void> => {
    const gateway = untried.shift();
    if (!gateway || signal.aborted) return;
    try {
      const request = fetchBody(`${gateway}/v1/accounts/${address}`, signal);
      const [body, mismatch] = await Promise.all([request, networkCheck.findMismatch(gateway, signal, request)]);
      if (mismatch) {
        ignoredCount++;
        throw new Error(mismatch);
      }
      const account = { balance: parseUint64(body.balance, "balance"), nextSequence: parseUint64(body.next_sequence, "next_sequence") };
      if (signal.aborted) return;
      claims.push({ account, gateway });
      const agreeingCount = claims.filter((other) => compareAccounts(account, other.account) === 0).length;
      if (claims.length === fanout || agreeingCount > liarCount) controller.abort();
      if (claims.length === QUERY_FANOUT || agreeingCount > 1) majorityTimer ??= setTimeout(() => controller.abort(), MAJORITY_TIMEOUT_MILLIS);
      confirmationTimer ??= setTimeout(() => controller.abort(), confirmationMillis);
    } catch (error) {
      failures.push(new Error(`gateway ${gateway}: ${(error as Error).message}`, { cause: error }));
      queries.push(queryNextGateway());
    }
    if (claims.length + failures.length === gateways.length) controller.abort();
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

/** Returns an account whose values each equal another gateway's, or are between two such answers. */
export async function queryAccount(query: AccountQuery, timeoutSignal: AbortSignal): Promise<Account> {
  const allClaims: AccountClaim[] = [];
  let failure: Error | undefined;
  for (let queryCount = 1; ; queryCount++) {
    const { claims, failures, ignoredCount } = await collectClaims(query, timeoutSignal);
    if (claims.length === 0) throw failure ?? new AggregateError(failures, `no gateway returned the account ${query.address}: ${failures[0]?.message}`);
    const median = computeMedianAccount(claims.map(({ account }) => account));
    if (claims.length >= QUERY_FANOUT || query.trustGateways || ignoredCount === query.gateways.length - 1) return median;
    allClaims.push(...claims);
    const bounded = allClaims.find((claim) => isBoundedBy(claim, allClaims));
    if (bounded) return bounded.account;
    failure = new UnconfirmedAccountError(median);
    if (claims.length === 1 || queryCount === MAX_ACCOUNT_QUERY_COUNT || timeoutSignal.aborted) throw failure;
  }
}

export type ReceiptVerdict = { receipt: Receipt; gateway: string } | { failure: string };

/** Polls the gateways in turn, QUERY_FANOUT at a time, until one returns a valid receipt. The caller aborts signal to end all polls. */
export async function queryReceipt(gateways: readonly string[], networkCheck: NetworkCheck, network: Network, paymentId: string, signal: AbortSignal): Promise<ReceiptVerdict> {
  const idle = [...gateways];
  let verdict: ReceiptVerdict = { failure: "no gateway answered in time" };
  const fetchReceipt = async (gateway: string, requestSignal: AbortSignal): Promise<Receipt> => {
    const mismatch = await networkCheck.findMismatch(gateway, requestSignal);
    if (mismatch) throw new Error(mismatch);
    return (await fetchBody(`${gateway}/v1/payments/${paymentId}/receipt`, requestSignal)) as unknown as Receipt;
  };
  const pollGateways = async (): Promise<ReceiptVerdict> => {
    while (!signal.aborted) {
      const gateway = idle.shift()!;
      try {
        const receipt = await runWithTimeout(RECEIPT_TIMEOUT_MILLIS, signal, (requestSignal) => fetchReceipt(gateway, requestSignal));
        await verifyInclusion(network, paymentId, receipt);
        return { receipt, gateway };
      } catch (error) {
        if (!signal.aborted) verdict = { failure: `gateway ${gateway}: ${(error as Error).message}` };
      }
      await waitMillis(RECEIPT_POLL_INTERVAL_MILLIS, signal);
      idle.push(gateway);
    }
    return verdict;
  };
  return Promise.race(Array.from({ length: Math.min(QUERY_FANOUT, idle.length) }, pollGateways));
}
