import { failCall } from "./events.js";
import { UNDATED_MILLIS, getRecordKey, isVerifiedPaid } from "./record.js";
import { CERTIFICATION_TIMEOUT_MILLIS, MAX_EPOCH_LAG } from "./state.js";
import { startAccountRead, startProof } from "./tasks.js";
const hasLowerRead = ({ account: { latestRead }, counters }) => latestRead.hasClaim && latestRead.nextSequence < counters.spentCount;
export function applyRefutation(m, record) {
    const sale = m.sales.get(getRecordKey(record));
    if (sale?.record.paymentId !== record.paymentId || !isVerifiedPaid(sale.record))
        return;
    if (!hasLowerRead(m))
        m.counters.skippedAtMillis = UNDATED_MILLIS;
    m.storeRecord(sale, { state: "lost", isVerified: false });
}
export function createComparison(m, record) {
    const [{ account }, initialProofCount] = [m, m.account.currentProofCount];
    const isAbsent = (nextSequence) => nextSequence <= record.signed.sequence || (record.epoch ?? 0) > (account.currentProof?.checkpoint ?? Infinity) + MAX_EPOCH_LAG;
    const isDoubtful = () => hasLowerRead(m) && isAbsent(account.latestRead.nextSequence);
    if (m.config.trustsGateways || (m.nowMillis < account.comparisonDueMillis && !isDoubtful()))
        return () => ({ isDone: true });
    let stage = "start";
    return (isInterrupted) => {
        const isContradicted = isDoubtful() && account.currentProofCount > initialProofCount && isAbsent(account.currentProof.nextSequence);
        if (isInterrupted)
            return isContradicted ? failCall("contradicted", { record }) : { isDone: true };
        if ((stage === "read" && account.isReading) || (stage === "proof" && account.isProving))
            return m.awaitTask();
        if (stage === "start" || (stage === "proof" && isContradicted)) {
            stage = "read";
            startAccountRead(m);
        }
        else if (stage === "read" && hasLowerRead(m)) {
            stage = "proof";
            startProof(m, { minCheckpoint: isContradicted ? account.currentProof.checkpoint + 1 : 0 });
        }
        else {
            account.comparisonDueMillis = m.nowMillis + CERTIFICATION_TIMEOUT_MILLIS;
            if (account.latestRead.nextSequence !== m.counters.spentCount)
                account.readDueMillis = 0;
            return { isDone: true };
        }
        return m.awaitTask();
    };
}
