// Starts the wallet's tasks, and applies their results.
import { ZERO_REFERENCE } from "../payment.js";
import type { AccountProof, AccountRead, PaymentTask, PaymentTaskEnded, PaymentTaskKind, ProofTask } from "./events.js";
import { UNDATED_MILLIS, getRecordKey, getRecordRequest, getStatus, isBeingCancelled, isExpired, isSearchable, isUnresolved, isVerifiedPaid } from "./record.js";
import { CERTIFICATION_TIMEOUT_MILLIS, DEFAULT_LIFETIME_MILLIS, type Entry, MAX_EPOCH_LAG, QUERY_TIMEOUT_MILLIS, type WalletState } from "./state.js";

/** The time that a shop has to submit a payment before a purchase cancels or replaces it. */
export const HAND_OVER_GRACE_MILLIS = 1000;
export const CANCELLATION_TIMEOUT_MILLIS = 3000;
const RESUBMISSION_WAIT_MILLIS = 1000;
const MAX_FILLER_COUNT = 1024;

export function startTask(m: WalletState, entry: Entry, kind: PaymentTaskKind, fields: Partial<PaymentTask>): void {
  const task: PaymentTask = {
    kind, id: ++m.lastTaskId, call: 0, timeoutMillis: 0, graceMillis: 0, isReported: false, checksAmount: false, signed: entry.record.signed,
    isExpired: isExpired(m.nowMillis - (fields.call ? CERTIFICATION_TIMEOUT_MILLIS : 0), entry.expiresAt), ...fields,
  };
  m.tasks.set(task.id, { entry, kind, call: task.call });
  m.actions.tasks.push(task);
  entry.taskCount++;
  if (task.call !== 0) entry.callTaskCount++;
  else if (kind === "cancel") m.storeFlag(entry, "isSuperseded", true);
}

/** Submits a pending payment for a caller, or continues its cancellation. */
export function startCallTask(m: WalletState, call: number, entry: Entry, checksAmount = false): void {
  m.storeFlag(entry, "isSuspended", false);
  if (isBeingCancelled(entry.record)) startTask(m, entry, "cancel", { call });
  else startTask(m, entry, "submit", { call, checksAmount });
}

export function startBackgroundTask(m: WalletState, entry: Entry, kind = chooseBackgroundTask(m, entry)): void {
  let [timeoutMillis, waitMillis] = [QUERY_TIMEOUT_MILLIS, QUERY_TIMEOUT_MILLIS];
  if (kind === "cancel" || (kind === "submit" && isExpired(m.nowMillis, entry.expiresAt))) timeoutMillis = waitMillis = CANCELLATION_TIMEOUT_MILLIS;
  else if (kind === "submit") [timeoutMillis, waitMillis] = [0, RESUBMISSION_WAIT_MILLIS];
  const graceMillis = getGraceMillis(m, entry);
  entry.awaitedUntilMillis = m.nowMillis + graceMillis + waitMillis;
  startTask(m, entry, kind, { timeoutMillis, graceMillis, isReported: entry.isPending && !entry.record.isFiller, checksAmount: kind === "submit" && needsAmountCheck(entry) });
}

export const needsAmountCheck = (entry: Entry) => isSearchable(getRecordRequest(entry.record));

export function getGraceMillis(m: WalletState, entry: Entry): number {
  return m.isAbandoned(entry) ? Math.max(HAND_OVER_GRACE_MILLIS - Math.abs(m.nowMillis - entry.record.handedOverAtMillis), 0) : 0;
}

/** It never submits a payment for a shop, which may have given up on it. */
export function chooseBackgroundTask(m: WalletState, open: Entry): PaymentTaskKind {
  if (open.record.isVoidUnknown) return "observeVoid";
  return m.isAbandoned(open) ? "cancel" : m.isKept(open) ? "observe" : "submit";
}

export function startAccountRead(m: WalletState): void {
  if (!m.account.isReading) m.actions.tasks.push({ kind: "readAccount", timeoutMillis: QUERY_TIMEOUT_MILLIS });
  m.account.isReading = true;
}

