// Submits many payments in few requests. client/batch.go does the same.
import { type Answer, Attempt } from "./attempt.js";
import { CREDIT_CHECK_DELAY_MILLIS, isIndependentOfCredits } from "./batch_credits.js";
import { BatchSchedule, type ScheduledPayment } from "./batch_schedule.js";
import { OutcomeUnknownError } from "./errors.js";
import { BATCH_PATH, type JsonResponse, MAX_BATCH_LINES, checkTimeout, runWithTimeout, waitMillis } from "./http.js";
import { type Sale, type SignedPayment, checkSale, computePaymentId, formatPayment } from "./payment.js";
import { checkStart } from "./sale_start.js";
import { MAX_SMALL_VALIDATOR_COUNT } from "./slow_link.js";
import { DEFAULT_TIMEOUT_MILLIS, type Result, Submission, type SubmissionContext, type SubmitOptions, classifyException, classifyStatus } from "./submission.js";

/** The arguments of one call of submitPayment. */
export type BatchEntry = { signed: SignedPayment; sale: Sale } & Pick<SubmitOptions, "start">;
export type BatchOptions = Pick<SubmitOptions, "timeoutMillis" | "signal">;

/** The longest proofs of this many payments of a large network fit one response. */
const LARGE_PROOF_GROUP_SIZE = 16;
/** That of a wallet's queries. */
const BALANCE_TIMEOUT_MILLIS = 2000;
const MAX_CONCURRENT_GROUPS = 32;
/** The Retry-After of an overload that has lasted for a second. */
const MAX_RESUME_DELAY_MILLIS = 500;
const GAP_CODE = "earlier_payment_pending";
const SEVERITIES = ["verified", "pending", "unavailable", "failed"];

interface Member extends ScheduledPayment {
  paymentId: string;
  submission: Submission;
  /** It is set once the payment has an outcome, or a submission of its own. */
  result?: Promise<Result>;
}

export async function submitBatch(context: SubmissionContext, entries: readonly BatchEntry[], options: BatchOptions, readBalance: (address: string, signal: AbortSignal) => Promise<bigint>): Promise<PromiseSettledResult<Result>[]> {
  checkTimeout(options.timeoutMillis ?? DEFAULT_TIMEOUT_MILLIS);
  const listed: (Member | { reason: unknown })[] = [];
  for (const { signed, sale, start } of entries) {
    try {
      checkSale(signed, sale);
      checkStart(start, sale);
      const paymentId = await computePaymentId(context.network.id, signed);
      listed.push({ signed, paymentId, submission: new Submission(context, signed, paymentId, sale, start ? { ...options, start } : options) });
    } catch (reason) {
      listed.push({ reason });
    }
  }
  const call = new BatchCall(context, listed.filter((member) => "signed" in member), options);
  await runWithTimeout(BALANCE_TIMEOUT_MILLIS, options.signal, (signal) => call.schedule.findFundedPayers(MAX_CONCURRENT_GROUPS, (address) => readBalance(address, signal)));
  await call.dispatchGroups();
  return markCopies(await Promise.allSettled(listed.map((member) => ("signed" in member ? member.result! : Promise.reject(member.reason)))));
}

/** Marks each paid entry as a repeat if an earlier one has the same payment. */
function markCopies(results: PromiseSettledResult<Result>[]): PromiseSettledResult<Result>[] {
  const paidIds = new Set<string>();
  for (const result of results) {
    if (result.status === "rejected") continue;
    if (paidIds.has(result.value.paymentId)) result.value = { ...result.value, isRepeat: true, isRepeatVerified: result.value.isVerified };
    paidIds.add(result.value.paymentId);
  }
  return results;
}

class BatchCall {
  readonly schedule: BatchSchedule<Member>;
  readonly #groupSize: number;
  /** The payments that have left their groups, and wait until fewer have submissions of their own. */
  readonly #aloneQueue: Member[] = [];
  /** Ends the checks of checkCreditDependence once each payment is settled. */
  readonly #completion = new AbortController();
  /** Each check follows one of these, which bounds their reads. */
  readonly #latestChecks = Array.from({ length: MAX_CONCURRENT_GROUPS }, () => Promise.resolve());
  #aloneCount = 0;
  #groupCount = 0;
  #signalChange = () => {};

