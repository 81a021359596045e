import { decodeAddress, encodeAddress } from "./address.js";
import { computeHash, concatenateBytes, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
export const KEY_RECORD_TYPES = { firstRecovery: 1, nextRecovery: 2, signer: 3 };
const TRANSFER_LIFETIME_SECONDS = 60;
const IGNORED_RECORD_SEQUENCE = 1n;
export class KeyRecordedError extends Error {
    name = "KeyRecordedError";
}
export class RecoveryIgnoredError extends Error {
    name = "RecoveryIgnoredError";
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
export async function sendTransfer(call, wallet, payee, amount, reference) {
    const lastEpoch = await call.computeLastEpoch(TRANSFER_LIFETIME_SECONDS);
    return wallet.sendPayment({ payee, amount, minAmount: 1n, reference, expiresAt: Math.floor(Date.now() / 1000) + TRANSFER_LIFETIME_SECONDS, lastEpoch }, call.options);
}
function deriveTransferReference(sequence) {
    return encodeHex(concatenateBytes(encodeText("voltra/k"), encodeUint64(sequence)));
}
export async function createKeyRecord(call, wallet, type, account, key) {
    const [deposit, { index }] = [call.context.network.getMinFirstDeposit(), await call.readAccount(account)];
    if (index === undefined)
        throw new RangeError(`no gateway proves an account for ${account}; it needs a first deposit`);
    const record = await computeKeyRecord(type, account, index, key);
    const existing = await call.readAccount(record);
    if (existing.isVerified)
        checkKeyRecord(existing);
    if (existing.isVerified)
        throw new KeyRecordedError(`the ledger has already recorded the key ${key} for account ${account}`);
    const result = await sendTransfer(call, wallet, record, deposit, deriveTransferReference(0n));
    checkKeyRecord(await call.readExistingAccount(record, result.epoch).catch((cause) => {
        throw new Error(`the key record is final, but no gateway has proven its effect in checkpoint ${result.epoch + 1}`, { cause });
    }));
    return result;
}
export async function setRecoveryAccount(call, wallet, account, recovery) {
    if (recovery === account)
        throw new RangeError("the recovery account must differ from the account");
    const [deposit, funds] = [call.context.network.getMinFirstDeposit(), await call.readAccount(recovery)];
    const type = account === wallet.address ? KEY_RECORD_TYPES.firstRecovery : KEY_RECORD_TYPES.nextRecovery;
    const result = await createKeyRecord(call, wallet, type, account, recovery).catch((error) => (error instanceof KeyRecordedError ? error : Promise.reject(error)));
    if (funds.balance < deposit) {
        await sendTransfer(call, wallet, recovery, deposit - funds.balance, deriveTransferReference(funds.nextSequence)).catch((cause) => {
            throw new Error(`the recovery account is set, but it needs ${deposit} minor units to replace a key`, { cause });
        });
    }
    if (result instanceof KeyRecordedError)
        throw result;
    return result;
}
