import { runCertifiedCall } from "../certified_call.js";
import { isRecent } from "../checkpoint.js";
import { MAX_LIFETIME_EPOCHS } from "../ranged.js";
import { DEFAULT_TIMEOUT_MILLIS } from "../submission.js";
import { QUERY_TIMEOUT_MILLIS } from "../wallet/state.js";
import { DEADLINE_REGISTER, computeRegisterAddress } from "./payments.js";
import { replaceEndorsement } from "./state.js";
export async function dropLostHistory(call, store) {
    const { checkpoint, deadline } = store.getState();
    if (checkpoint.number === 0)
        return;
    const [address, latest] = [await computeRegisterAddress(store.address, DEADLINE_REGISTER), await call.readLatestHeader()];
    if (!(await isHistoryLost(call, store.getState(), latest, address)))
        return;
    const { nextSequence } = await call.readAccountOrAbsence(address, latest.checkpoint.number);
    await store.editState((state) => {
        if (state.checkpoint.number === checkpoint.number && state.deadline === deadline)
            resetHistory(state, Number(nextSequence), latest.checkpoint.number);
    });
}
async function isHistoryLost(call, { checkpoint, deadline }, latest, deadlineRegister) {
    const runQuery = (timeoutMillis, query) => runCertifiedCall(call.context, { timeoutMillis, signal: call.signal }, query).catch(() => undefined);
    const cutoffMillis = Date.parse(checkpoint.cutoff);
    if (latest.checkpoint.number < checkpoint.number)
        return isRecent(latest) && latest.checkpoint.cutoffMillis > cutoffMillis;
    const register = await runQuery(DEFAULT_TIMEOUT_MILLIS, (query) => query.readAccount(deadlineRegister, checkpoint.number));
    if (register?.isVerified && register.nextSequence < deadline)
        return true;
    const header = await runQuery(QUERY_TIMEOUT_MILLIS, (query) => query.readHeader(checkpoint.number));
    return header !== undefined && header.checkpoint.cutoffMillis !== cutoffMillis;
}
function resetHistory(state, deadline, latestNumber) {
    [state.checkpoint, state.balance, state.grace_ends_at] = [{ number: 0, cutoff: new Date(0).toISOString() }, "0", undefined];
    delete state.lock;
    if (state.deposit && state.deposit.last_epoch > latestNumber + MAX_LIFETIME_EPOCHS)
        delete state.deposit;
    for (const voucher of state.vouchers)
        delete voucher.captured;
    if (deadline >= state.deadline)
        return;
    replaceEndorsement(state, undefined);
    state.deadline = state.earlier_deadlines?.includes(deadline) ? deadline : 0;
    state.earlier_deadlines = (state.earlier_deadlines ?? []).filter((earlier) => earlier < state.deadline);
}
