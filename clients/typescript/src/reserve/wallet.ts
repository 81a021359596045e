// The owner's side of one reserve. client/reserve_file.go does the same.
import { decodeAddress, encodeAddress } from "../address.js";
import { decodeHex, encodeHex } from "../bytes.js";
import { type CertifiedCall, runCertifiedCall } from "../certified_call.js";
import type { WaitOptions } from "../client.js";
import { SaleMismatchError } from "../errors.js";
import { sendTransfer } from "../key_records.js";
import { type Key, type Sale, ZERO_REFERENCE, createReference } from "../payment.js";
import type { SubmissionContext } from "../submission.js";
import { checkUint64, formatAmount, formatTime } from "../values.js";
import { MAX_DEADLINE, type Reserve, computeReserveAddress, hasValidEndorsement, parseEndorsement, signVoucher } from "../voucher.js";
import type { WalletStorage } from "../wallet/storage.js";
import type { Wallet } from "../wallet/wallet.js";
import { type ReserveAccount, ReserveError, readReserve } from "./account.js";
import { DEADLINE_REGISTER, computeRegisterAddress, getRegisterIndex, isCapturable, signLock } from "./payments.js";
import { type ReserveState, computeAvailable, createState, hasPassed, parseState, takeNumber } from "./state.js";

export interface ReserveOptions {
  /** The owner's key, which signs the vouchers. */
  key: Key;
  operator: string;
  /** Records each voucher, so that no number is signed twice. Keep exactly one copy, and never restore an older one. */
  storage: WalletStorage;
}

export interface ReserveStatus extends Reserve {
  address: string;
  /** The last proven balance, less the vouchers that were not captured by then. */
  available: bigint;
  /** Unix seconds. */
  deadline: number;
}

/** Funds one reserve and signs its vouchers. Each is durable before it leaves the process. Calls can be concurrent. */
export class ReserveWallet {
  #lastEdit: Promise<unknown> = Promise.resolve();

  private constructor(
    private readonly context: SubmissionContext, private readonly options: ReserveOptions, private readonly reserve: Reserve, private readonly address: string,
    private state: ReserveState,
  ) {}

  /** Client.openReserve calls it. A failure closes the storage. */
  static async open(context: SubmissionContext, options: ReserveOptions): Promise<ReserveWallet> {
    const { key, operator, storage } = options;
    try {
      const [reserve, lines] = [{ owner: key.address, operator: encodeAddress(decodeAddress(operator)), voucherKey: key.publicKey }, await storage.readLines()];
      const state = lines.length > 0 ? parseState(lines, context.network.id, reserve) : createState(context.network.id, reserve);
      return new ReserveWallet(context, options, reserve, await computeReserveAddress(reserve), state);
    } catch (error) {
      await storage.close();
      throw error;
    }
  }

  getStatus(): ReserveStatus {
    return { ...this.reserve, address: this.address, available: computeAvailable(this.state), deadline: this.state.deadline };
  }

  /**
   * Pays from wallet until amount is available, and locks the reserve until deadline, in Unix seconds, unless it is locked for longer. The same call
   * tops it up, extends it, and continues after an error. The operator then has to endorse the reserve. The default timeout is a minute.
   */
  async fundReserve(wallet: Wallet, amount: bigint, deadline: number, options: WaitOptions = {}): Promise<ReserveStatus> {
    checkUint64(amount, 1n, "amount");
    if (!Number.isInteger(deadline) || deadline <= Date.now() / 1000 || deadline > MAX_DEADLINE) throw new RangeError(`deadline is ${deadline}, expected Unix seconds from now to ${MAX_DEADLINE}`);
    return runCertifiedCall(this.context, options, async (call) => {
      if (this.state.unclaimed) await this.#readUnusedReserve(call);
      const hasDeposit = await this.#depositAmount(call, wallet, amount);
      if (this.state.unclaimed) await this.#claimReserve(call, hasDeposit);
      if (this.state.deadline < deadline) await this.#extendLock(call, deadline);
      return this.getStatus();
    });
  }

