// Runs the wallet's tasks on the network. client/wallet_tasks.go, wallet_account.go and observation.go do the same.
import { type Account, queryCertifiedAccount } from "../account.js";
import { decodeAddress } from "../address.js";
import { CheckpointReader, POLL_INTERVAL_MILLIS, isRecent } from "../checkpoint.js";
import { DeclinedError, OutcomeUnknownError, RefusedError } from "../errors.js";
import { fetchJson, getBody, runWithTimeout, waitMillis } from "../http.js";
import { type Key, type Payment, ZERO_REFERENCE, acceptsAmount, computePaymentId, computeRequestKey, computeSpendId, type SignedPayment } from "../payment.js";
import { QUERY_FANOUT } from "../query.js";
import { MAX_LIFETIME_EPOCHS } from "../ranged.js";
import type { PaymentRequest } from "../request.js";
import { type GatewayClaim, KEY_RECORD_DENIED_CODE, type Result, Submission, type SubmissionContext, type SubmissionHooks } from "../submission.js";
import { parseUint64 } from "../values.js";
import { formatAuthorizedVoid } from "../void.js";
import { findProvenPayment } from "../wait_request.js";
import { type AccountProof, type AccountRead, type AmountSearch, NO_READ, type PaymentTask, type PaymentTaskEnded, type ProofTask } from "./events.js";
import { getRecordRequest, getSaleKey } from "./record.js";
import { MAX_EPOCH_LAG, QUERY_TIMEOUT_MILLIS } from "./state.js";

/** The time after which every gateway reflects a final payment. */
const MAX_ACCOUNT_AGE_MILLIS = 1000;
/** The time that the remaining gateways get after two have claimed to have forgotten an outcome, or have denied a key record. */
const ARCHIVE_TIMEOUT_MILLIS = 1500;
const MAX_QUERY_GATEWAY_COUNT = 16;

/** What submitPayment has returned or thrown for one payment. */
export type Settlement = { payment: SignedPayment } & ({ result: Result; error?: undefined } | { result?: undefined; error: RefusedError | OutcomeUnknownError });

export interface TaskResult {
  settlement: Settlement;
  ended: PaymentTaskEnded;
}

/** docs/formats/reserve.md has the prefix. */
const isKeyRecord = (address: string) => new TextDecoder().decode(decodeAddress(address).subarray(0, 7)) === "voltra/";

export function describeUnknown(task: PaymentTask, error: OutcomeUnknownError): TaskResult {
  return {
    settlement: { payment: task.signed, error },
    ended: { type: "paymentTaskEnded", task: task.id, status: "pending", isVerified: false, epoch: 0, reason: "", paidAtMillis: 0, isForgotten: false, isDeclined: false },
  };
}

export class WalletRequests {
  /** The sale keys of the payments of key commands. A shop can choose the same reference. */
  readonly keyTransfers = new Set<string>();
  /** The first failure of a gateway in the latest account read and in the latest search, as a suffix for an error message. */
  readonly gatewayFailures = { read: "", search: "" };

  constructor(private readonly context: SubmissionContext, private readonly key: Key) {}

