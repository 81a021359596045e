import { decodeAddress, encodeAddress } from "../address.js";
import { decodeHex, encodeHex } from "../bytes.js";
import { runCertifiedCall } from "../certified_call.js";
import type { WaitOptions } from "../client.js";
import { OutcomeUnknownError, RefusedError } from "../errors.js";
import { KEY_RECORD_TYPES, createKeyRecord, setRecoveryAccount } from "../key_records.js";
import { type Key, type SignedPayment, acceptsAmount } from "../payment.js";
import { checkLastEpoch } from "../ranged.js";
import type { PaymentRequest } from "../request.js";
import type { Result, SubmissionContext } from "../submission.js";
import { checkExpiry, checkUint64 } from "../values.js";
import type { Reply, StartCall, StartPurchase } from "./events.js";
import { describeFailure } from "./failures.js";
import { WalletHost } from "./host.js";
import { Machine } from "./machine.js";
import { type PaymentRecord, getStatus, getSaleKey, isVerifiedPaid } from "./record.js";
import { type Settlement, WalletRequests } from "./requests.js";
import { type WalletStorage, formatHeader, parseLines } from "./storage.js";

const MIN_RETENTION_MILLIS = 31 * 24 * 3600_000;
/** Bounds the time for which a payment with a distant last epoch, which no void can cancel yet, stays chargeable. */
const MAX_RANGED_EXPIRY_HOURS = 27;

export interface WalletOptions {
  key: Key;
  storage: WalletStorage;
  /** How long after a payment's expiry the wallet recognizes its request. The default and minimum is 31 days. */
  retentionMillis?: number;
  /** Keeps the wallet from cancelling or replacing a result of signPayment. Set it if shops hold such payments for a while. */
  keepSigned?: boolean;
  /** Is asked if another wallet can have paid a request without lastEpoch, or one with minAmount whose payments no gateway lists. true means that it is unpaid. Otherwise the code is "confirmation_required". */
  confirmUnpaid?(request: PaymentRequest): boolean | Promise<boolean>;
  /** Is asked if signPayment can neither cancel earlier results nor learn their outcomes. true means that their shops have accepted them all. */
  confirmSubmitted?(earlier: SignedPayment[]): boolean | Promise<boolean>;
  /** Receives the outcomes of the payments that the wallet has resubmitted or cancelled on its own. */
  onSettle?(settlement: Settlement): void;
}

function normalizeRequest(request: PaymentRequest): PaymentRequest {
  const { amount, expiresAt = 0, lastEpoch } = request;
  if (!acceptsAmount(request, checkUint64(amount, 1n, "amount"))) throw new RangeError(`amount is ${amount}, expected the payer's choice of at least ${request.minAmount}`);
  if (expiresAt !== 0) checkExpiry(expiresAt);
  if (lastEpoch !== undefined && checkLastEpoch(lastEpoch) && (expiresAt === 0 || expiresAt > Date.now() / 1000 + MAX_RANGED_EXPIRY_HOURS * 3600)) {
    throw new RangeError(`a request with lastEpoch needs an expiresAt that is at most ${MAX_RANGED_EXPIRY_HOURS} hours ahead of this device's clock`);
  }
  return { ...request, expiresAt, payee: encodeAddress(decodeAddress(request.payee)), reference: encodeHex(decodeHex(request.reference, 16, "reference")) };
}

/** Signs and sends the payments of one account, by the rules of the Go wallet. Each is durable before it leaves the process. Calls can be concurrent. */
export class Wallet {
  private constructor(private readonly context: SubmissionContext, private readonly host: WalletHost, private readonly options: WalletOptions) {}

  get address(): string {
    return this.options.key.address;
  }

  /** Client.openWallet calls it. A failure closes the storage. */
  static async open(context: SubmissionContext, options: WalletOptions): Promise<Wallet> {
    const { key, storage, retentionMillis = 0, keepSigned } = options;
    try {
      const [header, lines] = [formatHeader(context.network.id, key.address), [...(await storage.readLines())]];
      if (lines.length === 0) await storage.appendLines([(lines[0] = header)]);
      if (lines[0] === formatHeader(context.network.id, key.address, 1)) await storage.replaceLines(lines.fill(header, 0, 1));
      const config = { networkId: context.network.id, key, retentionMillis: Math.max(retentionMillis || 0, MIN_RETENTION_MILLIS), keepsSigned: keepSigned === true, trustsGateways: context.trustGateways };
      return new Wallet(context, new WalletHost(new Machine(config, parseLines(lines, header)), storage, new WalletRequests(context, key), lines.length, options.onSettle), options);
    } catch (error) {
      await storage.close();
      throw error;
    }
  }