  constructor(readonly context: SubmissionContext, members: Member[], readonly options: BatchOptions) {
    this.schedule = new BatchSchedule(members);
    this.#groupSize = context.trustGateways || context.network.validatorCount <= MAX_SMALL_VALIDATOR_COUNT ? MAX_BATCH_LINES : LARGE_PROOF_GROUP_SIZE;
  }

  /** Resolves once each payment is settled. */
  async dispatchGroups(): Promise<void> {
    const { schedule } = this;
    while (schedule.unsettledCount > 0) {
      if (this.#groupCount === 0 && !schedule.hasQueued) schedule.breakCycles();
      if (this.#groupCount === MAX_CONCURRENT_GROUPS || !schedule.hasQueued) {
        await new Promise<void>((resolve) => (this.#signalChange = resolve));
        continue;
      }
      const { group, behindGap } = schedule.takeGroup(this.#groupSize);
      for (const member of behindGap) this.settleMember(member, Promise.reject(new OutcomeUnknownError(member.paymentId, "it waits for an earlier payment of the payer", GAP_CODE)), true, true);
      if (group.length === 0) continue;
      this.#groupCount++;
      void new PaymentGroup(this, group).awaitResults().then(() => (this.#groupCount--, this.#signalChange()));
    }
    this.#completion.abort();
  }

  /** Ends the wait of a declined debit if its payer's account shows that the open credits cannot change its outcome. */
  async checkCreditDependence(debit: Member): Promise<void> {
    const signal = AbortSignal.any([this.#completion.signal]); // A shared signal would warn about its many listeners.
    if (this.schedule.listCreditsIfWaiting(debit)) await waitMillis(CREDIT_CHECK_DELAY_MILLIS, signal);
    if (!this.schedule.listCreditsIfWaiting(debit)) return;
    this.#latestChecks.push(this.#latestChecks.shift()!.then(async () => {
      const credits = this.schedule.listCreditsIfWaiting(debit);
      if (!credits || !(await isIndependentOfCredits(this.context, debit.signed, credits, signal))) return;
      this.schedule.ignoreCredits(debit);
      this.#signalChange();
    }));
  }

  settleMember(member: Member, result: Promise<Result>, isUnknown: boolean, hasGap = false): void {
    (member.result = result).catch(() => {}); // submitBatch reports it.
    this.schedule.settlePayment(member, isUnknown, hasGap);
    this.#signalChange();
  }

  /** Gives a payment that has left its group a submission with its own timeout. */
  submitAlone(member: Member): void {
    if (this.#aloneCount === MAX_CONCURRENT_GROUPS * this.#groupSize) return void this.#aloneQueue.push(member);
    this.#aloneCount++;
    member.submission.omitsVoid = this.schedule.hasUnknownCredit(member);
    const result = member.submission.awaitResult();
    void result.then(() => undefined, (error) => (error instanceof OutcomeUnknownError ? error : undefined)).then((unknown) => {
      this.#aloneCount--;
      this.settleMember(member, result, unknown !== undefined && !member.submission.hasInvalidSignature, unknown !== undefined && (unknown.code === GAP_CODE || member.submission.omitsVoid));
      if (this.#aloneQueue.length > 0) this.submitAlone(this.#aloneQueue.shift()!);
    });
  }
}

/** Payments that share their requests and one Attempt. A payment leaves it if it needs a void or a check of its signature, or is blocked. */
class PaymentGroup {
  readonly #completion = new AbortController();
  readonly #deadlineMillis: number;
  /** The members without an outcome that have not left. One that has left can join a later group. */
  readonly #open: Set<Member>;
  /** These have verified some payments and rejected others for a short overload. Their first such answer is a success, and the others get a new Attempt. */
  readonly #partialGateways = new Set<string>();
  #resumeDelayMillis = 0;

  constructor(private readonly call: BatchCall, members: Member[]) {
    this.#open = new Set(members);
    this.#deadlineMillis = performance.now() + (call.options.timeoutMillis ?? DEFAULT_TIMEOUT_MILLIS);
  }

  async awaitResults(): Promise<void> {
    const { context: { ranking }, options: { signal } } = this.call;
    const endAttempt = () => this.#completion.abort();
    signal?.addEventListener("abort", endAttempt);
    if (signal?.aborted) endAttempt();
    const { signed: { payer }, paymentId } = [...this.#open][0]!;
    const runAttempt = () => new Attempt({
      ranking, payer, paymentId, timeoutMillis: this.#deadlineMillis - performance.now(), signal: this.#completion.signal, sendRequest: this.#sendRequest.bind(this),
    }).awaitVerdict();
    let verdict = await runAttempt();
    for (; verdict.kind === "verified" && this.#open.size > 0; verdict = await runAttempt()) await waitMillis(this.#resumeDelayMillis, this.#completion.signal);
    signal?.removeEventListener("abort", endAttempt);
    const detail = verdict.kind === "unknown" ? verdict.detail : "";
    for (const member of this.#open) this.call.settleMember(member, member.submission.buildResult({ kind: "unknown", detail }), true);
    this.#open.clear();
  }

  /** line is the member's part of the response that answer classifies. */
  #recordAnswer(member: Member, answer: Awaited<ReturnType<Submission["verifyClaim"]>>, line: JsonResponse["body"]): void {
    const { call } = this;
    if (!this.#open.has(member)) return;
    if (answer.kind === "verified") call.settleMember(member, member.submission.buildResult(answer), false);
    else if (answer.kind === "failed" || line.forgotten) call.schedule.separatePayment(Object.assign(member, { isTooSmall: (line.problem as JsonResponse["body"] | undefined)?.code === "deposit_too_small" }));
    else if (line.behind_gap !== true || !call.schedule.recordGap(member)) return;
    this.#open.delete(member);
    if (member.isAlone) call.submitAlone(member);
    else if (answer.kind === "failed" || line.forgotten) void call.checkCreditDependence(member);
  }

  async #sendRequest(gateway: string, waitMillis: number, signal: AbortSignal, restartTimeout: () => void, isLowPriority: boolean): Promise<Answer<unknown>> {
    const { link, attestors } = this.call.context;
    const open = [...this.#open];
    if (open.length === 0) return { kind: "verified", value: undefined }; // A request of an earlier Attempt has completed the group.
    const body = open.map(({ signed }) => `${formatPayment(signed)}\n`).join("");
    try {
      const response = await attestors.requestOutcomes(gateway, true, signal, (suffix) =>
        link.fetchJson(gateway, `${BATCH_PATH}?wait_ms=${waitMillis}${isLowPriority ? "&priority=low" : ""}${suffix}`, signal, body, restartTimeout));
      const isMalformed = response.status === 400 && response.body.code === "malformed_payment"; // One such payment fails the whole request.
      if (response.status !== 200 && !isMalformed) return classifyStatus(response);
      const lines = isMalformed ? open.map(() => ({ problem: { ...response.body, status: 400 } }) as JsonResponse["body"]) : (response.body.lines as JsonResponse["body"][]);
      if (lines.length !== open.length) return { kind: "failed", detail: `the response does not have one line for each of the ${open.length} payments` };
      const answers = await Promise.all(open.map(async (member, index) => {
        const line = lines[index]!;
        const answer = line.problem ? classifyProblem(line) : await member.submission.verifyClaim({ ...response, body: line }, gateway, signal);
        if (answer.kind === "verified") this.#recordAnswer(member, answer, line);
        return answer;
      }));
      // The others follow in their order, because each depends on its predecessor.
      for (const [index, member] of open.entries()) this.#recordAnswer(member, answers[index]!, lines[index]!);
      const worst = answers.reduce((first, second) => (SEVERITIES.indexOf(second.kind) > SEVERITIES.indexOf(first.kind) ? second : first));
      const answer = this.#acceptPartial(gateway, worst, answers);
      if (answer.kind !== "verified" && this.#open.size === 0) this.#completion.abort();
      return answer;
    } catch (error) {
      return classifyException(error);
    }
  }

  #acceptPartial(gateway: string, worst: Answer<unknown>, answers: Answer<unknown>[]): Answer<unknown> {
    const verified = answers.find(({ kind }) => kind === "verified");
    if (worst.kind !== "verified" && this.#partialGateways.has(gateway)) return { ...worst, isRepeatedRejection: true };
    if (!verified || worst.kind === "verified" || !worst.isOverloaded || (worst.retryAfterMillis ?? 0) > MAX_RESUME_DELAY_MILLIS) return worst;
    this.#partialGateways.add(gateway);
    this.#resumeDelayMillis = worst.retryAfterMillis ?? 0;
    return verified;
  }
}

function classifyProblem({ problem, retry_after_ms: retryAfterMillis }: JsonResponse["body"]): Answer<never> {
  const body = problem as JsonResponse["body"];
  return classifyStatus({ status: Number(body.status), body, retryAfterMillis: Number(retryAfterMillis) || 0 });
}
