import { queryUnverifiedAccount } from "./account.js";
import { runCertifiedCall } from "./certified_call.js";
import { CheckpointReader } from "./checkpoint.js";
import { RefusedError } from "./errors.js";
import { waitMillis } from "./http.js";
import { DEFAULT_TIMEOUT_MILLIS } from "./submission.js";
export const CREDIT_CHECK_DELAY_MILLIS = 1000;
async function readCurrentAccount(context, address, minCheckpoint, signal) {
    if (context.trustGateways) {
        await waitMillis(CREDIT_CHECK_DELAY_MILLIS, signal);
        signal.throwIfAborted();
        return queryUnverifiedAccount(new CheckpointReader(context.roots, context.ranking.gateways, DEFAULT_TIMEOUT_MILLIS, signal), context.networkCheck, address);
    }
    const account = await runCertifiedCall(context, { timeoutMillis: DEFAULT_TIMEOUT_MILLIS, signal }, (call) => call.readAccount(address, minCheckpoint));
    return account.hasCurrentCheckpoint ? account : undefined;
}
export async function isIndependentOfCredits(context, debit, credits, signal) {
    let [uncoveredAmount, minCheckpoint] = [debit.amount, 0];
    for (const { signed, result } of credits) {
        const epoch = await result?.then((paid) => paid.epoch, (error) => (error instanceof RefusedError ? 0 : undefined));
        if (epoch === undefined)
            uncoveredAmount -= signed.amount;
        else
            minCheckpoint = Math.max(minCheckpoint, epoch);
    }
    const account = await readCurrentAccount(context, debit.payer.toLowerCase(), minCheckpoint, signal).catch(() => undefined);
    if (!account)
        return false;
    return account.balance < uncoveredAmount || (!debit.ranged && account.nextSequence === debit.sequence && account.balance >= debit.amount);
}
