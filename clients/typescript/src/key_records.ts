// Recovery accounts and replaced keys. client/key_records.go does the same, and docs/formats/reserve.md has the bytes.
import type { Account } from "./account.js";
import { decodeAddress, encodeAddress } from "./address.js";
import { computeHash, concatenateBytes, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { type CertifiedCall, TRANSFER_EPOCH_SECONDS, TRANSFER_LIFETIME_SECONDS } from "./certified_call.js";
import { runWithTimeout } from "./http.js";
import { queryReceipt } from "./query.js";
import { MAX_LIFETIME_EPOCHS } from "./ranged.js";
import type { PaymentRequest } from "./request.js";
import { DEFAULT_TIMEOUT_MILLIS, type Result } from "./submission.js";
import { type PaymentRecord, getStatus } from "./wallet/record.js";
import type { Wallet } from "./wallet/wallet.js";

export const KEY_RECORD_TYPES = { firstRecovery: 1, nextRecovery: 2, signer: 3 };
const IGNORED_RECORD_SEQUENCE = 1n;

/** An earlier payment has given the account this key. A key that was replaced since cannot return. */
export class KeyRecordedError extends Error {
  override readonly name = "KeyRecordedError";
}

/** The account had named another recovery account just before, which is the one that counts. */
export class RecoveryIgnoredError extends Error {
  override readonly name = "RecoveryIgnoredError";
}

/** The recovery account is in effect, but can lack the minimum first deposit that a replacement costs. Anybody can pay it that. */
export class RecoveryUnfundedError extends Error {
  override readonly name = "RecoveryUnfundedError";
}

function checkKeyRecord(record: { nextSequence: bigint }): void {
  if (record.nextSequence === IGNORED_RECORD_SEQUENCE) {
    throw new RecoveryIgnoredError("this recovery account has no effect, because the account has named another one first; if nobody of yours did that, its key has leaked, so move the funds to a new account");
  }
}

/** Returns the address of the record that assigns key to account. A payment of the minimum first deposit creates it. */
export async function computeKeyRecord(type: number, account: string, accountIndex: number, key: string): Promise<string> {
  const hash = await computeHash(encodeText("voltra/key-record/1"), decodeAddress(account), decodeAddress(key));
  return encodeAddress(concatenateBytes(encodeText("voltra/"), [type], encodeUint64(BigInt(accountIndex)).subarray(4), hash.subarray(0, 20)));
}

/**
 * Returns the request by which a repeated call pays payee once, and the state of its payment if there is one. sequence is the next one of payee.
 * It skips each earlier payment that is refused, or that has no outcome and cannot apply after checkpoint. So the caller must have seen the need in that checkpoint.
 * A payment that a restore has lost counts as pending, unless the restored chain is far from its last epoch.
 */
async function findTransfer(call: CertifiedCall, wallet: Wallet, payee: string, amount: bigint, sequence: bigint, checkpoint: number): Promise<{ request: PaymentRequest; state: PaymentRecord["state"] | undefined }> {
  for (let attempt = 0n; ; attempt++) {
    const reference = encodeHex(concatenateBytes(encodeText("voltra/k"), encodeUint64((attempt << 48n) | sequence)));
    const request = { payee, amount, minAmount: 1n, reference, expiresAt: Math.floor(Date.now() / 1000) + TRANSFER_LIFETIME_SECONDS };
    const record = await wallet.compareRecord(request, call.options);
    if (record?.state === "lost" && record.signed.ranged!.lastEpoch > checkpoint + MAX_LIFETIME_EPOCHS) continue;
    const hasEnded = record && (record.state === "refused" || (getStatus(record) === "pending" && record.signed.ranged!.lastEpoch <= checkpoint));
    if (!hasEnded) return { request, state: record?.state === "lost" ? "pending" : record?.state };
  }
}

async function sendTransfer(call: CertifiedCall, wallet: Wallet, request: PaymentRequest, timeoutMillis = Infinity): Promise<Result> {
  return wallet.sendKeyTransfer({ ...request, lastEpoch: await call.computeLastEpoch(TRANSFER_EPOCH_SECONDS) }, { ...call.options, timeoutMillis });
}

/**
 * Reports whether no account can have replaced the record of result. A recovery account that it names must have made no payment, and the one that has
 * paid for it no other: even an earlier payment can have named a successor, which R26 applies two epochs later. payerRecord names the payer as a successor.
 */
async function isLatestRecord(call: CertifiedCall, wallet: Wallet, type: number, key: string, payerRecord: string, { paymentId, epoch }: Result): Promise<boolean> {
  // The result can be of any age, so only a current checkpoint counts.
  const hasSequence = (account: Account, sequence: bigint) => account.nextSequence === sequence && (!account.isVerified || account.hasCurrentCheckpoint === true);
  if (type !== KEY_RECORD_TYPES.signer && !hasSequence(await call.readAccountOrAbsence(key, epoch), 0n)) return false;
  if (type === KEY_RECORD_TYPES.firstRecovery) return true;
  const { ranking, networkCheck, updater } = call.context;
  const verdict = await runWithTimeout(DEFAULT_TIMEOUT_MILLIS, call.signal, (signal) => queryReceipt(ranking.gateways, networkCheck, updater, paymentId, signal));
  if (!("receipt" in verdict) || BigInt(verdict.receipt.sequence!) !== 0n || !hasSequence(await call.readExistingAccount(wallet.address, verdict.receipt.epoch), 1n)) return false;
  // The payer's predecessor, if there is one, can name a second successor in the epoch after that record.
  const { index } = await call.readAccountOrAbsence(payerRecord, verdict.receipt.epoch);
  return index === undefined || index < (await call.readHeader(verdict.receipt.epoch - 3)).accountCount;
}

export async function createKeyRecord(call: CertifiedCall, wallet: Wallet, type: number, account: string, key: string): Promise<Result> {
  const [deposit, { index, checkpoint }] = [call.context.network.getMinFirstDeposit(), await call.readAccount(account)];
  if (index === undefined) throw new RangeError(`no gateway proves an account for ${account}; it needs a first deposit`);
  const record = await computeKeyRecord(type, account, index, key);
  let existing = await call.readAccount(record, checkpoint!.number);
  // If the record exists, only the outcome of an earlier payment is missing.
  const { request, state } = await findTransfer(call, wallet, record, deposit, 0n, existing.isVerified ? 0 : checkpoint!.number);
  if (!existing.isVerified) {
    const result = await sendTransfer(call, wallet, request);
    // The certificate of that checkpoint also ends the next epoch, which is the last one with the earlier records (R26).
    existing = await call.readExistingAccount(record, result.epoch).catch((cause) => {
      throw new Error(`the key record is final, but no gateway has proven its effect in checkpoint ${result.epoch + 1}`, { cause });
    });
    checkKeyRecord(existing);
    // The absence had no proof, so the payment of an earlier call can be old.
    if (!state || (state === "pending" && (await call.readHeader(checkpoint!.number).then(({ accountCount }) => existing.index! >= accountCount, () => false)))) return result;
  }
  const resumed = state && (await sendTransfer(call, wallet, request, DEFAULT_TIMEOUT_MILLIS).catch(() => undefined));
  checkKeyRecord(existing);
  const payerRecord = await computeKeyRecord(KEY_RECORD_TYPES.nextRecovery, account, index, wallet.address);
  if (resumed && (await isLatestRecord(call, wallet, type, key, payerRecord, resumed).catch(() => false))) return resumed;
  throw new KeyRecordedError(`the ledger has already recorded the key ${key} for account ${account}; it is in effect unless a later one has replaced it`);
}

export async function setRecoveryAccount(call: CertifiedCall, wallet: Wallet, account: string, recovery: string): Promise<Result> {
  if (recovery === account) throw new RangeError("the recovery account must differ from the account");
  const latestNumber = (await call.readLatestHeader()).checkpoint.number;
  const [deposit, funds] = [call.context.network.getMinFirstDeposit(), await call.readAccount(recovery, latestNumber)];
  const type = account === wallet.address ? KEY_RECORD_TYPES.firstRecovery : KEY_RECORD_TYPES.nextRecovery;
  const result = await createKeyRecord(call, wallet, type, account, recovery).catch((error) => (error instanceof KeyRecordedError ? error : Promise.reject(error)));
  if (funds.balance < deposit) {
    await findTransfer(call, wallet, recovery, deposit - funds.balance, funds.nextSequence, latestNumber).then(({ request }) => sendTransfer(call, wallet, request)).catch((cause) => {
      if (!(result instanceof KeyRecordedError)) throw new RecoveryUnfundedError(`the recovery account is set, but it needs ${deposit} minor units to replace a key`, { cause });
    });
  }
  if (result instanceof KeyRecordedError) throw result;
  return result;
}