export function startProof(m: WalletState, fields: Partial<ProofTask> = {}): void {
  const expectedCheckpoint = Math.max(m.counters.provenCheckpoint, m.counters.highestEpoch, MAX_EPOCH_LAG) - MAX_EPOCH_LAG;
  if (!m.account.isProving) m.actions.tasks.push({ kind: "proveAccount", timeoutMillis: QUERY_TIMEOUT_MILLIS, minSequence: 0, minCheckpoint: 0, expectedCheckpoint, needsHeader: false, ...fields });
  m.account.isProving = true;
}

export function proveClosed(m: WalletState, open: Entry, timeoutMillis: number): void {
  if (!m.isClosed(open)) startProof(m, { timeoutMillis, minSequence: open.isRanged ? 0 : open.minSequence + 1 });
}

/** Asks for a certified account if an unresolved payment follows a coin that is only assumed to be spent. */
export function proveAssumedCoins(m: WalletState): void {
  const { assumedCount, spentCount } = m.counters;
  if (assumedCount > spentCount && m.unresolved.some((open) => open.minSequence > spentCount)) startProof(m, { minSequence: assumedCount });
}

/** Asks for a checkpoint that can date the skipped coin or end its retention. */
export function proveSkippedTime(m: WalletState): void {
  if (m.counters.skippedAtMillis === UNDATED_MILLIS) startProof(m, { minSequence: m.counters.spentCount });
  else if (m.hasRetentionEnded(m.nowMillis)) startProof(m);
}

/** Reports whether a payment that a restore has superseded is still being submitted, so that fillers would make it final. */
function hasSupersededSubmission(m: WalletState, open: Entry): boolean {
  return open.record.isSuperseded === true && open.minSequence <= m.lostSpentCount && [...m.tasks.values()].some(({ entry, kind }) => entry === open && kind === "submit");
}

/** Spends each free coin below an unexpired pending payment on a payment of one minor unit to the account itself. */
export async function fillGaps(m: WalletState): Promise<void> {
  while (!m.hasWriteFailed) {
    const { sequence, behindGap } = m.findFreeSequence();
    const isFillable = (open: Entry) => open.minSequence - sequence <= MAX_FILLER_COUNT || open.minSequence <= m.lostSpentCount;
    const expiresAt = Math.max(0, ...behindGap.filter((open) => open.isPending && !open.record.isFiller && isFillable(open) && !hasSupersededSubmission(m, open)).map((open) => open.expiresAt));
    if (sequence < m.lostSpentCount && sequence - m.counters.spentCount >= MAX_FILLER_COUNT) return; // The outcome of a filler continues the loop.
    if (expiresAt <= m.refusedFillerExpiry || isExpired(m.nowMillis, expiresAt)) return;
    const fields = { sequence: BigInt(sequence), payee: m.config.key.address, amount: 1n, reference: ZERO_REFERENCE, expiresAt };
    const filler = await m.signPayment(fields, { isFiller: true }).catch(() => undefined);
    if (!filler) return; // The next purchase tries again.
    startBackgroundTask(m, filler, "submit");
    for (const open of m.unresolved) {
      if (open.minSequence > sequence && open.isPending && isBeingCancelled(open.record) && open.taskCount === 0) startBackgroundTask(m, open, "cancel");
    }
  }
}

/** Stops asking for an outcome, and assumes that the payment has spent a coin unless it is premature. */
export function discardEntry(m: WalletState, closed: Entry): void {
  if (!m.isStillPremature(closed)) m.counters.explainedCount++;
  m.storeRecord(closed, { isVoidUnknown: false, state: closed.isPending ? "discarded" : closed.record.state });
}

/** It keeps a sent payment, because its caller was told that the outcome is unknown. */
function discardForgotten(m: WalletState): void {
  const isDue = (open: Entry) => open.isForgotten && open.taskCount === 0 && m.isClosed(open) && (open.isHandedOver || open.record.isFiller || open.record.isVoidUnknown);
  for (const open of m.unresolved.filter(isDue)) discardEntry(m, open);
}

export function applyAccountRead(m: WalletState, read: AccountRead): void {
  [m.account.isReading, m.account.latestRead, m.account.hasCheckedLowRead] = [false, read, false];
  if (read.isConnected && !read.isUnfunded && !read.isWrongNetwork) m.account.readDueMillis = m.nowMillis + DEFAULT_LIFETIME_MILLIS;
}

