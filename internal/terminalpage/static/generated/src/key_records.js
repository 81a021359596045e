import { decodeAddress, encodeAddress } from "./address.js";
import { computeHash, concatenateBytes, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { TRANSFER_EPOCH_SECONDS, TRANSFER_LIFETIME_SECONDS } from "./certified_call.js";
import { runWithTimeout } from "./http.js";
import { queryReceipt } from "./query.js";
import { MAX_LIFETIME_EPOCHS } from "./ranged.js";
import { DEFAULT_TIMEOUT_MILLIS } from "./submission.js";
import { getStatus } from "./wallet/record.js";
export const KEY_RECORD_TYPES = { firstRecovery: 1, nextRecovery: 2, signer: 3 };
const IGNORED_RECORD_SEQUENCE = 1n;
export class KeyRecordedError extends Error {
    name = "KeyRecordedError";
}
export class RecoveryIgnoredError extends Error {
    name = "RecoveryIgnoredError";
}
export class RecoveryUnfundedError extends Error {
    name = "RecoveryUnfundedError";
}
function checkKeyRecord(record) {
    if (record.nextSequence === IGNORED_RECORD_SEQUENCE) {
        throw new RecoveryIgnoredError("this recovery account has no effect, because the account has named another one first; if nobody of yours did that, its key has leaked, so move the funds to a new account");
    }
}
export async function computeKeyRecord(type, account, accountIndex, key) {
    const hash = await computeHash(encodeText("voltra/key-record/1"), decodeAddress(account), decodeAddress(key));
    return encodeAddress(concatenateBytes(encodeText("voltra/"), [type], encodeUint64(BigInt(accountIndex)).subarray(4), hash.subarray(0, 20)));
}
async function findTransfer(call, wallet, payee, amount, sequence, checkpoint) {
    for (let attempt = 0n;; attempt++) {
        const reference = encodeHex(concatenateBytes(encodeText("voltra/k"), encodeUint64((attempt << 48n) | sequence)));
        const request = { payee, amount, minAmount: 1n, reference, expiresAt: Math.floor(Date.now() / 1000) + TRANSFER_LIFETIME_SECONDS };
        const record = await wallet.compareRecord(request, call.options);
        if (record?.state === "lost" && record.signed.ranged.lastEpoch > checkpoint + MAX_LIFETIME_EPOCHS)
            continue;
        const hasEnded = record && (record.state === "refused" || (getStatus(record) === "pending" && record.signed.ranged.lastEpoch <= checkpoint));
        if (!hasEnded)
            return { request, state: record?.state === "lost" ? "pending" : record?.state };
    }
}
async function sendTransfer(call, wallet, request, timeoutMillis = Infinity) {
    return wallet.sendKeyTransfer({ ...request, lastEpoch: await call.computeLastEpoch(TRANSFER_EPOCH_SECONDS) }, { ...call.options, timeoutMillis });
}
async function isLatestRecord(call, wallet, type, key, payerRecord, { paymentId, epoch }) {
    const hasSequence = (account, sequence) => account.nextSequence === sequence && (!account.isVerified || account.hasCurrentCheckpoint === true);
    if (type !== KEY_RECORD_TYPES.signer && !hasSequence(await call.readAccountOrAbsence(key, epoch), 0n))
        return false;
    if (type === KEY_RECORD_TYPES.firstRecovery)
        return true;
    const { ranking, networkCheck, updater } = call.context;
    const verdict = await runWithTimeout(DEFAULT_TIMEOUT_MILLIS, call.signal, (signal) => queryReceipt(ranking.gateways, networkCheck, updater, paymentId, signal));
    if (!("receipt" in verdict) || BigInt(verdict.receipt.sequence) !== 0n || !hasSequence(await call.readExistingAccount(wallet.address, verdict.receipt.epoch), 1n))
        return false;
    const { index } = await call.readAccountOrAbsence(payerRecord, verdict.receipt.epoch);
    return index === undefined || index < (await call.readHeader(verdict.receipt.epoch - 3)).accountCount;
}
export async function createKeyRecord(call, wallet, type, account, key) {
    const [deposit, { index, checkpoint }] = [call.context.network.getMinFirstDeposit(), await call.readAccount(account)];
    if (index === undefined)
        throw new RangeError(`no gateway proves an account for ${account}; it needs a first deposit`);
    const record = await computeKeyRecord(type, account, index, key);
    let existing = await call.readAccount(record, checkpoint.number);
    const { request, state } = await findTransfer(call, wallet, record, deposit, 0n, existing.isVerified ? 0 : checkpoint.number);
    if (!existing.isVerified) {
        const result = await sendTransfer(call, wallet, request);
        existing = await call.readExistingAccount(record, result.epoch).catch((cause) => {
            throw new Error(`the key record is final, but no gateway has proven its effect in checkpoint ${result.epoch + 1}`, { cause });
        });
        checkKeyRecord(existing);
        if (!state || (state === "pending" && (await call.readHeader(checkpoint.number).then(({ accountCount }) => existing.index >= accountCount, () => false))))
            return result;
    }
    const resumed = state && (await sendTransfer(call, wallet, request, DEFAULT_TIMEOUT_MILLIS).catch(() => undefined));
    checkKeyRecord(existing);
    const payerRecord = await computeKeyRecord(KEY_RECORD_TYPES.nextRecovery, account, index, wallet.address);
    if (resumed && (await isLatestRecord(call, wallet, type, key, payerRecord, resumed).catch(() => false)))
        return resumed;
    throw new KeyRecordedError(`the ledger has already recorded the key ${key} for account ${account}; it is in effect unless a later one has replaced it`);
}
export async function setRecoveryAccount(call, wallet, account, recovery) {
    if (recovery === account)
        throw new RangeError("the recovery account must differ from the account");
    const latestNumber = (await call.readLatestHeader()).checkpoint.number;
    const [deposit, funds] = [call.context.network.getMinFirstDeposit(), await call.readAccount(recovery, latestNumber)];
    const type = account === wallet.address ? KEY_RECORD_TYPES.firstRecovery : KEY_RECORD_TYPES.nextRecovery;
    const result = await createKeyRecord(call, wallet, type, account, recovery).catch((error) => (error instanceof KeyRecordedError ? error : Promise.reject(error)));
    if (funds.balance < deposit) {
        await findTransfer(call, wallet, recovery, deposit - funds.balance, funds.nextSequence, latestNumber).then(({ request }) => sendTransfer(call, wallet, request)).catch((cause) => {
            if (!(result instanceof KeyRecordedError))
                throw new RecoveryUnfundedError(`the recovery account is set, but it needs ${deposit} minor units to replace a key`, { cause });
        });
    }
    if (result instanceof KeyRecordedError)
        throw result;
    return result;
}
