// Finds the declined payments of a batch that need not wait for credits. client/batch_credits.go does the same.
import { type Account, queryUnverifiedAccount } from "./account.js";
import { runCertifiedCall } from "./certified_call.js";
import { CheckpointReader } from "./checkpoint.js";
import { RefusedError } from "./errors.js";
import { waitMillis } from "./http.js";
import type { SignedPayment } from "./payment.js";
import { DEFAULT_TIMEOUT_MILLIS, type Result, type SubmissionContext } from "./submission.js";

/** Exceeds the usual latency of a credit, and the delay of an honest gateway's unverified account. */
export const CREDIT_CHECK_DELAY_MILLIS = 1000;

/** Returns an account that reflects each payment that was final at the call, with an epoch of at most minCheckpoint. */
async function readCurrentAccount(context: SubmissionContext, address: string, minCheckpoint: number, signal: AbortSignal): Promise<Account | undefined> {
  if (context.trustGateways) {
    await waitMillis(CREDIT_CHECK_DELAY_MILLIS, signal);
    signal.throwIfAborted();
    return queryUnverifiedAccount(new CheckpointReader(context.roots, context.ranking.gateways, DEFAULT_TIMEOUT_MILLIS, signal), context.networkCheck, address);
  }
  const account = await runCertifiedCall(context, { timeoutMillis: DEFAULT_TIMEOUT_MILLIS, signal }, (call) => call.readAccount(address, minCheckpoint));
  return account.hasCurrentCheckpoint ? account : undefined;
}

/** Reports whether the payer's account shows that the credits without an outcome cannot change that of debit. */
export async function isIndependentOfCredits(
  context: SubmissionContext, debit: SignedPayment, credits: readonly { signed: SignedPayment; result?: Promise<Result> }[], signal: AbortSignal,
): Promise<boolean> {
  let [uncoveredAmount, minCheckpoint] = [debit.amount, 0];
  for (const { signed, result } of credits) {
    const epoch = await result?.then((paid) => paid.epoch, (error) => (error instanceof RefusedError ? 0 : undefined));
    if (epoch === undefined) uncoveredAmount -= signed.amount;
    else minCheckpoint = Math.max(minCheckpoint, epoch);
  }
  const account = await readCurrentAccount(context, debit.payer.toLowerCase(), minCheckpoint, signal).catch(() => undefined);
  if (!account) return false;
  // Only the spender of the next coin can lower the balance.
  return account.balance < uncoveredAmount || (!debit.ranged && account.nextSequence === debit.sequence && account.balance >= debit.amount);
}