  /** Stores the endorsement that later vouchers carry. They expire at its deadline. */
  async addEndorsement(text: string): Promise<void> {
    const endorsement = parseEndorsement(text);
    if (!(await hasValidEndorsement(this.context.network.id, this.reserve, endorsement))) throw new RangeError("the endorsement is not signed for this reserve on this network");
    await this.#editState((state) => {
      if (endorsement.deadline > state.deadline) throw new RangeError(`the endorsement has the deadline ${endorsement.deadline}, but the reserve has ${state.deadline}`);
      state.endorsement = text.trim();
    });
  }

  /** Returns the text of a voucher for a reader's request, without a connection. A repeated request gets the same voucher. It throws a ReserveError. */
  async signVoucher({ payee, amount, reference: referenceText }: Sale): Promise<string> {
    const reference = encodeHex(decodeHex(referenceText, 16, "reference"));
    if (encodeAddress(decodeAddress(payee)) !== this.reserve.operator) throw new SaleMismatchError(`payee is ${payee}, but the reserve is for ${this.reserve.operator}`);
    if (checkUint64(amount, 1n, "amount") && reference === ZERO_REFERENCE) throw new RangeError("a voucher needs a request with a reference");
    const { number, endorsement } = await this.#editState((state) => {
      const [{ endorsement }, available] = [state, computeAvailable(state)];
      const expiresAt = endorsement ? parseEndorsement(endorsement).deadline : 0;
      if (!endorsement || expiresAt <= Date.now() / 1000) throw new ReserveError("not_endorsed", "the reserve has no endorsement with a deadline in the future");
      const earlier = state.vouchers.find((voucher) => voucher.amount === `${amount}` && voucher.reference === reference && voucher.expires_at === expiresAt);
      if (earlier) return { number: earlier.number, endorsement };
      if (available < amount) throw new ReserveError("exhausted", `${formatAmount(available)} is available, and the request is for ${formatAmount(amount)}`);
      const number = takeNumber(state, expiresAt);
      state.vouchers.push({ number, amount: `${amount}`, expires_at: expiresAt, reference });
      return { number, endorsement };
    });
    return signVoucher(this.context.network.id, this.options.key, endorsement, { payee, number, amount, reference });
  }

  /** Closes the storage after the running writes. Later ones fail. */
  async close(): Promise<void> {
    const lastEdit = this.#lastEdit;
    this.#lastEdit = Promise.reject(new Error("the reserve is closed"));
    await this.#lastEdit.catch(() => lastEdit).then(() => this.options.storage.close(), () => {});
  }

  /** Stores the result of edit after all earlier ones, unless it throws. After a failed write, the next edit replaces whatever that has left. */
  #editState<T>(edit: (state: ReserveState) => T): Promise<T> {
    const previous = this.#lastEdit;
    const edited = previous.then(async () => {
      const state = structuredClone(this.state);
      const result = edit(state);
      await this.options.storage.replaceLines([JSON.stringify(state)]);
      this.state = state;
      return result;
    });
    this.#lastEdit = edited.catch(() => previous);
    this.#lastEdit.catch(() => {}); // It rejects only after close, which the caller gets through edited.
    return edited;
  }

  /** A new storage does not know the numbers of unexpired vouchers, so there must be none. An absent reserve passes, without a proof. */
  async #readUnusedReserve(call: CertifiedCall): Promise<ReserveAccount> {
    const account = await readReserve(call, this.reserve, this.state.checkpoint.number);
    const { nextSequence, deadline, hasCurrentCheckpoint } = account;
    if (nextSequence > 0n && (deadline === 0 || !hasCurrentCheckpoint)) throw new ReserveError("unproven", "the reserve has been used, and no gateway proves its present deadline");
    if (deadline > Date.now() / 1000) throw new ReserveError("locked", `another storage signs the vouchers of the reserve until ${formatTime(deadline)}; use that one`);
    return account;
  }

  /** Precedes the first lock of a storage. It needs a checkpoint that is current, or that holds a deposit of this storage, as the stored one does if hasDeposit. */
  async #claimReserve(call: CertifiedCall, hasDeposit: boolean): Promise<void> {
    const { isVerified, hasCurrentCheckpoint } = await this.#readUnusedReserve(call);
    if (!isVerified || (!hasDeposit && !hasCurrentCheckpoint)) throw new ReserveError("unproven", "no gateway proves the reserve in a recent checkpoint");
    await this.#editState((state) => delete state.unclaimed);
  }

  /** Keeps the reference of a deposit until the stored balance holds it, so the wallet pays it once however often it is repeated. It returns whether it has needed one. */
  async #depositAmount(call: CertifiedCall, wallet: Wallet, amount: bigint): Promise<boolean> {
    await this.#refreshState(call, 0);
    const needsDeposit = computeAvailable(this.state) < amount;
    for (let isPaid = false; !isPaid && computeAvailable(this.state) < amount; ) {
      const [missingAmount, reference] = [amount - computeAvailable(this.state), this.state.deposit_reference];
      const { epoch, isRepeat, payment } = await sendTransfer(call, wallet, this.address, missingAmount, reference);
      await this.#refreshState(call, epoch);
      await this.#editState((state) => void (state.deposit_reference === reference && (state.deposit_reference = createReference())));
      isPaid = !isRepeat && payment.amount >= missingAmount; // Otherwise it is the deposit of an earlier call.
    }
    return needsDeposit;
  }

  async #extendLock(call: CertifiedCall, deadline: number): Promise<void> {
    const { epoch } = await call.submitUntilPaid((lastEpoch) => signLock(this.context.network.id, this.options.key, this.reserve, 1n, deadline, lastEpoch));
    const register = await call.readExistingAccount(await computeRegisterAddress(this.address, DEADLINE_REGISTER), epoch);
    await this.#editState((state) => void (state.deadline = Math.max(state.deadline, Number(register.nextSequence))));
  }

  /** Reads the registers before the balance, so that it forgets no voucher whose capture the balance lacks. depositEpoch is that of a final deposit, or 0. */
  async #refreshState(call: CertifiedCall, depositEpoch: number): Promise<void> {
    let minCheckpoint = Math.max(depositEpoch, this.state.checkpoint.number);
    const [mustExist, registers] = [minCheckpoint > 0, new Map<number, bigint>()];
    for (const index of new Set([DEADLINE_REGISTER, ...this.state.vouchers.map(({ number }) => getRegisterIndex(number))])) {
      const { nextSequence, checkpoint } = await call.readAccount(await computeRegisterAddress(this.address, index), minCheckpoint);
      registers.set(index, nextSequence);
      minCheckpoint = Math.max(minCheckpoint, checkpoint?.number ?? 0);
    }
    const { balance, checkpoint } = await (mustExist ? call.readExistingAccount(this.address, minCheckpoint) : call.readAccount(this.address, minCheckpoint));
    await this.#editState((state) => {
      if (!checkpoint || checkpoint.number < state.checkpoint.number) return;
      state.checkpoint = { number: checkpoint.number, cutoff: new Date(checkpoint.cutoffMillis).toISOString() };
      [state.balance, state.deadline] = [`${balance}`, state.unclaimed ? 0 : Math.max(state.deadline, Number(registers.get(DEADLINE_REGISTER)))];
      state.vouchers = state.vouchers.filter(({ number, expires_at }) => !hasPassed(state, expires_at) && isCapturable({ number, expiresAt: expires_at }, registers.get(getRegisterIndex(number)) ?? 0n));
    });
  }
}
