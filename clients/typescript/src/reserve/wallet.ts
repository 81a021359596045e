// The owner's side of one reserve. client/reserve_file.go does the same.
import { decodeAddress, encodeAddress } from "../address.js";
import { decodeHex, encodeHex } from "../bytes.js";
import { runCertifiedCall } from "../certified_call.js";
import type { WaitOptions } from "../client.js";
import { SaleMismatchError } from "../errors.js";
import { type Key, type Sale, ZERO_REFERENCE } from "../payment.js";
import type { SubmissionContext } from "../submission.js";
import { checkUint64, formatAmount } from "../values.js";
import { MAX_DEADLINE, type Reserve, computeReserveAddress, hasValidEndorsement, parseEndorsement, signVoucher } from "../voucher.js";
import type { WalletStorage } from "../wallet/storage.js";
import type { Wallet } from "../wallet/wallet.js";
import { ReserveError } from "./account.js";
import { formatObject } from "./checksum.js";
import { ReserveOpening, type ReserveStore } from "./opening.js";
import { dropLostHistory } from "./restore.js";
import { type ReserveState, computeAvailable, createState, findEndorsement, parseState, replaceEndorsement, takeNumber } from "./state.js";

export interface ReserveOptions {
  /** The owner's key, which signs the vouchers. */
  key: Key;
  operator: string;
  /** Records each voucher, so that no number is signed twice. Keep exactly one copy: without a connection, an older one cannot tell its age. */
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
   * tops it up, extends it, and continues after any error. The operator then has to endorse the reserve. The default timeout is a minute.
   * Vouchers that are signed during the call are spent from amount.
   * It throws the ReserveError "locked" if the ledger shows another storage of the reserve, or a later copy of this one, which then signs nothing until that deadline.
   */
  async fundReserve(wallet: Wallet, amount: bigint, deadline: number, options: WaitOptions = {}): Promise<ReserveStatus> {
    checkUint64(amount, 1n, "amount");
    const store: ReserveStore = { key: this.options.key, reserve: this.reserve, address: this.address, getState: () => this.state, editState: (edit) => this.#editState(edit) };
    return runCertifiedCall(this.context, options, async (call) => {
      const opening = new ReserveOpening(call, store, wallet, amount, deadline);
      await dropLostHistory(call, store);
      for (let ended: object | undefined = {}; ended; ended = await opening.runStep(ended)) {
        if (!Number.isInteger(deadline) || deadline <= Date.now() / 1000 || deadline > MAX_DEADLINE) throw new RangeError(`deadline is ${deadline}, expected Unix seconds from now to ${MAX_DEADLINE}`);
      }
      return this.getStatus();
    });
  }

  /** Stores the endorsement that later vouchers carry. They expire at its deadline. */
  async addEndorsement(text: string): Promise<void> {
    const endorsement = parseEndorsement(text);
    if (!(await hasValidEndorsement(this.context.network.id, this.reserve, endorsement))) throw new RangeError("the endorsement is not signed for this reserve on this network");
    await this.#editState((state) => {
      if (endorsement.deadline > state.deadline) throw new RangeError(`the endorsement has the deadline ${endorsement.deadline}, but this storage has locked the reserve until ${state.deadline}; fund it first`);
      replaceEndorsement(state, text.trim());
    });
  }

  /** Returns the text of a voucher for a reader's request, without a connection. A repeated request gets the same voucher, also after a top-up. It throws a ReserveError, or a RangeError for a reusable request. */
  async signVoucher({ payee, amount, reference: referenceText, isReusable }: Sale): Promise<string> {
    if (isReusable) throw new RangeError("the request is reusable, so every ride would get the same voucher; a voucher needs a request with a new random reference");
    const reference = encodeHex(decodeHex(referenceText, 16, "reference"));
    if (encodeAddress(decodeAddress(payee)) !== this.reserve.operator) throw new SaleMismatchError(`payee is ${payee}, but the reserve is for ${this.reserve.operator}`);
    if (checkUint64(amount, 1n, "amount") && reference === ZERO_REFERENCE) throw new RangeError("a voucher needs a request with a reference");
    const { number, endorsement } = await this.#editState((state) => {
      const earlier = state.vouchers.find((voucher) => voucher.amount === `${amount}` && voucher.reference === reference);
      const [endorsement, available] = [earlier ? findEndorsement(state, earlier.expires_at) : state.endorsement, computeAvailable(state)];
      if (earlier && endorsement) return { number: earlier.number, endorsement };
      // The first format has kept only one endorsement.
      if (earlier) throw new ReserveError("not_endorsed", `the request has the voucher number ${earlier.number}, whose endorsement the storage has not kept`);
      const expiresAt = endorsement ? parseEndorsement(endorsement).deadline : 0;
      if (!endorsement || expiresAt <= Date.now() / 1000) throw new ReserveError("not_endorsed", "the reserve has no endorsement with a deadline in the future");
      if (available < amount) throw new ReserveError("exhausted", `${formatAmount(available)} is available, and the request is for ${formatAmount(amount)}`);
      const number = takeNumber(state, expiresAt);
      state.vouchers.push({ number, amount: `${amount}`, expires_at: expiresAt, reference });
      if (state.lock) state.lock.max_sequence = `${BigInt(state.lock.max_sequence) + 1n}`;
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
      await this.options.storage.replaceLines([formatObject(state)]);
      this.state = state;
      return result;
    });
    this.#lastEdit = edited.catch(() => previous);
    this.#lastEdit.catch(() => {}); // It rejects only after close, which the caller gets through edited.
    return edited;
  }
}
