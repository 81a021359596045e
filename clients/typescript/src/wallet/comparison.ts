// Compares the record of a paid request with the ledger, which a restore can have rolled back. internal/walletstate/lost_sales.go does the same.
import { type Reply, failCall } from "./events.js";
import { type PaymentRecord, UNDATED_MILLIS, getRecordKey, isVerifiedPaid } from "./record.js";
import { CERTIFICATION_TIMEOUT_MILLIS, MAX_EPOCH_LAG, type WalletState } from "./state.js";
import { startAccountRead, startProof } from "./tasks.js";

const hasLowerRead = ({ account: { latestRead }, counters }: WalletState) => latestRead.hasClaim && latestRead.nextSequence < counters.spentCount;

/** Also counts a coin as skipped: the account can have the expected sequence number, because another wallet has spent the lost coins. */
export function applyRefutation(m: WalletState, record: PaymentRecord): void {
  const sale = m.sales.get(getRecordKey(record));
  if (sale?.record.paymentId !== record.paymentId || !isVerifiedPaid(sale.record)) return;
  if (!hasLowerRead(m)) m.counters.skippedAtMillis = UNDATED_MILLIS; // Otherwise the proof of that account counts them.
  m.storeRecord(sale, { state: "lost", isVerified: false });
}

/** Returns a call that reads the account, and asks for proofs while the read contradicts record. Without a connection, the record stands. */
export function createComparison(m: WalletState, record: PaymentRecord): (isInterrupted: boolean) => Reply {
  const [{ account }, initialProofCount] = [m, m.account.currentProofCount];
  const isAbsent = (nextSequence: number) => nextSequence <= record.signed.sequence || (record.epoch ?? 0) > (account.currentProof?.checkpoint ?? Infinity) + MAX_EPOCH_LAG;
  const isDoubtful = () => hasLowerRead(m) && isAbsent(account.latestRead.nextSequence);
  if (m.config.trustsGateways || (m.nowMillis < account.comparisonDueMillis && !isDoubtful())) return () => ({ isDone: true });
  let stage: "start" | "read" | "proof" = "start";
  return (isInterrupted) => {
    const isContradicted = isDoubtful() && account.currentProofCount > initialProofCount && isAbsent(account.currentProof!.nextSequence);
    if (isInterrupted) return isContradicted ? failCall("contradicted", { record }) : { isDone: true };
    if ((stage === "read" && account.isReading) || (stage === "proof" && account.isProving)) return m.awaitTask();
    if (stage === "start" || (stage === "proof" && isContradicted)) {
      stage = "read";
      startAccountRead(m);
    } else if (stage === "read" && hasLowerRead(m)) {
      stage = "proof";
      startProof(m, { minCheckpoint: isContradicted ? account.currentProof!.checkpoint + 1 : 0 });
    } else {
      account.comparisonDueMillis = m.nowMillis + CERTIFICATION_TIMEOUT_MILLIS;
      if (account.latestRead.nextSequence !== m.counters.spentCount) account.readDueMillis = 0; // Only its own read makes a purchase ask for a proof.
      return { isDone: true };
    }
    return m.awaitTask();
  };
}