/** Marks the payments that an account with nextSequence lacks. A ranged one does not show its coin, so it counts if it is as recent as a lost payment or as highestEpoch. */
function markLostSales(m: WalletState, nextSequence: number): void {
  const paidSales = [...m.sales.values()].filter(({ record }) => isVerifiedPaid(record));
  const hasUnspentCoin = (sale: Entry) => sale.record.state === "final" && sale.minSequence >= nextSequence;
  const firstEpoch = paidSales.filter(hasUnspentCoin).reduce((epoch, { record }) => Math.min(epoch, record.epoch ?? 0), m.counters.highestEpoch);
  const lostSales = paidSales.filter((sale) => hasUnspentCoin(sale) || (sale.isRanged && (sale.record.epoch ?? 0) >= firstEpoch));
  for (const sale of lostSales.sort((a, b) => (a.record.signed.signature < b.record.signed.signature ? -1 : 1))) m.storeRecord(sale, { state: "lost", isVerified: false });
}

export async function applyAccountProof(m: WalletState, proof: AccountProof): Promise<void> {
  const [{ counters }, { nextSequence, checkpoint, isCurrent, timeMillis, hasLaterPayments }] = [m, proof];
  [m.account.isProving, m.account.headerNumber] = [false, proof.headerNumber ?? 0];
  const isReplay = checkpoint < counters.provenCheckpoint && timeMillis <= counters.provenAtMillis; // To a slow clock, it can be current.
  if (!m.config.trustsGateways) counters.provenAtMillis = Math.max(counters.provenAtMillis, timeMillis);
  if (isCurrent && !isReplay && !m.config.trustsGateways) { // Later epochs are lost in a restore, or overstated.
    if (counters.provenCheckpoint > checkpoint + MAX_EPOCH_LAG) counters.provenCheckpoint = counters.highestEpoch = checkpoint;
    counters.highestEpoch = Math.min(counters.highestEpoch, checkpoint + MAX_EPOCH_LAG);
  }
  m.raiseSpentCount(nextSequence);
  counters.provenCheckpoint = Math.max(counters.provenCheckpoint, checkpoint);
  if (isCurrent) [m.account.currentProof, m.account.currentProofCount] = [proof, m.account.currentProofCount + 1];
  for (const open of isCurrent ? m.unresolved.filter((open) => !open.record.isPremature && open.isPrematureAt(checkpoint)) : []) {
    m.storeFlag(open, "isPremature", true);
    await fillGaps(m);
  }
  discardForgotten(m);
  if (checkpoint > 0 && counters.assumedCount > 0) {
    counters.assumedCount = 0;
    await fillGaps(m);
  }
  if (checkpoint > 0 && checkpoint >= Math.max(counters.highestEpoch, counters.provenCheckpoint)) {
    if (nextSequence < counters.spentCount && !hasLaterPayments && !m.config.trustsGateways) { // A restore of the network has lost spends.
      markLostSales(m, nextSequence);
      [m.lostSpentCount, counters.explainedCount] = [Math.max(m.lostSpentCount, counters.spentCount), 0]; // Another wallet can have spent coins since.
      [counters.spentCount, counters.baseCount, m.pipeline.state] = [nextSequence, nextSequence, "closed"];
      for (const open of nextSequence > 0 ? m.listPending() : []) { // One of the unexplained coins can have paid its request.
        if (!open.isRanged && !open.record.isFiller && getRecordKey(open.record) && !m.isClosed(open)) m.storeFlag(open, "isSuperseded", true);
      }
      await fillGaps(m);
    }
    counters.explainedCount = Math.min(counters.explainedCount, counters.spentCount);
  }
  m.recordSkippedCoins();
  if (counters.skippedAtMillis === UNDATED_MILLIS && timeMillis > 0 && nextSequence >= counters.spentCount) counters.skippedAtMillis = timeMillis;
  else if (m.hasRetentionEnded(timeMillis)) counters.skippedAtMillis *= -1;
}

export async function applyTaskEnd(m: WalletState, ended: PaymentTaskEnded): Promise<void> {
  const { entry, kind, call } = m.tasks.get(ended.task)!;
  m.tasks.delete(ended.task);
  entry.taskCount--;
  if (call !== 0) entry.callTaskCount--;
  if (ended.status === "pending") {
    if (ended.isDeclined && entry.isPending && !entry.record.isFiller) m.storeFlag(entry, "isSuspended", true);
    handleMissingOutcome(m, entry, ended.isForgotten);
  } else {
    if (kind === "observeVoid") m.counters.highestEpoch = Math.max(m.counters.highestEpoch, ended.epoch);
    await (kind === "observeVoid" ? recordVoidOutcome(m, entry, ended.status === "final") : recordOutcome(m, entry, ended));
  }
  m.recordSkippedCoins();
}

