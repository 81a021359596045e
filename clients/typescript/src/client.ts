import { type Account, queryAccount, queryCertifiedAccount, queryUnverifiedAccount } from "./account.js";
import { decodeAddress, encodeAddress } from "./address.js";
import { Attestors } from "./attestors.js";
import { type BatchEntry, type BatchOptions, submitBatch } from "./batch.js";
import { beginSale } from "./begin_sale.js";
import { type Bytes, decodeHex, encodeHex } from "./bytes.js";
import { runCertifiedCall } from "./certified_call.js";
import { CertifiedRoots, CheckpointReader } from "./checkpoint.js";
import { OutcomeUnknownError } from "./errors.js";
import type { Fare } from "./fare_reader.js";
import type { Checkpoint } from "./header.js";
import { ArchiveReader, MAX_HISTORY_COUNT } from "./history.js";
import { type FollowOptions, followHistory } from "./history_follower.js";
import type { History } from "./history_proof.js";
import { runWithTimeout } from "./http.js";
import type { Network } from "./network.js";
import { type Key, type Sale, type SignedPayment, checkSale, computePaymentId } from "./payment.js";
import { LinkMeter, MAX_SMALL_VALIDATOR_COUNT } from "./slow_link.js";
import { NetworkCheck, queryReceipt } from "./query.js";
import { MAX_LIFETIME_EPOCHS, MAX_RANGED_LIFETIME_SECONDS, computeLastEpoch } from "./ranged.js";
import { Ranking } from "./ranking.js";
import type { ReadAccess } from "./read_access.js";
import type { Receipt } from "./receipt.js";
import { type Refund, type RefundService, describeRefund, postRefund } from "./refund.js";
import { awaitRequestClosed, checkUnpaid } from "./renewal.js";
import type { PaymentRequest } from "./request.js";
import { type ReserveAccount, endorseReserve, readReserve, releaseReserve } from "./reserve/account.js";
import { CAPTURE_TIMEOUT_MILLIS, type Capture, type DepotOptions, captureFares } from "./reserve/depot.js";
import { type ReserveOptions, ReserveWallet } from "./reserve/wallet.js";
import type { SaleStart } from "./sale_start.js";
import { DEFAULT_TIMEOUT_MILLIS, type Result, Submission, type SubmissionContext, type SubmitOptions } from "./submission.js";
import { Updater, fetchUpdates } from "./updates.js";
import { type CancelAuthority, formatAuthorizedVoid } from "./void.js";
import type { Reserve } from "./voucher.js";
import { type PartialPaymentList, SaleWait, type WaitHistory, type WatchOptions } from "./wait.js";
import { Collector } from "./wait_collector.js";
import { ClaimVerifier, type ReceivedPayment, SLICE_MILLIS, SaleReader } from "./wait_request.js";
import { Wallet, type WalletOptions } from "./wallet/wallet.js";

export interface ClientOptions {
  network: Network;
  /** Base URLs of validators, in order of preference. */
  gateways: readonly string[];
  /** Accepts outcomes without evidence, so any listed gateway can forge one. Set it only if you operate all of them. */
  trustGateways?: boolean;
}

export type WaitOptions = Pick<SubmitOptions, "timeoutMillis" | "signal">;

/** Submits payments through gateways that may stall or lie. Keep one, because it learns which gateways are good. */
export class Client {
  readonly #context: SubmissionContext;
  readonly #waitHistory: WaitHistory = { collector: new Collector(), proofQueues: new Map() };

