// The steps of a call that waits for several checkpoints. client/reserve.go does the same.
import { type Account, queryAccountAt, queryCertifiedAccount } from "./account.js";
import { CheckpointReader, POLL_INTERVAL_MILLIS } from "./checkpoint.js";
import type { WaitOptions } from "./client.js";
import { DeclinedError, RefusedError } from "./errors.js";
import type { Header } from "./header.js";
import { runWithTimeout, waitMillis } from "./http.js";
import { type SignedPayment, computePaymentId } from "./payment.js";
import { computeLastEpoch } from "./ranged.js";
import { DEFAULT_TIMEOUT_MILLIS, type Result, Submission, type SubmissionContext, type SubmissionHooks } from "./submission.js";

const CERTIFIED_TIMEOUT_MILLIS = 60_000;
/** It is short, because no void can refuse a payment of a reserve: its refusal waits for its last epoch. */
export const RESERVE_PAYMENT_LIFETIME_SECONDS = 2;
/** Sets the last epoch of a deposit or a key record. */
export const TRANSFER_EPOCH_SECONDS = 60;
/** Outlasts that epoch. Between an earlier expiry and that epoch, the payment could neither apply nor be refused. */
export const TRANSFER_LIFETIME_SECONDS = 24 * 3600;

/** Runs a call whose steps share one timeout, by default a minute. */
export function runCertifiedCall<T>(context: SubmissionContext, { timeoutMillis = CERTIFIED_TIMEOUT_MILLIS, signal }: WaitOptions, runSteps: (call: CertifiedCall) => Promise<T>): Promise<T> {
  return runWithTimeout(timeoutMillis, signal, (callSignal) => runSteps(new CertifiedCall(context, callSignal)));
}

export class CertifiedCall {
  constructor(readonly context: SubmissionContext, readonly signal: AbortSignal) {}

  /** The options of an inner call, which ends with this one. */
  get options(): WaitOptions {
    return { timeoutMillis: Infinity, signal: this.signal };
  }

  #createReader(): CheckpointReader {
    return new CheckpointReader(this.context.roots, this.context.ranking.gateways, DEFAULT_TIMEOUT_MILLIS, this.signal);
  }

  /** Outlasts gateways that are not ready. */
  async #repeatRead<T>(readOnce: () => Promise<T>): Promise<T> {
    for (let failure: unknown; ; await waitMillis(POLL_INTERVAL_MILLIS, this.signal)) {
      try {
        return await readOnce();
      } catch (error) {
        if (this.signal.aborted) throw failure ?? error;
        failure = error;
      }
    }
  }

  /** Returns an account with its recent payments, in a checkpoint of at least minCheckpoint. Without isVerified, a gateway claims its absence. */
  readAccount(address: string, minCheckpoint = 0): Promise<Account> {
    return this.#repeatRead(async () => {
      const account = await queryCertifiedAccount(this.#createReader(), address, minCheckpoint);
      return account.pendingCheckpoint === 0 ? account : queryCertifiedAccount(this.#createReader(), address, minCheckpoint, account);
    });
  }

  /** Is readAccount for an account that checkpoint minCheckpoint must hold. It ignores each claim of its absence. */
  readExistingAccount(address: string, minCheckpoint: number): Promise<Account> {
    return this.#repeatRead(async () => {
      const account = await this.readAccount(address, minCheckpoint);
      if (!account.isVerified) throw new Error(`no gateway proves account ${address} in a checkpoint from ${minCheckpoint} on`);
      return account;
    });
  }

  /** Returns how many gateways include an honest one: all, or more than the faulty validators. */
  countAbsenceReports(): number {
    return Math.min(this.context.ranking.gateways.length, Math.floor(this.context.network.validatorCount / 5) + 1);
  }

  /** Is readAccount for a caller that acts on an absence, which has no proof. An honest gateway must be among those that report it. */
  async readAccountOrAbsence(address: string, minCheckpoint: number): Promise<Account> {
    const account = await this.readAccount(address, minCheckpoint);
    if (account.isVerified) return account;
    const requiredCount = this.countAbsenceReports();
    let reportCount = 0;
    return this.#createReader().queryGateways(async (gateway, signal) => {
      const { value } = await queryAccountAt(this.#createReader(), gateway, address, minCheckpoint, undefined, signal);
      if (value.isVerified || ++reportCount === requiredCount) return { value, rank: Infinity };
      throw new Error(`it reports that account ${address} does not exist, which ${requiredCount} gateways must`);
    });
  }

  readHeader(number: number): Promise<Header> {
    return this.#createReader().getHeader(number);
  }

  readLatestHeader(): Promise<Header> {
    return this.#repeatRead(() => this.#createReader().getHeader());
  }

  async computeLastEpoch(lifetimeSeconds: number): Promise<number> {
    return computeLastEpoch((await this.readLatestHeader()).checkpoint.number, lifetimeSeconds);
  }

  /** Returns the submission of a payment of a reserve. */
  async createSubmission(signed: SignedPayment, hooks?: SubmissionHooks): Promise<Submission> {
    return new Submission(this.context, signed, await computePaymentId(this.context.network.id, signed), signed, this.options, undefined, hooks);
  }

  /** Signs a release again if it has only missed its last epoch. */
  async submitUntilPaid(signPayment: (lastEpoch: number) => Promise<SignedPayment>): Promise<Result & { payment: SignedPayment }> {
    for (;;) {
      const payment = await signPayment(await this.computeLastEpoch(RESERVE_PAYMENT_LIFETIME_SECONDS));
      try {
        return { ...(await (await this.createSubmission(payment)).awaitResult()), payment };
      } catch (error) {
        if (!(error instanceof RefusedError) || (error instanceof DeclinedError && error.code !== "expired")) throw error;
      }
    }
  }
}