  /** How many gateways must make a claim before the wallet stops asking. */
  get #confirmingCount(): number {
    return this.context.trustGateways ? 1 : Math.min(2, this.context.ranking.gateways.length);
  }

  createReader(timeoutMillis: number, signal: AbortSignal): CheckpointReader {
    return new CheckpointReader(this.context.roots, this.context.ranking.gateways, timeoutMillis, signal);
  }

  /** Repeats the query if the account seems unfunded, because its first deposit can be that recent. */
  async readAccount(signal: AbortSignal): Promise<AccountRead> {
    for (const lastStartMillis = performance.now() + MAX_ACCOUNT_AGE_MILLIS; ; await waitMillis(POLL_INTERVAL_MILLIS, signal)) {
      const [isLast, read] = [performance.now() >= lastStartMillis, await this.#collectAccountClaims(signal)];
      if (!read.isUnfunded || isLast) return read;
    }
  }

  #recordFailure(query: "read" | "search", gateway: string, error: unknown, signal: AbortSignal): void {
    if (!signal.aborted) this.gatewayFailures[query] ||= `; gateway ${gateway}: ${error instanceof Error ? error.message : error}`;
  }

  /** Returns once two gateways agree. Otherwise it returns the highest claim, so that a low one hides nothing. */
  #collectAccountClaims(outerSignal: AbortSignal): Promise<AccountRead> {
    const [read, claimCounts, gateways] = [{ ...NO_READ }, new Map<string, number>(), this.context.ranking.gateways.slice(0, MAX_QUERY_GATEWAY_COUNT)];
    let wrongNetworkCount = 0;
    this.gatewayFailures.read = "";
    return runWithTimeout(Infinity, outerSignal, (signal) => new Promise((resolve) => {
      const askGateway = async (gateway: string, rank: number) => {
        if (rank > this.#confirmingCount) await waitMillis(POLL_INTERVAL_MILLIS * (rank - this.#confirmingCount), signal);
        const request = fetchJson(`${gateway}/v1/accounts/${this.key.address}`, signal);
        const [response, mismatch] = await Promise.all([request, this.context.networkCheck.findMismatch(gateway, signal, request)]);
        if (mismatch) return void wrongNetworkCount++;
        read.isConnected ||= response.isFromGateway || response.status === 429;
        const body = getBody(response);
        const nextSequence = Number(parseUint64(body.next_sequence, "next_sequence"));
        const isUnfunded = nextSequence === 0 && parseUint64(body.balance, "balance") === 0n;
        const claim = `${nextSequence} ${isUnfunded}`;
        claimCounts.set(claim, (claimCounts.get(claim) ?? 0) + 1);
        if (claimCounts.get(claim)! >= this.#confirmingCount) return resolve({ ...read, hasClaim: true, nextSequence, isAgreed: true, isUnfunded });
        [read.hasClaim, read.nextSequence] = [true, Math.max(read.nextSequence, nextSequence)];
        void waitMillis(MAX_ACCOUNT_AGE_MILLIS / 2, signal).then(() => resolve({ ...read }));
      };
      const requests = gateways.map((gateway, rank) => askGateway(gateway, rank).catch((error) => this.#recordFailure("read", gateway, error, signal)));
      void Promise.all(requests).then(() => resolve({ ...read, isWrongNetwork: wrongNetworkCount === gateways.length }));
    }));
  }

  /**
   * Looks for a proven payment that the account has made with the reference of request.
   * With needsHonestList, only the lists of so many gateways that one is honest are an answer. Another search ends like an account read.
   */
  findPaidAmount(request: PaymentRequest, outerSignal: AbortSignal, needsHonestList = false): Promise<AmountSearch> {
    const { ranking: { gateways }, network, trustGateways } = this.context;
    const isKeyCommand = this.keyTransfers.has(getSaleKey(request)); // No outage of gateways may delay the replacement of a key.
    const isStrict = needsHonestList && !isKeyCommand && !trustGateways;
    const hasSameExpiry = ({ expiresAt, ranged }: Payment) => expiresAt === request.expiresAt && ranged?.lastEpoch === request.lastEpoch;
    const requiredCount = isStrict ? Math.min(gateways.length, Math.floor(network.validatorCount / 5) + 1) : this.#confirmingCount;
    const requiredEpochs = isStrict ? { first: Math.max(request.lastEpoch! - MAX_LIFETIME_EPOCHS, 1), last: 1 } : undefined;
    let [emptyCount, unprovenCount, startedCount] = [0, 0, 0];
    this.gatewayFailures.search = "";
    return runWithTimeout(QUERY_TIMEOUT_MILLIS, outerSignal, (signal) => new Promise((resolve) => {
      const askNextGateway = async (): Promise<void> => {
        const gateway = gateways[startedCount++];
        if (gateway === undefined || signal.aborted) return;
        let hasClaim = false;
        const isSought = (paid: Payment) => (hasClaim = paid.payer === this.key.address && acceptsAmount(request, paid.amount) && (!isKeyCommand || hasSameExpiry(paid)));
        try {
          const paid = (await findProvenPayment(this.context, request, gateway, isSought, signal, requiredEpochs))?.payment;
          if (paid) return resolve({ isAnswered: true, ...(hasSameExpiry(paid) ? { paidAmount: paid.amount } : { hasOtherExpiry: true }) });
          emptyCount++;
        } catch (error) {
          this.#recordFailure("search", gateway, error, signal);
          if (!hasClaim || signal.aborted) return askNextGateway();
          unprovenCount++; // The gateway counts as a faulty one.
        }
        if (emptyCount > 0 && emptyCount + unprovenCount >= requiredCount) resolve({ isAnswered: true });
        else if (!isStrict && emptyCount > 0) void waitMillis(MAX_ACCOUNT_AGE_MILLIS / 2, signal).then(() => resolve({ isAnswered: true }));
      };
      void Promise.all(Array.from({ length: Math.max(QUERY_FANOUT, 2 * requiredCount - 1) }, askNextGateway)).then(() => resolve({ isAnswered: !isStrict && emptyCount > 0 }));
    }));
  }

  /** Returns the newest verified account once it has reached both minimums, or when signal aborts. closeSignal aborts when the wallet closes. */
  async proveAccount({ minSequence, minCheckpoint, expectedCheckpoint, needsHeader, timeoutMillis }: ProofTask, signal: AbortSignal, closeSignal: AbortSignal): Promise<AccountProof> {
    const header = needsHeader ? this.createReader(timeoutMillis, signal).getHeader().catch(() => undefined) : undefined;
    let proven: AccountProof = { nextSequence: 0, checkpoint: 0, isCurrent: false, timeMillis: 0 };
    for (let nextCheckpoint = 1; !signal.aborted; await waitMillis(POLL_INTERVAL_MILLIS, signal)) {
      let account = await this.#queryAccount(nextCheckpoint, timeoutMillis, signal);
      if (!account) continue;
      if (account.hasCurrentCheckpoint && account.checkpoint!.number < expectedCheckpoint) { // To a slow clock, a replayed checkpoint looks like that of a restored network.
        [account, expectedCheckpoint] = [await this.#refuteRestore(account, expectedCheckpoint, closeSignal), 0];
      }
      const { number, cutoffMillis } = account.checkpoint!;
      proven = { nextSequence: Number(account.nextSequence), checkpoint: number, isCurrent: account.hasCurrentCheckpoint === true, timeMillis: cutoffMillis, hasLaterPayments: Boolean(account.pendingCheckpoint) };
      if (proven.nextSequence >= minSequence && proven.checkpoint >= minCheckpoint) break;
      nextCheckpoint = Math.max(proven.checkpoint + 1, minCheckpoint); // Otherwise one gateway could use up the timeout with older ones.
    }
    const latest = await header;
    return latest && isRecent(latest) ? { ...proven, headerNumber: latest.checkpoint.number } : proven;
  }

  /** Returns only a verified account. */
  #queryAccount(minCheckpoint: number, timeoutMillis: number, signal: AbortSignal) {
    return queryCertifiedAccount(this.createReader(timeoutMillis, signal), this.key.address, minCheckpoint).then((account) => (account.isVerified ? account : undefined), () => undefined);
  }

  /**
   * Returns the account in a checkpoint that reaches expectedCheckpoint or is far after earlier, or else earlier.
   * A gateway can have raised expectedCheckpoint beyond the chain, by the epoch of an outcome. The timeout is its own, because a gateway can delay its replay.
   */
  #refuteRestore(earlier: Account, expectedCheckpoint: number, closeSignal: AbortSignal): Promise<Account> {
    return runWithTimeout(QUERY_TIMEOUT_MILLIS, closeSignal, async (signal) => {
      for (; !signal.aborted; await waitMillis(POLL_INTERVAL_MILLIS, signal)) {
        const later = await this.#queryAccount(Math.min(expectedCheckpoint, earlier.checkpoint!.number + MAX_EPOCH_LAG), QUERY_TIMEOUT_MILLIS, signal);
        if (later && (!later.hasCurrentCheckpoint || later.checkpoint!.number >= expectedCheckpoint)) return later;
        earlier = later ?? earlier; // It can be another replay.
      }
      return { ...earlier, hasCurrentCheckpoint: !closeSignal.aborted };
    });
  }

  /** It never rejects. */
  async runPaymentTask(task: PaymentTask, signal: AbortSignal, onGap?: () => void): Promise<TaskResult> {
    if (task.checksAmount) return this.#submitAfterSearch({ ...task, checksAmount: false }, signal, onGap);
    const { signed, kind } = task;
    const paymentId = await computePaymentId(this.context.network.id, signed);
    if (task.graceMillis > 0) {
      const observed = await runWithTimeout(task.graceMillis, signal, (graceSignal) => this.#awaitOutcome(task, paymentId, ["unreachable", "forgotten"], graceSignal, { observedSubject: "payment" }));
      if (observed.ended.status !== "pending" || kind === "observe" || observed.isExhausted) return observed;
    }
    let voidBody: string | undefined;
    try {
      if (kind === "cancel" || (kind === "submit" && task.isExpired)) voidBody = await formatAuthorizedVoid(signed, paymentId, this.key);
    } catch (error) {
      return describeUnknown(task, new OutcomeUnknownError(paymentId, `its void is not signed: ${error}`));
    }
    const endsAt: GatewayClaim[] = task.call === 0 && kind !== "submit" ? ["forgotten", "unreachable"] : ["forgotten"];
    if (kind === "observe") return this.#awaitOutcome(task, paymentId, [...endsAt, "pending"], signal, { observedSubject: "payment" });
    if (kind === "observeVoid") return this.#awaitOutcome(task, await this.#computeVoidId(signed), endsAt, signal, { observedSubject: "void" });
    if (kind === "submit" && isKeyRecord(signed.payee)) endsAt.push("denied");
    const result = await this.#awaitOutcome(task, paymentId, endsAt, signal, { expiryVoidBody: voidBody, onGap }, kind === "cancel" ? voidBody : undefined);
    return result.isDenied ? this.#cancelKeyRecord(task, signal) : result;
  }

  /** Submits a chosen amount only after a search with an answer, and cancels it if another amount or expiry is proven. Between the searches it asks for the outcome. */
  async #submitAfterSearch(task: PaymentTask, signal: AbortSignal, onGap?: () => void): Promise<TaskResult> {
    for (const { signed } = task; ; await waitMillis(POLL_INTERVAL_MILLIS, signal)) {
      const { paidAmount = signed.amount, hasOtherExpiry, isAnswered } = await this.findPaidAmount(getRecordRequest({ signed, hasChosenAmount: true }), signal);
      if (isAnswered) return this.runPaymentTask(paidAmount === signed.amount && !hasOtherExpiry ? task : { ...task, kind: "cancel" }, signal, onGap);
      const observed = await runWithTimeout(QUERY_TIMEOUT_MILLIS, signal, (querySignal) => this.runPaymentTask({ ...task, kind: "observe", call: 0 }, querySignal));
      if (observed.ended.status !== "pending" || observed.ended.isForgotten || signal.aborted) return observed;
    }
  }

  /** Ends a denied payment, which no void without a proof can end, and which would block later ones until its expiry. */
  async #cancelKeyRecord(task: PaymentTask, signal: AbortSignal): Promise<TaskResult> {
    const { settlement, ended } = await this.runPaymentTask({ ...task, kind: "cancel", checksAmount: false }, signal);
    const { payment, error } = settlement;
    return { ended, settlement: error instanceof RefusedError ? { payment, error: new DeclinedError(error.paymentId, KEY_RECORD_DENIED_CODE, error.reason) } : settlement };
  }

  async #computeVoidId(signed: SignedPayment): Promise<string> {
    const { payer, sequence, expiresAt, ranged } = signed;
    const reference = ranged ? (await computeRequestKey(signed, ranged)).slice(0, ZERO_REFERENCE.length) : ZERO_REFERENCE;
    return computeSpendId(this.context.network.id, { payer, sequence, payee: payer, amount: 0n, reference, expiresAt, ranged: ranged && { ...ranged, nonce: 0, replaces: "" } });
  }

  /** Ends before signal aborts if the claims of endsAt make an outcome unlikely. */
  #awaitOutcome(task: PaymentTask, id: string, endsAt: GatewayClaim[], outerSignal: AbortSignal, hooks: SubmissionHooks, cancellationBody?: string): Promise<TaskResult & { isExhausted: boolean; isDenied: boolean }> {
    const [claims, exhaustion, { signed }] = [new Map<string, GatewayClaim | undefined>(), new AbortController(), task];
    const countClaims = (selected: GatewayClaim[]) => [...claims.values()].filter((claim) => claim && selected.includes(claim)).length;
    const hasDenial = () => endsAt.includes("denied") && countClaims(["denied"]) > 0;
    return runWithTimeout(Infinity, outerSignal, async (signal) => {
      const onClaim = (gateway: string, claim?: GatewayClaim) => {
        claims.set(gateway, claim);
        const isPendingConfirmed = endsAt.includes("pending") && countClaims(["pending"]) >= this.#confirmingCount;
        if (isPendingConfirmed || countClaims(endsAt) >= Math.min(this.context.ranking.gateways.length, MAX_QUERY_GATEWAY_COUNT)) exhaustion.abort();
        const isDenialConfirmed = hasDenial() && countClaims(["denied", "unreachable"]) >= this.#confirmingCount;
        if (isDenialConfirmed || (endsAt.includes("unreachable") && countClaims(["forgotten"]) >= this.#confirmingCount)) void waitMillis(ARCHIVE_TIMEOUT_MILLIS, signal).then(() => exhaustion.abort());
      };
      const options = { signal: AbortSignal.any([signal, exhaustion.signal]), timeoutMillis: Infinity };
      const submission = new Submission(this.context, signed, id, signed, options, cancellationBody, { ...hooks, isWaitShort: endsAt.includes("pending"), onClaim });
      const verdict = await submission.awaitVerdict();
      const settlement: Settlement = await submission.buildResult(verdict).then((result) => ({ payment: signed, result }), (error) => ({ payment: signed, error }));
      const { ended } = describeUnknown(task, settlement.error as OutcomeUnknownError);
      if (verdict.kind === "verified" && verdict.value !== "invalid_signature") {
        const { status, epoch, reason, paidAtMillis = Date.now() } = verdict.value;
        Object.assign(ended, { status, epoch, reason, isVerified: !this.context.trustGateways, paidAtMillis: status === "refused" ? 0 : paidAtMillis });
        ended.isUnfunded = settlement.error instanceof DeclinedError && settlement.error.code === "insufficient_funds";
      } else {
        [ended.isForgotten, ended.isDeclined] = [countClaims(["forgotten"]) > 0 && countClaims(["pending"]) === 0, submission.isDeclined];
      }
      const isExhausted = exhaustion.signal.aborted;
      return { settlement, ended, isExhausted, isDenied: isExhausted && ended.status === "pending" && hasDenial() && countClaims(["pending"]) === 0 };
    });
  }
}