function handleMissingOutcome(m: WalletState, entry: Entry, isForgotten: boolean): void {
  if (!isUnresolved(entry.record) || m.hasWriteFailed) return;
  m.pipeline.state = "closed";
  m.pipeline.inFlight.delete(entry);
  entry.isForgotten = isForgotten;
  const isAwaitedBy = (later: Entry) => later.callTaskCount > 0 && later.minSequence > Math.max(entry.minSequence, m.counters.spentCount);
  if (isForgotten) {
    if (!entry.isRanged || isExpired(m.nowMillis, entry.expiresAt)) proveClosed(m, entry, QUERY_TIMEOUT_MILLIS);
    discardForgotten(m);
  } else if (entry.taskCount === 0 && chooseBackgroundTask(m, entry) === "submit" && (m.pipeline.waitingCalls.size > 0 || m.unresolved.some(isAwaitedBy))) {
    startBackgroundTask(m, entry, "submit");
  }
}

function recordPipelineSpend(m: WalletState, spender: Entry): void {
  const [{ pipeline }, isInFlight] = [m, m.pipeline.inFlight.delete(spender)];
  if (pipeline.state === "closed" && isInFlight && !m.hasTaskUpTo(spender.minSequence)) pipeline.state = "ready";
  else if (pipeline.state === "fencing" && pipeline.fence!.record.state === "final" && !m.hasTaskUpTo(pipeline.fence!.minSequence)) pipeline.state = "open";
}

async function recordOutcome(m: WalletState, entry: Entry, { status, isVerified, epoch, reason, paidAtMillis, isUnfunded }: PaymentTaskEnded): Promise<void> {
  const wasPending = entry.isPending;
  if (entry.record.isVerified || (getStatus(entry.record) === status && !isVerified)) return;
  m.counters.highestEpoch = Math.max(m.counters.highestEpoch, epoch);
  if (isUnfunded && entry === m.pipeline.fence) m.pipeline.unfundedFenceNumber = m.pipeline.fenceCount;
  if (wasPending && status === "final") {
    m.countOwnSpend(entry.minSequence);
    if (!entry.isRanged && !entry.isHandedOver) m.account.readDueMillis = m.nowMillis + DEFAULT_LIFETIME_MILLIS;
  }
  m.storeRecord(entry, { state: status, isVerified, isPremature: false, epoch, reason, paidAtMillis, isVoidUnknown: wasPending && status === "refused" });
  if (entry.record.isVoidUnknown) return startBackgroundTask(m, entry, "observeVoid");
  if (status === "final") recordPipelineSpend(m, entry);
  if (status !== "final" || (m.counters.spentCount < m.lostSpentCount && entry.record.isFiller)) await fillGaps(m);
}

async function recordVoidOutcome(m: WalletState, entry: Entry, isFinal: boolean): Promise<void> {
  if (!entry.record.isVoidUnknown) return;
  m.setRecord(entry, { isVoidUnknown: false });
  entry.isDisplaced = !isFinal;
  if (isFinal) {
    recordPipelineSpend(m, entry);
    const hasSameVoid = (open: Entry) => open.minSequence === entry.minSequence && open.expiresAt === entry.expiresAt && open.record.requestKey === entry.record.requestKey;
    if (!m.unresolved.some(hasSameVoid)) m.countOwnSpend(entry.minSequence);
  } else {
    [m.account.readDueMillis, m.pipeline.state] = [0, "closed"];
    m.pipeline.inFlight.clear();
    if (m.pipeline.waitingCalls.size > 0 && entry.record.reason === "conflict") proveClosed(m, entry, CERTIFICATION_TIMEOUT_MILLIS);
    if (entry.record.isFiller && entry !== m.pipeline.fence) m.refusedFillerExpiry = Math.max(m.refusedFillerExpiry, entry.expiresAt);
  }
  m.addWrite(entry.record);
  await fillGaps(m);
}
