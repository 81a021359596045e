// One call of ReserveWallet.fundReserve. client/reserve_open.go does the same.
import { type CertifiedCall, RESERVE_PAYMENT_LIFETIME_SECONDS, TRANSFER_EPOCH_SECONDS, TRANSFER_LIFETIME_SECONDS } from "../certified_call.js";
import { POLL_INTERVAL_MILLIS } from "../checkpoint.js";
import { DeclinedError, RefusedError, WalletDeclinedError } from "../errors.js";
import { waitMillis } from "../http.js";
import { type Key, createReference } from "../payment.js";
import { computeLastEpoch } from "../ranged.js";
import { DEFAULT_TIMEOUT_MILLIS } from "../submission.js";
import { formatTime } from "../values.js";
import type { Reserve } from "../voucher.js";
import type { Wallet } from "../wallet/wallet.js";
import { ReserveError, readCaptureGrace } from "./account.js";
import { type ReserveEvidence, applyEvidence, beginLock, endLock, getCutoffSeconds, listRegisters } from "./ownership.js";
import { DEADLINE_REGISTER, computeRegisterAddress, getCaptureTime, signLock } from "./payments.js";
import { type PendingLock, type ReserveState, computeDeposit } from "./state.js";

const MAX_CONCURRENT_REGISTER_READS = 8;
/** Tolerates a clock that is set to another time zone. */
const MAX_CLOCK_LEAD_MILLIS = 27 * 3600 * 1000;
/** Another lock can succeed after these declines. */
const TRANSIENT_LOCK_CODES = ["expired", "insufficient_funds"];

/** What an opening needs of its ReserveWallet. */
export interface ReserveStore {
  key: Key;
  reserve: Reserve;
  address: string;
  getState(): ReserveState;
  editState<T>(edit: (state: ReserveState) => T): Promise<T>;
}

/** A deposit or a lock that cannot apply after the checkpoint epoch. It has no status if the validators have forgotten the outcome. */
interface EndedPayment {
  reference?: string;
  epoch?: number;
  status?: "paid" | "refused";
}

const getNowSeconds = (): number => Math.floor(Date.now() / 1000);
const formatRecordKey = ({ number, expires_at }: ReserveState["vouchers"][number]): string => `${number} ${expires_at}`;

/** Reads the ledger, sends the one payment that is missing, and reads again, until a proof shows the amount and the deadline. */
export class ReserveOpening {
  /** It is true until a current checkpoint has shown that no later copy of the storage has a captured voucher. */
  #checksUnusedNumbers: boolean;
  /** The reads follow the outcome of a payment of this call, so they are current whatever the device's clock is. */
  #hasOwnCheckpoint = false;
  /** Holds the keys of the vouchers that were signed before the call. */
  readonly #initialVoucherKeys: ReadonlySet<string>;

  constructor(private readonly call: CertifiedCall, private readonly store: ReserveStore, private readonly wallet: Wallet, private readonly amount: bigint, private readonly deadline: number) {
    this.#checksUnusedNumbers = store.getState().deadline > 0;
    this.#initialVoucherKeys = new Set(store.getState().vouchers.map(formatRecordKey));
  }