  /**
   * Pays request, and ends like Client.submitPayment, or with a WalletDeclinedError if it has signed nothing. It pays a request with a
   * reference or a lastEpoch at most once: after an OutcomeUnknownError or a crash, repeat the call. An expiresAt of 0 selects a minute.
   */
  async sendPayment(request: PaymentRequest, options: WaitOptions = {}): Promise<Result & { payment: SignedPayment }> {
    const { reply, settlements } = await this.#runPurchase(request, false, options);
    const record = reply.record!;
    const result = this.#describeRecord(record, settlements[0]);
    const isRepeat = result.isRepeat || reply.isRepeat === true;
    const isRepeatVerified = result.isRepeatVerified || (reply.isRepeat === true && record.isVerified === true);
    return { ...result, payment: record.signed, isRepeat, isRepeatVerified, paidAtMillis: isRepeat ? record.paidAtMillis : undefined };
  }

  /**
   * Records and returns the payment of request without submitting it, so that the shop's terminal can. Unless keepSigned is set, it cancels
   * or replaces the earlier results that no shop has submitted. For a paid request, it returns the first payment. It throws like sendPayment.
   */
  async signPayment(request: PaymentRequest, options: WaitOptions = {}): Promise<SignedPayment> {
    const { reply, settlements } = await this.#runPurchase(request, true, options);
    const record = reply.record!;
    if (record.state !== "pending") this.#describeRecord(record, settlements[0]);
    if (!(await this.host.syncWrites())) throw new OutcomeUnknownError(record.paymentId, `a write has failed, and can have stored it as pending: ${this.host.writeError}`);
    return record.signed;
  }

  /** Returns the payments whose outcome the wallet does not know, by sequence number. */
  listPending(): { paymentId: string; payment: SignedPayment }[] {
    return this.host.machine.listPending().map(({ record }) => ({ paymentId: record.paymentId, payment: record.signed }));
  }

