// Reads from gateways: the network that they serve, accounts and receipts.
import { fetchJson, runWithTimeout, sanitizeCode, waitMillis } from "./http.js";
import type { Network } from "./network.js";
import { type Receipt, verifyInclusion } from "./receipt.js";
import { parseUint64 } from "./values.js";

export interface Account {
  balance: bigint;
  nextSequence: bigint;
}

const QUERY_FANOUT = 3;
const RECEIPT_POLL_INTERVAL_MILLIS = 500;
const RECEIPT_TIMEOUT_MILLIS = 3000;
const NETWORK_CHECK_LIFETIME_MILLIS = 60_000;

/** Detects a gateway of another network, which is a mistake of configuration. It does not detect a liar. */
export class NetworkCheck {
  /** When each gateway must be asked again. */
  readonly #expiryMillis = new Map<string, number>();

  constructor(private readonly networkId: string) {}

  /** Returns a description of the mismatch, or undefined. It throws if the gateway names no network. */
  async findMismatch(gateway: string, signal: AbortSignal): Promise<string | undefined> {
    if (performance.now() < (this.#expiryMillis.get(gateway) ?? 0)) return undefined;
    const { status, body } = await fetchJson(`${gateway}/v1/status`, signal);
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
  return { balance: balances[QUERY_FANOUT >> 1]!, nextSequence: accounts[QUERY_FANOUT >> 1]!.nextSequence };
}

/** Returns an answer on which two gateways agree, or else the medians of three. It waits confirmationMillis for those after the first. */
export async function queryAccount(gateways: readonly string[], networkCheck: NetworkCheck, address: string, confirmationMillis: number, timeoutSignal: AbortSignal): Promise<Account> {
  const untried = [...gateways];
  const accounts: Account[] = [];
  const failures: Error[] = [];
  const controller = new AbortController();
  const { signal } = controller;
  timeoutSignal.addEventListener("abort", () => controller.abort());
  const timers: ReturnType<typeof setTimeout>[] = [];
  const queryGateways = async (): Promise<void> => {
    for (let gateway; !signal.aborted && (gateway = untried.shift()); ) {
      try {
        const [body, mismatch] = await Promise.all([fetchBody(`${gateway}/v1/accounts/${address}`, signal), networkCheck.findMismatch(gateway, signal)]);
        if (mismatch) throw new Error(mismatch);
        const account = { balance: parseUint64(body.balance, "balance"), nextSequence: parseUint64(body.next_sequence, "next_sequence") };
        if (accounts.some((other) => compareAccounts(account, other) === 0)) controller.abort();
        accounts.push(account);
        timers.push(setTimeout(() => controller.abort(), confirmationMillis));
        return;
      } catch (error) {
        failures.push(new Error(`gateway ${gateway}: ${(error as Error).message}`, { cause: error }));
      }
    }
  };
  await Promise.all(Array.from({ length: QUERY_FANOUT }, queryGateways));
  timers.forEach(clearTimeout);
  controller.abort();
  if (accounts.length === 0) throw new AggregateError(failures, `no gateway returned the account ${address}: ${failures[0]?.message}`);
  return computeMedianAccount(accounts);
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