  /** Does not replace the vouchers that are signed during the call. Otherwise a tap during each deposit would require another one. */
  #computeDeposit(state: ReserveState): bigint {
    const amount = state.vouchers.reduce((rest, record) => (this.#initialVoucherKeys.has(formatRecordKey(record)) ? rest : rest - BigInt(record.amount)), this.amount);
    return amount > 0n ? computeDeposit(state, amount) : 0n;
  }

  /** Records the ledger after previous, and sends at most one payment. It returns undefined once the reserve is open. */
  async runStep(previous: EndedPayment): Promise<EndedPayment | undefined> {
    const evidence = await this.#readEvidence(previous);
    const hasOtherSigner = await this.store.editState((state) => {
      if (state.deposit?.reference === previous.reference) delete state.deposit;
      if (state.lock && state.lock.reference === previous.reference) endLock(state, previous.status, evidence);
      return applyEvidence(state, evidence, getNowSeconds());
    });
    const [state, isCurrent] = [this.store.getState(), evidence.account.hasCurrentCheckpoint || this.#hasOwnCheckpoint];
    if (state.lock) return this.#sendLock(state.lock, true);
    this.#checksUnusedNumbers &&= !isCurrent;
    if (hasOtherSigner && evidence.deadline > getCaptureTime(evidence.grace, getNowSeconds())) {
      throw new ReserveError("locked", `another storage, or a later copy of this one, signs the vouchers of the reserve until ${formatTime(Math.max(evidence.deadline, evidence.grace?.endsAt ?? 0))}; use that one, or repeat this after that time`);
    }
    // A checkpoint will soon show that its deadline has passed.
    if (hasOtherSigner && evidence.account.hasCurrentCheckpoint) return waitMillis(POLL_INTERVAL_MILLIS, this.call.signal).then(() => ({}));
    if (!hasOtherSigner && this.#computeDeposit(state) > 0n) return this.#sendDeposit();
    if (!hasOtherSigner && state.deadline < this.deadline) return this.#startLock(evidence, state.deadline);
    if (hasOtherSigner || !isCurrent) throw new ReserveError("unproven", "no gateway proves the reserve in a recent checkpoint");
    return undefined;
  }

  async #readEvidence(previous: EndedPayment): Promise<ReserveEvidence> {
    const [{ call, store: { address } }, state, registers] = [this, this.store.getState(), new Map<number, bigint>()];
    const [firstCheckpoint, indexes] = [Math.max(previous.epoch ?? 0, state.checkpoint.number), listRegisters(state, this.#checksUnusedNumbers).values()];
    const usedIndexes = listRegisters(state, false);
    let [minCheckpoint, oldestCheckpoint] = [firstCheckpoint, Infinity];
    await Promise.all(Array.from({ length: MAX_CONCURRENT_REGISTER_READS }, async () => {
      for (const index of indexes) {
        const { nextSequence, checkpoint } = await call.readAccount(await computeRegisterAddress(address, index), firstCheckpoint);
        registers.set(index, nextSequence);
        minCheckpoint = Math.max(minCheckpoint, checkpoint?.number ?? 0);
        oldestCheckpoint = Math.min(oldestCheckpoint, checkpoint?.number ?? (usedIndexes.includes(index) ? 0 : Infinity)); // An absence has no proof.
      }
    }));
    // After a forgotten deposit, the absence of the account shows that it has not applied.
    const accountRead = state.checkpoint.number > 0 || previous.status === "paid" ? "readExistingAccount" : previous.epoch ? "readAccountOrAbsence" : "readAccount";
    const account = await call[accountRead](address, minCheckpoint);
    if (account.nextSequence === 0n) return { registers, account, deadline: 0 };
    // A reserve can be released without a lock.
    const isLocked = state.deadline > 0 || (state.lock?.reference === previous.reference && previous.status === "paid");
    const register = await call[isLocked ? "readExistingAccount" : "readAccountOrAbsence"](await computeRegisterAddress(address, DEADLINE_REGISTER), account.checkpoint!.number);
    const deadline = Number(register.nextSequence);
    const isExpired = [deadline, ...state.registers.map(({ expires_at }) => expires_at)].some((expiresAt) => expiresAt > 0 && expiresAt <= getCutoffSeconds(account));
    return { registers, hasOlderRegister: oldestCheckpoint < account.checkpoint!.number, account, deadline, grace: isExpired ? await readCaptureGrace(call, account.checkpoint!.number) : undefined };
  }

  /** Precedes each payment. Callers compute the deadline by the device's clock, and nothing shortens a lock. */
  async #readLatestNumber(): Promise<number> {
    const { checkpoint, timeMillis } = await this.call.readLatestHeader();
    if (Date.now() - timeMillis <= MAX_CLOCK_LEAD_MILLIS) return checkpoint.number;
    throw new ReserveError("unproven", `this device's clock shows ${formatTime(getNowSeconds())}, and the newest certified checkpoint is of ${formatTime(Math.floor(timeMillis / 1000))}; check the clock`);
  }

  /** Continues the deposit of an earlier call, if the state has one. After its last epoch, only the balance matters. */
  async #sendDeposit(): Promise<EndedPayment> {
    const [latestNumber, newReference] = [await this.#readLatestNumber(), createReference()];
    const deposit = await this.store.editState((state) => {
      const amount = this.#computeDeposit(state);
      if (amount === 0n) return undefined;
      return (state.deposit ??= {
        amount: `${amount}`, target_balance: `${BigInt(state.balance) + amount}`, reference: newReference,
        expires_at: getNowSeconds() + TRANSFER_LIFETIME_SECONDS, last_epoch: computeLastEpoch(latestNumber, TRANSFER_EPOCH_SECONDS),
      });
    });
    if (!deposit) return {};
    const { amount, reference, expires_at: expiresAt, last_epoch: lastEpoch } = deposit;
    if (latestNumber >= lastEpoch) return { reference, epoch: lastEpoch };
    try {
      const { epoch } = await this.wallet.sendPayment({ payee: this.store.address, amount: BigInt(amount), reference, expiresAt, lastEpoch }, this.call.options);
      this.#hasOwnCheckpoint ||= reference === newReference;
      return { reference, epoch, status: "paid" };
    } catch (error) {
      const isUnsigned = error instanceof WalletDeclinedError && (reference === newReference || !["interrupted", "storage_failed"].includes(error.code));
      if (!(error instanceof RefusedError) && !isUnsigned) throw error;
      await this.store.editState((state) => void (state.deposit?.reference === reference && delete state.deposit));
      if (reference === newReference) throw error;
      return {}; // The failure of an earlier call is no result of this one.
    }
  }

  /** Records and sends the next lock, unless a concurrent call has changed the state since account was read. */
  async #startLock(evidence: ReserveEvidence, ownDeadline: number): Promise<EndedPayment> {
    const { account } = evidence;
    const lastEpoch = computeLastEpoch(await this.#readLatestNumber(), RESERVE_PAYMENT_LIFETIME_SECONDS);
    const lock = await this.store.editState((state) => {
      if (state.lock || state.deadline !== ownDeadline || state.checkpoint.number !== account.checkpoint?.number) return undefined;
      return (state.lock = beginLock(state, this.deadline, lastEpoch, evidence, getNowSeconds()));
    });
    return lock ? this.#sendLock(lock, false) : {};
  }

  /** Throws for a refusal only if another lock would get it too. */
  async #sendLock({ deadline, reference, last_epoch: lastEpoch }: PendingLock, isResumed: boolean): Promise<EndedPayment> {
    const [{ call, store }, canBeForgotten] = [this, isResumed && this.store.getState().checkpoint.number >= lastEpoch];
    const submission = await call.createSubmission(await signLock(call.context.network.id, store.key, store.reserve, 1n, deadline, lastEpoch, reference));
    const verdict = await submission.awaitVerdict(canBeForgotten ? DEFAULT_TIMEOUT_MILLIS : Infinity);
    try {
      const { epoch } = await submission.buildResult(verdict);
      this.#hasOwnCheckpoint ||= !isResumed;
      return { reference, epoch, status: "paid" };
    } catch (error) {
      if (verdict.kind === "unknown" && canBeForgotten && !call.signal.aborted) return { reference, epoch: lastEpoch };
      if (verdict.kind === "unknown" || verdict.value === "invalid_signature" || !(error instanceof RefusedError)) throw error;
      if (!isResumed && error instanceof DeclinedError && !TRANSIENT_LOCK_CODES.includes(error.code)) throw error;
      return { reference, epoch: verdict.value.epoch, status: "refused" };
    }
  }
}