  /** Submits every pending payment again, including the results of signPayment, or continues its cancellation. */
  async resumePayments(options: WaitOptions = {}): Promise<Settlement[]> {
    return (await this.#runCall((call) => ({ type: "resume", call }), options)).settlements;
  }

  /** Cancels pending payments. A RefusedError in a settlement means cancelled. The wallet never signs their requests again. */
  async cancelPayments(paymentIds: readonly string[], options: WaitOptions = {}): Promise<Settlement[]> {
    return (await this.#runCall((call) => ({ type: "cancel", call, ids: [...paymentIds] }), options)).settlements;
  }

  /** Stops resubmitting a payment whose outcome no gateway can tell, once a certified account shows that it cannot apply. It may be final. */
  async discardPayment(paymentId: string, options: WaitOptions = {}): Promise<void> {
    await this.#runCall((call) => ({ type: "discard", call, id: paymentId }), options);
  }

  /**
   * Names the account that can replace the key of account. The wallet is that of account the first time, and then that of the present recovery account.
   * It pays the minimum first deposit, and tops recovery up to as much. It ends like sendPayment once the record is in effect, or with a KeyRecordedError or a RecoveryUnfundedError.
   */
  async setRecoveryAccount(account: string, recovery: string, options: WaitOptions = {}): Promise<Result> {
    return runCertifiedCall(this.context, options, (call) => setRecoveryAccount(call, this, encodeAddress(decodeAddress(account)), encodeAddress(decodeAddress(recovery))));
  }

  /**
   * Makes publicKey the only key that signs for account. The wallet is that of the recovery account. It ends like setRecoveryAccount, once the old key
   * can spend no more. Store the new key first, and sign with Key.withAccount from then on. The default timeout of both calls is a minute.
   */
  async replaceKey(account: string, publicKey: string, options: WaitOptions = {}): Promise<Result> {
    return runCertifiedCall(this.context, options, (call) => createKeyRecord(call, this, KEY_RECORD_TYPES.signer, encodeAddress(decodeAddress(account)), encodeAddress(decodeAddress(publicKey))));
  }

  /** @internal Is sendPayment for a key command. */
  sendKeyTransfer(request: PaymentRequest, options: WaitOptions): Promise<Result> {
    this.host.requests.keyTransfers.add(getSaleKey(request));
    return this.sendPayment(request, options);
  }

  /** @internal Returns the latest payment of request. */
  findRecord(request: PaymentRequest): PaymentRecord | undefined {
    return this.host.machine.sales.get(getSaleKey(request))?.record;
  }

  /** @internal Is findRecord, but first compares a paid record with the ledger. */
  async compareRecord(request: PaymentRequest, options: WaitOptions): Promise<PaymentRecord | undefined> {
    const record = this.findRecord(request);
    if (!record || !isVerifiedPaid(record)) return record;
    await this.#runCall((call) => ({ type: "comparison", call, record }), options);
    await this.host.compareOutcome(record, options.signal);
    return this.findRecord(request);
  }

  /** Waits a few seconds at most for the outcomes of earlier payments that purchases obtain in the background. */
  async waitUntilIdle(options: WaitOptions = {}): Promise<void> {
    await this.#runCall((call) => ({ type: "idleWait", call }), options);
  }

  /** Interrupts all calls, whose payments stay pending, and closes the storage. */
  close(): Promise<void> {
    return this.host.close();
  }

  async #runCall(createEvent: (call: number) => StartCall, { timeoutMillis, signal }: WaitOptions, isConfirmed?: (reply: Reply) => Promise<boolean>) {
    for (;;) {
      if (signal?.aborted) throw describeFailure("interrupted", {}, undefined);
      const ended = await this.host.runCall(createEvent, timeoutMillis, signal);
      if (!ended.reply.failure) return ended;
      if (!(await isConfirmed?.(ended.reply))) throw describeFailure(ended.reply.failure, ended.reply, this.host.writeError, this.host.requests.gatewayFailures);
    }
  }

  async #runPurchase(request: PaymentRequest, isHandOver: boolean, options: WaitOptions) {
    const fenceReference = encodeHex(crypto.getRandomValues(new Uint8Array(16)));
    let purchase: Omit<StartPurchase, "call" | "nonce"> = { type: "purchase", request: normalizeRequest(request), fenceReference, isHandOver, isConfirmedUnpaid: false, confirmedSubmitted: [] };
    await this.compareRecord(purchase.request, options);
    return this.#runCall((call) => ({ ...purchase, call, nonce: crypto.getRandomValues(new Uint16Array(1))[0]! }), options, async ({ failure, uncancelled = [] }) => {
      if ((failure === "unconfirmed" || failure === "amountUnconfirmed" || failure === "renewalUnconfirmed") && (await this.options.confirmUnpaid?.(request)) === true) purchase = { ...purchase, isConfirmedUnpaid: true };
      else if (failure === "submissionUnconfirmed" && (await this.options.confirmSubmitted?.(uncancelled.map(({ signed }) => signed))) === true) {
        purchase = { ...purchase, confirmedSubmitted: [...purchase.confirmedSubmitted, ...uncancelled.map(({ paymentId }) => paymentId)] };
      } else return false;
      return true;
    });
  }

  /** Returns or throws the result of the call's task for the payment of record, unless the record knows more. */
  #describeRecord(record: PaymentRecord, settlement?: Settlement): Result {
    const [{ paymentId, epoch = 0, reason = "", isVerified = false }, status] = [record, getStatus(record)];
    const answer = settlement?.payment === record.signed ? settlement : undefined;
    if (status === "pending" || (!isVerified && !this.host.machine.config.trustsGateways)) {
      throw answer?.error instanceof OutcomeUnknownError ? answer.error : new OutcomeUnknownError(paymentId, "no gateway answered in time");
    }
    if (status === "refused") throw answer?.error instanceof RefusedError ? answer.error : new RefusedError(paymentId, reason);
    const isDuplicate = status === "duplicate";
    return answer?.result?.status === status ? answer.result : { paymentId, status, epoch, gateway: "", isVerified, isRepeat: isDuplicate, isRepeatVerified: isDuplicate && isVerified };
  }
}