  constructor({ network, gateways, trustGateways }: ClientOptions) {
    if (gateways.length === 0 || !gateways.every((gateway) => /^https?:\/\/[^/?#][^?#]*$/.test(gateway))) {
      throw new RangeError("gateways must hold at least one base URL such as https://gateway.example:8443");
    }
    network.checkThresholds();
    const ranking = new Ranking([...new Set(gateways.map((gateway) => gateway.replace(/\/+$/, "")))]);
    const link = new LinkMeter(() => trustGateways !== true && network.validatorCount > MAX_SMALL_VALIDATOR_COUNT);
    const updater = new Updater(network, link);
    const attestors = new Attestors(updater, link, trustGateways === true, (signal) => this.#createReader({ signal }).getHeader(undefined, () => network.acceptsAttestations()));
    const roots = new CertifiedRoots(network, updater);
    this.#context = { network, link, updater, attestors, networkCheck: new NetworkCheck(network.id, link), ranking, roots, trustGateways: trustGateways === true };
  }

  /**
   * Resolves only if the payment matches sale and is verified as paid. It throws a SaleMismatchError, a RepeatError, an
   * OutcomeUnknownError, or a RefusedError, which is irrevocable. Submitting one payment again debits it once.
   */
  async submitPayment(signed: SignedPayment, sale: Sale, options: SubmitOptions = {}): Promise<Result> {
    checkSale(signed, sale);
    const paymentId = await computePaymentId(this.#context.network.id, signed);
    return new Submission(this.#context, signed, paymentId, sale, options).awaitResult();
  }

  /** Returns the wallet of options.key, which stores its payments in options.storage. It sends no request. */
  openWallet(options: WalletOptions): Promise<Wallet> {
    return Wallet.open(this.#context, options);
  }

  /** Returns the owner's side of the reserve of options.key for options.operator. It sends no request. */
  openReserve(options: ReserveOptions): Promise<ReserveWallet> {
    return ReserveWallet.open(this.#context, options);
  }

  /** Returns the proven balance and deadline of a reserve. Zero values have no proof. The default timeout of this call and the next two is a minute. */
  getReserve(reserve: Reserve, options: WaitOptions = {}): Promise<ReserveAccount> {
    return runCertifiedCall(this.#context, options, (call) => readReserve(call, reserve));
  }

  /** Signs with key what certified checkpoints prove about a reserve. The readers of the operator must trust that key. It throws a ReserveError. */
  endorseReserve(key: Key, reserve: Reserve, options: WaitOptions = {}): Promise<string> {
    return runCertifiedCall(this.#context, options, (call) => endorseReserve(call, key, reserve));
  }

  /** Pays the balance of a reserve back to its owner, whose key is key. It ends like submitPayment, or with a ReserveError. */
  releaseReserve(key: Key, reserve: Reserve, options: WaitOptions = {}): Promise<Result & { payment: SignedPayment }> {
    return runCertifiedCall(this.#context, options, (call) => releaseReserve(call, key, reserve));
  }

  /**
   * Captures the vouchers of fares, which can come from any readers, in any order and any number of times. It returns one result for each voucher,
   * and one for each second exit or malformed fare. A loss takes about 20 s, and the default timeout is 10 minutes. It throws only for a malformed journal.
   */
  captureFares(fares: readonly Fare[], { timeoutMillis = CAPTURE_TIMEOUT_MILLIS, signal, ...depot }: DepotOptions & WaitOptions): Promise<Capture[]> {
    return runCertifiedCall(this.#context, { timeoutMillis, signal }, (call) => captureFares(call, depot, fares));
  }

  /**
   * Is submitPayment for any number of payments, in any order, and resolves like Promise.allSettled. Up to 64 share a request,
   * which gets options.timeoutMillis. A payment that fails affects only the later sequence numbers of its payer.
   * An unfunded payment is refused only once the entries that pay its payer have their results; of two that wait for each other, the first is.
   */
  submitBatch(entries: readonly BatchEntry[], options: BatchOptions = {}): Promise<PromiseSettledResult<Result>[]> {
    return submitBatch(this.#context, entries, options, (address, signal) => this.#readLeastBalance(address, signal));
  }

  /** Returns the lower one of the claimed present balance and that of a recent checkpoint, or 0. It waits for no checkpoint. */
  async #readLeastBalance(address: string, signal: AbortSignal): Promise<bigint> {
    const { balance } = await this.getUnverifiedAccount(address, { signal });
    if (this.#context.trustGateways) return balance;
    const certified = await this.getCertifiedAccount(address, { signal });
    return !certified.hasCurrentCheckpoint ? 0n : certified.balance < balance ? certified.balance : balance;
  }

  /**
   * Makes the network refuse a payment unless it is final first, and ends like submitPayment: a RefusedError means
   * that it is cancelled, and a result that it is paid. After an OutcomeUnknownError, call it again.
   * With options.sale, it throws a SaleMismatchError for a payment of another sale.
   */
  async cancelPayment(signed: SignedPayment, authority: CancelAuthority, options: WaitOptions & { sale?: Sale; start?: SaleStart } = {}): Promise<Result> {
    if ("sale" in options) checkSale(signed, options.sale!);
    const paymentId = await computePaymentId(this.#context.network.id, signed);
    const voidBody = await formatAuthorizedVoid(signed, paymentId, authority);
    return new Submission(this.#context, signed, paymentId, options.sale ?? signed, options, voidBody).awaitResult();
  }

  /**
   * Has service pay a refund, and verifies that payment at the gateways. It ends like submitPayment, or with a RefundDeclinedError. After an
   * OutcomeUnknownError, call it again: a repeat pays nothing. A repeat that the gateways have forgotten is the service's claim, and lacks isVerified.
   */
  async requestRefund(service: RefundService, refund: Refund, { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal }: WaitOptions = {}): Promise<ReceivedPayment> {
    const [expected, endMillis] = [await describeRefund(this.#context.network.id, refund), performance.now() + timeoutMillis];
    const { payment, repeat } = await runWithTimeout(timeoutMillis, signal, (postSignal) => postRefund(service, refund, expected, postSignal));
    const options = { signal, timeoutMillis: Math.min(endMillis - performance.now(), repeat ? SLICE_MILLIS : Infinity) };
    const result = await this.submitPayment(payment, expected, options).catch((error) => {
      if (!repeat || !(error instanceof OutcomeUnknownError)) throw error;
      return { paymentId: error.paymentId, status: "final", epoch: repeat.epoch, gateway: service.url, isVerified: false } as const;
    });
    // Every refund precedes its verification, so only the service can tell a repeat.
    return { ...result, payment, isRepeat: repeat !== undefined, isRepeatVerified: false, paidAtMillis: repeat?.paidAtMillis };
  }

  /**
   * Returns the lastEpoch for a request that is made now and expires after lifetimeSeconds, or undefined if that is over 6 minutes.
   * With it, the ledger settles the request once for each payer.
   */
  async computeLastEpoch(lifetimeSeconds: number, options: WaitOptions = {}): Promise<number | undefined> {
    if (typeof lifetimeSeconds !== "number" || !(lifetimeSeconds >= 0)) throw new RangeError("lifetimeSeconds must be a number of at least 0");
    return lifetimeSeconds > MAX_RANGED_LIFETIME_SECONDS ? undefined : computeLastEpoch((await this.getLatestCheckpoint(options)).number, lifetimeSeconds);
  }

  /**
   * Returns previous with a new expiry and, if it has one, a new lastEpoch. Another device of the payer would pay that too. So it waits until no checkpoint
   * can add a payment of previous, about 8 s after its expiry, and fails unless every gateway has searched all that can hold one. It throws a RequestPaidError.
   */
  async renewRequest(previous: PaymentRequest, lifetimeSeconds: number, options: WaitOptions = {}): Promise<PaymentRequest> {
    const { expiresAt, lastEpoch } = previous;
    if (typeof lifetimeSeconds !== "number" || !(lifetimeSeconds >= 0) || (lastEpoch !== undefined && lifetimeSeconds > MAX_RANGED_LIFETIME_SECONDS)) {
      throw new RangeError(`lifetimeSeconds must be a number of at least 0, and at most ${MAX_RANGED_LIFETIME_SECONDS} for a request with lastEpoch`);
    }
    if (!(expiresAt > 0) || previous.isReusable) throw new RangeError("the request has no expiresAt, so it stays payable and needs no renewal");
    const number = await awaitRequestClosed(this.#createReader(options), expiresAt);
    await this.checkUnpaid(previous, number, options);
    return { ...previous, expiresAt: Math.floor(Date.now() / 1000 + lifetimeSeconds) + 1, ...(lastEpoch !== undefined && { lastEpoch: computeLastEpoch(number, lifetimeSeconds) }) };
  }

  /** Resolves if no gateway lists a payment of sale. With a lastEpoch, each must have searched all its epochs up to checkpoint. It throws a RequestPaidError. */
  async checkUnpaid(sale: Sale, checkpoint: number, { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal }: WaitOptions = {}): Promise<void> {
    const [reader, verifier, { lastEpoch }] = [new SaleReader(this.#context, sale), new ClaimVerifier(this.#context, this.#waitHistory.proofQueues, sale), sale];
    const payable = lastEpoch === undefined ? undefined : { first: Math.max(lastEpoch - MAX_LIFETIME_EPOCHS, 1), last: Math.min(checkpoint, lastEpoch) };
    await runWithTimeout(timeoutMillis, signal, (querySignal) => checkUnpaid(this.#context.ranking.gateways, reader, verifier, payable, querySignal));
  }

  /**
   * Begins one sale of a request that is used repeatedly, such as a printed code. Call it before the customer pays, and pass the result as the option start.
   * It takes up to three epochs, so call it as soon as the previous sale ends. The default timeout is twice that of other calls.
   */
  async beginSale(options: WaitOptions = {}): Promise<SaleStart> {
    return beginSale(this.#context, this.#createReader({ ...options, timeoutMillis: options.timeoutMillis ?? 2 * DEFAULT_TIMEOUT_MILLIS }));
  }

  /**
   * Resolves as soon as a payment of sale is verified as final, whoever has submitted it, with any others of the same answer. A gateway can
   * leave some out, so use watchPayments to learn of a second payment. The wait can start minutes after the payment. It throws a NoPaymentError.
   */
  async waitForPayments(sale: Sale, options: WatchOptions = {}): Promise<PartialPaymentList> {
    return new SaleWait(this.#context, this.#waitHistory, sale, options).awaitPayments();
  }

  /** Is like waitForPayments, but passes each payment to onPayment at once, and goes on until the timeout, the abort or 16 payments. */
  async watchPayments(sale: Sale, onPayment: (received: ReceivedPayment) => void, options: WatchOptions = {}): Promise<PartialPaymentList> {
    return new SaleWait(this.#context, this.#waitHistory, sale, options, onPayment).awaitPayments();
  }

  /** Waits for the verified receipt of a final payment, which exists a few seconds after finality. It throws an OutcomeUnknownError. */
  async fetchReceipt(paymentId: string, options: WaitOptions = {}): Promise<Receipt> {
    return (await this.#awaitReceipt(paymentId, options)).receipt;
  }

  /** Resolves if a receipt proves that the payment is final. A refusal has no proof by ID, so all else is an OutcomeUnknownError. */
  async lookUpPayment(paymentId: string, options: WaitOptions = {}): Promise<Result> {
    const { receipt, gateway } = await this.#awaitReceipt(paymentId, options);
    return { paymentId: receipt.payment_id, status: "final", epoch: receipt.epoch, gateway, isVerified: true, isRepeat: false, isRepeatVerified: false };
  }

  /**
   * Returns the proven account. One gateway suffices. If that claims payments that no certified checkpoint holds yet, it waits
   * for their checkpoint, which takes up to about 6 s. With trustGateways it is getUnverifiedAccount. It throws an AggregateError.
   */
  async getAccount(address: string, timeoutMillis = DEFAULT_TIMEOUT_MILLIS): Promise<Account> {
    if (this.#context.trustGateways) return this.getUnverifiedAccount(address, { timeoutMillis });
    return queryAccount(this.#createReader({ timeoutMillis }), encodeAddress(decodeAddress(address)));
  }

  /** Returns the account in the newest certified checkpoint, which is about 4 to 6 s old. It waits until that is at least minCheckpoint, such as the epoch of a result. */
  async getCertifiedAccount(address: string, { minCheckpoint = 0, ...options }: WaitOptions & { minCheckpoint?: number } = {}): Promise<Account> {
    if (!Number.isSafeInteger(minCheckpoint) || minCheckpoint < 0) throw new RangeError("minCheckpoint must be an integer of at least 0");
    return queryCertifiedAccount(this.#createReader(options), encodeAddress(decodeAddress(address)), minCheckpoint);
  }

  /** Returns the first gateway's claim of the current account. An honest one counts every payment that was final 1 s earlier. */
  async getUnverifiedAccount(address: string, options: WaitOptions = {}): Promise<Account> {
    return queryUnverifiedAccount(this.#createReader(options), this.#context.networkCheck, encodeAddress(decodeAddress(address)));
  }

  /**
   * Returns about count of the newest payments up to lastCheckpoint, the newest first, from a gateway in archive mode. It proves that none is missing.
   * It returns whole checkpoints, so pass opening.checkpoint for the next page, until that is 0. It throws an AggregateError.
   */
  async listPayments(access: ReadAccess, { lastCheckpoint, count = 20, ...options }: WaitOptions & { lastCheckpoint?: number; count?: number } = {}): Promise<History> {
    if (!Number.isInteger(count) || count < 1 || count > MAX_HISTORY_COUNT) throw new RangeError(`count must be an integer from 1 to ${MAX_HISTORY_COUNT}`);
    if (lastCheckpoint !== undefined && !(Number.isSafeInteger(lastCheckpoint) && lastCheckpoint >= 1)) throw new RangeError("lastCheckpoint must be an integer of at least 1");
    return this.#createReader(options).queryGateways(async (gateway, signal) => (
      { value: await new ArchiveReader(this.#context.updater, gateway, access, signal).listNewest(lastCheckpoint, count), rank: Infinity }));
  }

  /**
   * Passes onHistory the payments after afterCheckpoint, oldest first and each once, and awaits its result. Store closing.checkpoint with their
   * effects, and resume from it. It uses the archives in turn, outlasts their outages, and resolves when signal aborts. It throws the
   * error of onHistory, a HistoryReplacedError, or an AggregateError. That is if each gateway has refused the request or sent a false proof twice in a row,
   * or if an archive has denied the access twice in a row and no gateway has accepted it since. After a restart, pass the stored closing.snapshotRoot in options.
   */
  async followPayments(access: ReadAccess, afterCheckpoint: number, onHistory: (history: History) => unknown, options: FollowOptions = {}): Promise<void> {
    if (!Number.isSafeInteger(afterCheckpoint) || afterCheckpoint < 0) throw new RangeError("afterCheckpoint must be an integer of at least 0");
    if (options.snapshotRoot !== undefined && !/^[0-9a-f]{64}$/.test(options.snapshotRoot)) throw new RangeError("snapshotRoot must be 64 lowercase hexadecimal digits");
    return followHistory(this.#context.updater, [...this.#context.ranking.gateways], access, afterCheckpoint, onHistory, options);
  }

  /** Returns the newest certified checkpoint, verified. */
  async getLatestCheckpoint(options: WaitOptions = {}): Promise<Checkpoint> {
    return (await this.#createReader(options).getHeader()).checkpoint;
  }

  /**
   * Returns the proofs that lead from the genesis to at least the configuration of the network, or none if that is the genesis.
   * Keep them with a receipt: a verifier that has only the genesis passes each to Network.applyUpdate first. It throws an AggregateError.
   */
  async fetchUpdates(options: WaitOptions = {}): Promise<Bytes[]> {
    return this.#createReader(options).queryGateways(async (gateway, signal) => ({ value: await fetchUpdates(this.#context.network.chain, gateway, signal), rank: Infinity }));
  }

  #createReader({ timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal }: WaitOptions): CheckpointReader {
    return new CheckpointReader(this.#context.roots, this.#context.ranking.gateways, timeoutMillis, signal);
  }

  async #awaitReceipt(paymentId: string, { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal }: WaitOptions) {
    const { updater, networkCheck, ranking } = this.#context;
    const id = encodeHex(decodeHex(paymentId, 32, "paymentId"));
    const verdict = await runWithTimeout(timeoutMillis, signal, (querySignal) => queryReceipt(ranking.gateways, networkCheck, updater, id, querySignal));
    if ("failure" in verdict) throw new OutcomeUnknownError(id, verdict.failure);
    return verdict;
  }
}
