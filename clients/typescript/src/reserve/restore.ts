// A restore of the network can lose the checkpoint, the deposits, the locks and the captures that a reserve's storage has recorded. client/reserve_restore.go does the same.
import { type CertifiedCall, runCertifiedCall } from "../certified_call.js";
import { isRecent } from "../checkpoint.js";
import type { Header } from "../header.js";
import { MAX_LIFETIME_EPOCHS } from "../ranged.js";
import { DEFAULT_TIMEOUT_MILLIS } from "../submission.js";
import { QUERY_TIMEOUT_MILLIS } from "../wallet/state.js";
import type { ReserveStore } from "./opening.js";
import { DEADLINE_REGISTER, computeRegisterAddress } from "./payments.js";
import { type ReserveState, replaceEndorsement } from "./state.js";

/** Makes the storage read the reserve anew if a certificate contradicts it. A claimed absence does not, because it would cause a second deposit. */
export async function dropLostHistory(call: CertifiedCall, store: ReserveStore): Promise<void> {
  const { checkpoint, deadline } = store.getState();
  if (checkpoint.number === 0) return;
  const [address, latest] = [await computeRegisterAddress(store.address, DEADLINE_REGISTER), await call.readLatestHeader()];
  if (!(await isHistoryLost(call, store.getState(), latest, address))) return;
  const { nextSequence } = await call.readAccountOrAbsence(address, latest.checkpoint.number);
  await store.editState((state) => {
    if (state.checkpoint.number === checkpoint.number && state.deadline === deadline) resetHistory(state, Number(nextSequence), latest.checkpoint.number);
  });
}

/** Reports whether the certified chain lacks the checkpoint or the lock of state. Without an answer, the later reads report the error. */
async function isHistoryLost(call: CertifiedCall, { checkpoint, deadline }: ReserveState, latest: Header, deadlineRegister: string): Promise<boolean> {
  const runQuery = <T>(timeoutMillis: number, query: (call: CertifiedCall) => Promise<T>) => runCertifiedCall(call.context, { timeoutMillis, signal: call.signal }, query).catch(() => undefined);
  const cutoffMillis = Date.parse(checkpoint.cutoff);
  if (latest.checkpoint.number < checkpoint.number) return isRecent(latest) && latest.checkpoint.cutoffMillis > cutoffMillis;
  const register = await runQuery(DEFAULT_TIMEOUT_MILLIS, (query) => query.readAccount(deadlineRegister, checkpoint.number));
  if (register?.isVerified && register.nextSequence < deadline) return true;
  const header = await runQuery(QUERY_TIMEOUT_MILLIS, (query) => query.readHeader(checkpoint.number)); // Beyond the retention, only an archive has it.
  return header !== undefined && header.checkpoint.cutoffMillis !== cutoffMillis;
}

/** Keeps the vouchers and their numbers. The storage owns deadline, which the ledger has now, only if it has set it: another one can have locked the reserve since. */
function resetHistory(state: ReserveState, deadline: number, latestNumber: number): void {
  [state.checkpoint, state.balance, state.grace_ends_at] = [{ number: 0, cutoff: new Date(0).toISOString() }, "0", undefined];
  delete state.lock;
  if (state.deposit && state.deposit.last_epoch > latestNumber + MAX_LIFETIME_EPOCHS) delete state.deposit;
  for (const voucher of state.vouchers) delete voucher.captured;
  if (deadline >= state.deadline) return;
  replaceEndorsement(state, undefined);
  state.deadline = state.earlier_deadlines?.includes(deadline) ? deadline : 0;
  state.earlier_deadlines = (state.earlier_deadlines ?? []).filter((earlier) => earlier < state.deadline);
}
