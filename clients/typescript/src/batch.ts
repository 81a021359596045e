// Submits many payments in few requests. client/batch.go does the same.
import { type Answer, Attempt } from "./attempt.js";
import { BATCH_PATH, type JsonResponse, MAX_BATCH_LINES, checkTimeout, waitMillis } from "./http.js";
import { type Sale, type SignedPayment, checkSale, computePaymentId, formatPayment } from "./payment.js";
import { checkStart } from "./sale_start.js";
import { MAX_SMALL_VALIDATOR_COUNT } from "./slow_link.js";
import { DEFAULT_TIMEOUT_MILLIS, type Result, Submission, type SubmissionContext, type SubmitOptions, classifyException, classifyStatus } from "./submission.js";

/** The arguments of one call of submitPayment. */
export type BatchEntry = { signed: SignedPayment; sale: Sale } & Pick<SubmitOptions, "start">;
export type BatchOptions = Pick<SubmitOptions, "timeoutMillis" | "signal">;

/** The longest proofs of this many payments of a large network fit one response. */
const LARGE_PROOF_GROUP_SIZE = 16;
const MAX_CONCURRENT_GROUPS = 32;
/** The Retry-After of an overload that has lasted for a second. */
const MAX_RESUME_DELAY_MILLIS = 500;
const SEVERITIES = ["verified", "pending", "unavailable", "failed"];

interface Member {
  index: number;
  signed: SignedPayment;
  paymentId: string;
  submission: Submission;
  /** It is set once the payment has an outcome, or a submission of its own. */
  result?: Promise<Result>;
}

export async function submitBatch(context: SubmissionContext, entries: readonly BatchEntry[], options: BatchOptions): Promise<PromiseSettledResult<Result>[]> {
  checkTimeout(options.timeoutMillis ?? DEFAULT_TIMEOUT_MILLIS);
  const results = new Array<PromiseSettledResult<Result>>(entries.length);
  const members: Member[] = [];
  for (const [index, { signed, sale, start }] of entries.entries()) {
    try {
      checkSale(signed, sale);
      checkStart(start, sale);
      const paymentId = await computePaymentId(context.network.id, signed);
      members.push({ index, signed, paymentId, submission: new Submission(context, signed, paymentId, sale, start ? { ...options, start } : options) });
    } catch (reason) {
      results[index] = { status: "rejected", reason };
    }
  }
  members.sort((first, second) => Number(first.signed.sequence - second.signed.sequence));
  const groupSize = context.trustGateways || context.network.validatorCount <= MAX_SMALL_VALIDATOR_COUNT ? MAX_BATCH_LINES : LARGE_PROOF_GROUP_SIZE;
  await Promise.all(Array.from({ length: MAX_CONCURRENT_GROUPS }, async () => {
    for (let group; (group = members.splice(0, groupSize)).length > 0; ) {
      const settled = await new PaymentGroup(context, group, options).awaitResults();
      for (const [offset, { index }] of group.entries()) results[index] = settled[offset]!;
    }
  }));
  return results;
}

/** Payments that share their requests and one Attempt. A payment leaves it for a submission of its own if it needs a void or a check of its signature. */
class PaymentGroup {
  readonly #completion = new AbortController();
  readonly #deadlineMillis: number;
  /** These have verified some payments and rejected others for a short overload. Their first such answer is a success, and the others get a new Attempt. */
  readonly #partialGateways = new Set<string>();
  #resumeDelayMillis = 0;

  constructor(private readonly context: SubmissionContext, private readonly members: Member[], private readonly options: BatchOptions) {
    this.#deadlineMillis = performance.now() + (options.timeoutMillis ?? DEFAULT_TIMEOUT_MILLIS);
  }

  async awaitResults(): Promise<PromiseSettledResult<Result>[]> {
    const { context: { ranking }, members, options: { signal } } = this;
    const endAttempt = () => this.#completion.abort();
    signal?.addEventListener("abort", endAttempt);
    if (signal?.aborted) endAttempt();
    const { signed: { payer }, paymentId } = members[0]!;
    const runAttempt = () => new Attempt({
      ranking, payer, paymentId, timeoutMillis: this.#deadlineMillis - performance.now(), signal: this.#completion.signal, sendRequest: this.#sendRequest.bind(this),
    }).awaitVerdict();
    let verdict = await runAttempt();
    for (; verdict.kind === "verified" && members.some(({ result }) => !result); verdict = await runAttempt()) await waitMillis(this.#resumeDelayMillis, this.#completion.signal);
    signal?.removeEventListener("abort", endAttempt);
    const detail = verdict.kind === "unknown" ? verdict.detail : "";
    return Promise.allSettled(members.map((member) => (member.result ??= member.submission.buildResult({ kind: "unknown", detail }))));
  }

  async #sendRequest(gateway: string, waitMillis: number, signal: AbortSignal, restartTimeout: () => void, isLowPriority: boolean): Promise<Answer<unknown>> {
    const { link, attestors } = this.context;
    const open = this.members.filter(({ result }) => !result);
    if (open.length === 0) return { kind: "verified", value: undefined }; // A request of an earlier Attempt has completed the group.
    const body = open.map(({ signed }) => `${formatPayment(signed)}\n`).join("");
    try {
      const response = await attestors.requestOutcomes(gateway, true, signal, (suffix) =>
        link.fetchJson(gateway, `${BATCH_PATH}?wait_ms=${waitMillis}${isLowPriority ? "&priority=low" : ""}${suffix}`, signal, body, restartTimeout));
      if (response.status !== 200) return classifyStatus(response);
      const lines = response.body.lines as JsonResponse["body"][];
      if (lines.length !== open.length) return { kind: "failed", detail: `the response does not have one line for each of the ${open.length} payments` };
      const answers = await Promise.all(open.map(async (member, index) => {
        const line = lines[index]!;
        const answer = line.problem ? classifyProblem(line) : await member.submission.verifyClaim({ ...response, body: line }, gateway, signal);
        if (answer.kind === "verified") member.result ??= member.submission.buildResult(answer);
        if (answer.kind === "failed" || line.forgotten) member.result ??= member.submission.awaitResult(this.#deadlineMillis - performance.now());
        member.result?.catch(() => {}); // awaitResults reports it.
        return answer;
      }));
      const worst = answers.reduce((first, second) => (SEVERITIES.indexOf(second.kind) > SEVERITIES.indexOf(first.kind) ? second : first));
      const answer = this.#acceptPartial(gateway, worst, answers);
      if (answer.kind !== "verified" && this.members.every(({ result }) => result)) this.#completion.abort();
      return answer;
    } catch (error) {
      return classifyException(error);
    }
  }

  #acceptPartial(gateway: string, worst: Answer<unknown>, answers: Answer<unknown>[]): Answer<unknown> {
    const verified = answers.find(({ kind }) => kind === "verified");
    if (!verified || worst.kind === "verified" || !worst.isOverloaded || (worst.retryAfterMillis ?? 0) > MAX_RESUME_DELAY_MILLIS || this.#partialGateways.has(gateway)) return worst;
    this.#partialGateways.add(gateway);
    this.#resumeDelayMillis = worst.retryAfterMillis ?? 0;
    return verified;
  }
}

function classifyProblem({ problem, retry_after_ms: retryAfterMillis }: JsonResponse["body"]): Answer<never> {
  const body = problem as JsonResponse["body"];
  return classifyStatus({ status: Number(body.status), body, retryAfterMillis: Number(retryAfterMillis) || 0 });
}
