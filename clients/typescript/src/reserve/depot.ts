// Captures the fares of readers. client/depot.go, depot_captures.go and depot_losses.go do the same.
import type { Account } from "../account.js";
import { decodeHex } from "../bytes.js";
import { CertifiedCall, RESERVE_PAYMENT_LIFETIME_SECONDS, runCertifiedCall } from "../certified_call.js";
import { CheckpointReader, isRecent } from "../checkpoint.js";
import type { Fare } from "../fare_reader.js";
import type { Header } from "../header.js";
import { type Key, type Payment, type Sale, type SignedPayment, computePaymentId } from "../payment.js";
import { queryReceipt } from "../query.js";
import { DEFAULT_TIMEOUT_MILLIS, type Submission } from "../submission.js";
import { parseUint64 } from "../values.js";
import { type EndorsedVoucher, type Voucher, computeReserveAddress, hasValidSignatures, parseVoucher } from "../voucher.js";
import { MAX_SALE_PAYMENTS, SaleReader, findProvenPayment } from "../wait_request.js";
import type { WalletStorage } from "../wallet/storage.js";
import { readCaptureGrace } from "./account.js";
import { type CaptureState, type RefusalEvidence, type Tap, classifyRefusal, mergeTaps, precedesExpiry } from "./fares.js";
import { CaptureJournal, type JournalRecord, formatNumberKey, formatReserveKey, formatVoucherKey } from "./journal.js";
import { computeRegisterAddress, getRegisterIndex, getVoucher, isCapturable, signCapture } from "./payments.js";

/** Stays below the waiting payments that a gateway allows one client. */
const MAX_CONCURRENT_CAPTURES = 128;
export const CAPTURE_TIMEOUT_MILLIS = 600_000;
/** Covers the last epoch of a capture. After it, a reserve without proofs no longer delays the other fares. */
const EXPLANATION_TIMEOUT_MILLIS = 60_000;
/** How long a capture keeps its slot after a decline, in which it reaches other gateways. Its refusal follows only its last epoch. */
const DECLINED_CAPTURE_TIMEOUT_MILLIS = 2000;
/** How far the device's clock can be ahead of the network. */
const MAX_CLOCK_OFFSET_MILLIS = 3000;
/** Exceeds the distance from a recent checkpoint to the last epoch of any capture that was signed on its chain. */
const MAX_CAPTURE_EPOCH_DISTANCE = 32;

export interface DepotOptions {
  /** The operator's key. */
  key: Key;
  /** Records each capture before it is sent. Use the same one each time, or a repeated upload can end as "unattributed". The caller closes it. */
  journal: Pick<WalletStorage, "readLines" | "appendLines">;
  /** Captures a hold without a completion in full, and a completion without its hold. */
  capturesOpenHolds?: boolean;
}

/** The result for one voucher. For a malformed fare, detail has its index, and the fields of the voucher are empty. */
export interface Capture extends CaptureState, Pick<Voucher, "owner" | "number" | "reference"> {
  /** The address of the reserve, for the deny list if isOwnerDishonest. */
  reserve: string;
  /** It has been captured, or else is due. */
  amount: bigint;
  paymentId?: string;
  detail?: string;
}

interface Item {
  voucher: Voucher;
  tap: Tap;
  capture: Capture;
  /** The latest capture of the voucher. */
  record?: JournalRecord | undefined;
  /** These describe record. isForeign means that another journal has sent the same payment before. */
  isSignedInCall?: boolean;
  isForeign?: boolean;
  /** A pending capture that has ended without a verified outcome, so it can have applied. */
  forgottenCapture?: SignedPayment;
  /** Why the latest submission has no outcome. */
  submissionDetail?: string | undefined;
}

interface ParsedFare {
  voucher: EndorsedVoucher;
  tap: Tap;
}

const hasExpired = ({ expiresAt }: Voucher) => expiresAt <= Date.now() / 1000;

/** Reads the grace if voucher has expired. Without register, the evidence is that of an absent one. */
async function readRefusalEvidence(call: CertifiedCall, voucher: Voucher, { balance, checkpoint }: Account, register?: Account): Promise<RefusalEvidence> {
  const getSeconds = (millis = 0) => Math.floor(millis / 1000);
  const [balanceCutoffSeconds, nowSeconds] = [getSeconds(checkpoint!.cutoffMillis), getSeconds(Date.now())];
  const grace = Math.max(nowSeconds, balanceCutoffSeconds) >= voucher.expiresAt ? await readCaptureGrace(call, checkpoint!.number) : undefined;
  return { balance, balanceCutoffSeconds, register: register?.nextSequence ?? 0n, registerCutoffSeconds: getSeconds(register?.checkpoint?.cutoffMillis), nowSeconds, grace };
}

/** Returns each distinct fare once, and a result for each malformed one. */
function parseFares(fares: readonly Fare[]): { parsedFares: Iterable<ParsedFare>; malformedCaptures: Capture[] } {
  const [distinctFares, malformedCaptures] = [new Map<string, ParsedFare>(), [] as Capture[]];
  for (const [index, fare] of fares.entries()) {
    try {
      decodeHex(fare.tap_id ?? "0".repeat(32), 16, "tap_id"); // The journal stores it, and the Go SDK rejects a journal with a malformed one.
      const tap = { type: fare.type, amount: parseUint64(fare.amount, "amount"), tapId: fare.tap_id };
      distinctFares.set(`${fare.type} ${fare.amount} ${fare.voucher} ${fare.tap_id}`, { voucher: parseVoucher(fare.voucher), tap });
    } catch (error) {
      const detail = `fares[${index}] is malformed: ${(error as Error).message}`;
      malformedCaptures.push({ reserve: "", owner: "", number: 0, reference: "", amount: 0n, status: "lost", loss: "invalid", detail });
    }
  }
  return { parsedFares: distinctFares.values(), malformedCaptures };
}

/** Starts processItem for each of items in order, at most MAX_CONCURRENT_CAPTURES at a time, and waits for all. */
async function runInSlots<T>(items: readonly T[], processItem: (item: T) => Promise<void>): Promise<void> {
  const remainingItems = items.values();
  await Promise.all(Array.from({ length: MAX_CONCURRENT_CAPTURES }, async () => {
    for (const item of remainingItems) await processItem(item);
  }));
}

/** Returns the items that have neither a result nor an error after runStep. */
async function runCapturePass(items: readonly Item[], runStep: (item: Item) => Promise<void>): Promise<Item[]> {
  await runInSlots(items, (item) => runStep(item).catch((error) => void (item.capture.detail = [`${error?.message ?? error}`, item.submissionDetail].filter(Boolean).join("; "))));
  return items.filter(({ capture }) => capture.status === "unknown" && capture.detail === undefined);
}

export async function captureFares(call: CertifiedCall, options: DepotOptions, fares: readonly Fare[]): Promise<Capture[]> {
  const depot = new Depot(call, options.key, new CaptureJournal(options.journal, await options.journal.readLines()));
  const { parsedFares, malformedCaptures } = parseFares(fares);
  const items = await depot.mergeFares(parsedFares, options.capturesOpenHolds === true);
  // The largest go first: one can be the operator's first deposit, without which the small ones are declined.
  let dueItems = items.filter(({ capture }) => capture.status === "unknown").sort((first, second) => Number(second.capture.amount - first.capture.amount));
  const expiredHolds = items.filter(({ voucher, capture }) => capture.status === "open" && hasExpired(voucher));
  // Reads that only classify a fare follow all due captures, which can expire during such a read.
  dueItems = await runCapturePass(dueItems, (item) => depot.sendFirstCapture(item));
  dueItems = await runCapturePass(dueItems, (item) => depot.resumeCapture(item));
  await depot.checkLateCaptures();
  await runCapturePass(dueItems, (item) => depot.resolveCapture(item));
  await runCapturePass(expiredHolds, (item) => depot.explainExpiredHold(item));
  await depot.checkLateCaptures();
  await depot.attributeNumbers(items);
  depot.attributeOverdrafts(items);
  // Another journal has captured the vouchers of these for cheaper fares.
  const underpaidItems = items.filter(({ tap, capture }) => capture.status === "captured_earlier" && capture.amount < tap.amount && tap.type !== "hold");
  const losses = underpaidItems.map(({ tap, capture }): Capture => ({ ...capture, status: "lost", loss: "second_exit", amount: tap.amount, paymentId: undefined }));
  return [...malformedCaptures, ...items.map(({ capture }) => capture), ...losses];
}

/**
 * Processes its due fares in three passes, so that no wait for a refusal and no evidence of a loss delays a capture: sendFirstCapture, resumeCapture and resolveCapture.
 * It signs a further capture of a voucher only after the verified end of the previous one: its outcome, or the checkpoint of its last epoch.
 */
class Depot {
  readonly #networkId: string;
  /** Follows the signing of all fares. */
  readonly #startMillis = Date.now();
  readonly #registerReads = new Map<string, Promise<Account>>();
  /** The late captures of this call, until checkLateCaptures. */
  readonly #uncheckedLateRecords: JournalRecord[] = [];
  #latestHeader: Promise<Header | undefined> | undefined;
  #lastEpoch: { value: Promise<number>; expiryMillis: number } | undefined;

  constructor(private readonly call: CertifiedCall, private readonly key: Key, private readonly journal: CaptureJournal) {
    this.#networkId = call.context.network.id;
  }

  async #findInvalidField(voucher: EndorsedVoucher, { type, amount }: Tap): Promise<string | undefined> {
    if (!["single", "hold", "completion"].includes(type)) return 'type must be "single", "hold" or "completion"';
    if (voucher.operator !== this.key.address) return `its operator is ${voucher.operator}, expected ${this.key.address}`;
    if (amount === 0n || amount > voucher.amount) return `it covers 1 to ${voucher.amount} minor units, and the fare is ${amount}`;
    return (await hasValidSignatures(this.#networkId, voucher)) ? undefined : "it or its endorsement is not signed for this reserve on this network";
  }

  /** Returns the results that need no connection. Those with the status "unknown" are due. */
  async mergeFares(fares: Iterable<ParsedFare>, capturesOpenHolds: boolean): Promise<Item[]> {
    const [items, groups] = [[] as Item[], new Map<string, { voucher: Voucher; taps: Tap[] }>()];
    const addItem = async (voucher: Voucher, { tap, ...state }: CaptureState & { tap: Tap; detail?: string }) => {
      const { owner, number, reference } = voucher;
      items.push({ voucher, tap, record: this.journal.getRecord(voucher), capture: { reserve: await computeReserveAddress(voucher), owner, number, reference, amount: tap.amount, ...state } });
    };
    for (const { voucher, tap } of fares) {
      const [detail, key] = [await this.#findInvalidField(voucher, tap), formatVoucherKey(voucher)];
      if (detail) await addItem(voucher, { tap, status: "lost", loss: "invalid", detail });
      else groups.set(key, { voucher, taps: [...(groups.get(key)?.taps ?? []), tap] });
    }
    for (const { voucher, taps } of groups.values()) {
      const record = this.journal.getRecord(voucher);
      // A hold of the journal counts only once it is final, because its completion can arrive after a failed capture.
      const journaled = record && (record.type !== "hold" || record.status === "final") ? { type: record.type, amount: record.payment.amount, tapId: record.tap_id } : undefined;
      for (const result of mergeTaps(taps, journaled, capturesOpenHolds || record !== undefined)) await addItem(voucher, result);
    }
    return items;
  }

  /** Skips a voucher that the journal has, or whose number it has. It reads no account. */
  async sendFirstCapture(item: Item): Promise<void> {
    if (!item.record && !this.journal.getJournaledCapture(item.voucher) && !this.journal.getFinalCapture(item.voucher)) await this.#sendCapture(item);
  }

  /** Awaits the end of the latest capture, and sends one more if the accounts allow it. It reports no loss. */
  async resumeCapture(item: Item): Promise<void> {
    if (!item.isSignedInCall) {
      if (await this.#isNumberCaptured(item)) return void (item.capture.status = "unattributed"); // attributeNumbers compares the vouchers.
      if (!item.record || item.record.status === "final" || (await this.#isBeyondLedger(item.record))) return this.#sendCapture(item);
    }
    await this.#awaitCaptureEnd(item);
    if (item.capture.status === "unknown" && (await this.#allowsAnotherCapture(item))) await this.#sendCapture(item);
  }

  /** Explains each refusal, and captures again until the voucher has a result. */
  async resolveCapture(item: Item): Promise<void> {
    while (item.capture.status === "unknown") {
      this.call.signal.throwIfAborted();
      await this.#awaitCaptureEnd(item);
      if (item.capture.status === "unknown" && !(await this.#explainRefusal(item))) await this.#sendCapture(item);
    }
  }

  /** Signs a capture and submits it. A declined one stays pending. */
  async #sendCapture(item: Item): Promise<void> {
    const { voucher, tap, record: previous } = item;
    this.call.signal.throwIfAborted();
    // After a duplicate, the capture of another voucher has settled each request with that last epoch.
    const lastEpoch = Math.max(await this.#getLastEpoch(), previous?.status === "duplicate" ? previous.payment.ranged!.lastEpoch + 1 : 0);
    const payment = await signCapture(this.#networkId, this.key, voucher, tap.amount, lastEpoch);
    await this.journal.appendRecord((item.record = { status: "pending", payment, type: tap.type, tap_id: tap.tapId }));
    [item.isSignedInCall, item.isForeign] = [true, await this.#isProvenFinal(payment)];
    let declineTimer: ReturnType<typeof setTimeout> | undefined;
    const declineTimeout = new AbortController();
    const onDecline = () => void (declineTimer = setTimeout(() => declineTimeout.abort(), DECLINED_CAPTURE_TIMEOUT_MILLIS));
    const call = new CertifiedCall(this.call.context, AbortSignal.any([this.call.signal, declineTimeout.signal]));
    await this.#submitCapture(item, await call.createSubmission(payment, { onDecline }), Infinity).finally(() => clearTimeout(declineTimer));
  }

  /** Sets the epoch of a pending record, from which on that capture cannot apply. */
  async #awaitCaptureEnd(item: Item): Promise<void> {
    const record = item.record!;
    if (record.status !== "pending" || record.epoch) return;
    const timeoutMillis = item.isSignedInCall ? EXPLANATION_TIMEOUT_MILLIS : DEFAULT_TIMEOUT_MILLIS;
    if (await this.#submitCapture(item, await this.call.createSubmission(record.payment), timeoutMillis)) return;
    // The validators can have forgotten its outcome, but its register never does.
    item.record = { ...record, epoch: record.payment.ranged!.lastEpoch };
    if (!item.isForeign) item.forgottenCapture = record.payment;
    this.call.signal.throwIfAborted();
  }

  /** Records a verified outcome, and reports whether there is one. */
  async #submitCapture(item: Item, submission: Submission, timeoutMillis: number): Promise<boolean> {
    const verdict = await submission.awaitVerdict(timeoutMillis);
    const failure: Error | undefined = await submission.buildResult(verdict).then(() => undefined, (error) => error);
    if (verdict.kind === "unknown") return (item.submissionDetail ??= failure!.message), false;
    if (verdict.value === "invalid_signature") throw failure;
    // A duplicate has moved no money: another voucher of the reserve has the same reference.
    const record = { ...item.record!, status: verdict.value.status as JournalRecord["status"], epoch: verdict.value.epoch };
    [item.record, item.submissionDetail] = [record, undefined];
    await (record.status === "final" ? this.#recordFinalCapture(item, record, !item.isForeign) : this.journal.appendRecord(record));
    return true;
  }

  /**
   * Is explainRefusal without the evidence that only a loss needs. It is false after a failed read.
   * It accepts a claim that the register is absent, because the ledger refuses a second capture of a voucher.
   */
  #allowsAnotherCapture({ voucher, tap, capture, record }: Item): Promise<boolean> {
    return runCertifiedCall(this.call.context, { timeoutMillis: 2 * DEFAULT_TIMEOUT_MILLIS, signal: this.call.signal }, async (call) => {
      const account = await call.readExistingAccount(capture.reserve, record?.epoch ?? 0);
      // The register is read last, because the read of an absent one waits for a silent gateway.
      if (classifyRefusal(voucher, tap.amount, await readRefusalEvidence(call, voucher, account)).status !== "unknown") return false;
      const register = await call.readAccount(await computeRegisterAddress(capture.reserve, getRegisterIndex(voucher.number)), account.checkpoint!.number);
      return isCapturable(voucher, register.nextSequence);
    }).catch(() => false);
  }

  /**
   * Compares a final capture of the journal with its register, because a restore of the network can have lost it.
   * A false result needs no proof: the ledger refuses a second capture, and the number is never reported as "captured" again.
   */
  async #isNumberCaptured({ voucher, capture }: Item): Promise<boolean> {
    if (this.journal.getFinalCapture(voucher)) return true;
    if (!this.journal.getJournaledCapture(voucher)) return false;
    const address = await computeRegisterAddress(capture.reserve, getRegisterIndex(voucher.number));
    const options = { timeoutMillis: EXPLANATION_TIMEOUT_MILLIS, signal: this.call.signal };
    if (!this.#registerReads.has(address)) this.#registerReads.set(address, runCertifiedCall(this.call.context, options, (call) => call.readAccount(address)));
    return !isCapturable(voucher, (await this.#registerReads.get(address)!).nextSequence);
  }

  /** Reports whether record is from epochs that a restore has lost, and that the ledger is still far from. */
  async #isBeyondLedger(record: JournalRecord): Promise<boolean> {
    const header = await (this.#latestHeader ??= this.#createReader().getHeader().catch(() => undefined));
    return header !== undefined && isRecent(header) && record.payment.ranged!.lastEpoch > header.checkpoint.number + MAX_CAPTURE_EPOCH_DISTANCE;
  }

  /** Reports whether the first gateway that answers proves a capture that this journal has not sent yet. isRepeat cannot replace it, because a gateway can set that for a new payment. */
  async #isProvenFinal(signed: SignedPayment): Promise<boolean> {
    const isSought = ({ payer, amount, expiresAt, ranged }: Payment) =>
      payer === signed.payer && amount === signed.amount && expiresAt === signed.expiresAt && ranged?.nonce === signed.ranged!.nonce && ranged.lastEpoch === signed.ranged!.lastEpoch;
    const sale = { payee: signed.payee, amount: signed.amount, reference: signed.reference };
    const { context } = this.call;
    const searchGateway = async (gateway: string, signal: AbortSignal): Promise<boolean> => {
      let listedCount = 0;
      const found = await findProvenPayment(context, sale, gateway, (payment) => (listedCount++, isSought(payment)), signal);
      if (found || listedCount < MAX_SALE_PAYMENTS) return found !== undefined;
      const paymentId = await computePaymentId(this.#networkId, signed); // A full list can omit it.
      const { body } = await context.link.fetchJson(gateway, `/v1/payments/${paymentId}`, signal);
      return body.status === "final" && "receipt" in (await queryReceipt([gateway], context.networkCheck, context.updater, paymentId, signal));
    };
    return this.#createReader().queryGateways(async (gateway, signal) => ({ value: await searchGateway(gateway, signal), rank: Infinity })).catch(() => false);
  }

  /** Runs after all captures. It names the voucher that has each used number, and the owners who have signed one twice. */
  async attributeNumbers(items: readonly Item[]): Promise<void> {
    const signedKeys = new Map<string, Set<string>>();
    for (const { voucher } of items.filter(({ capture }) => capture.loss !== "invalid")) {
      signedKeys.set(formatNumberKey(voucher), (signedKeys.get(formatNumberKey(voucher)) ?? new Set<string>()).add(formatVoucherKey(voucher)));
    }
    for (const { voucher, capture } of items) {
      const journaled = this.journal.getJournaledCapture(voucher);
      if (journaled && capture.loss === "unfunded") capture.isOwnerDishonest = false; // The reserve has funded it, so a restore has lost a deposit too.
      if (capture.status !== "unattributed") continue;
      const final = this.journal.getFinalCapture(voucher) ?? journaled;
      if (final && formatVoucherKey(getVoucher(final)) === formatVoucherKey(voucher)) await this.#setCaptured(capture, "captured_earlier", final);
      else if (final) Object.assign(capture, { status: "lost", loss: "number_used", isOwnerDishonest: true, detail: undefined });
      else if (signedKeys.get(formatNumberKey(voucher))!.size > 1) capture.isOwnerDishonest = true;
    }
  }

  /**
   * Runs after all captures. It clears isOwnerDishonest of each unfunded fare that late captures can explain, which a wallet of wire version 9 does not expect.
   * An honest wallet's uncaptured fares are at most the balance plus those captures, and the balance is below that fare.
   */
  attributeOverdrafts(items: readonly Item[]): void {
    const [lateAmounts, termAmounts] = [new Map<string, bigint>(), new Map<string, bigint>()];
    const formatTermKey = (voucher: Voucher) => `${formatReserveKey(voucher)} ${voucher.expiresAt}`;
    const addAmount = (amounts: Map<string, bigint>, key: string, amount: bigint) => amounts.set(key, (amounts.get(key) ?? 0n) + amount);
    const unfundedItems = new Map(items.filter(({ capture }) => capture.loss === "unfunded").map((item) => [formatVoucherKey(item.voucher), item]));
    for (const { status, payment, late } of this.journal.listRecords()) {
      const voucher = getVoucher(payment);
      if (late) addAmount(lateAmounts, formatReserveKey(voucher), payment.amount);
      else if (status === "refused" && !unfundedItems.has(formatVoucherKey(voucher))) addAmount(termAmounts, formatTermKey(voucher), payment.amount);
    }
    for (const { voucher, capture } of unfundedItems.values()) addAmount(termAmounts, formatTermKey(voucher), capture.amount);
    for (const { voucher, capture } of unfundedItems.values()) {
      if (termAmounts.get(formatTermKey(voucher))! - capture.amount < (lateAmounts.get(formatReserveKey(voucher)) ?? 0n)) capture.isOwnerDishonest = false;
    }
  }

  /**
   * Runs while no capture does. The device's clock can be ahead, so it clears the mark "late" of each capture
   * that its register has in a checkpoint before the expiry. After a failed read or write the mark stays, which denies no owner.
   */
  async checkLateCaptures(): Promise<void> {
    const recordsByRegister = new Map<string, JournalRecord[]>();
    for (const record of this.#uncheckedLateRecords.splice(0)) {
      const address = await computeRegisterAddress(record.payment.payer, getRegisterIndex(getVoucher(record.payment).number));
      recordsByRegister.set(address, [...(recordsByRegister.get(address) ?? []), record]);
    }
    await runInSlots([...recordsByRegister], async ([address, records]) => {
      const minCheckpoint = Math.max(...records.map(({ epoch }) => epoch ?? 0));
      const register = await runCertifiedCall(this.call.context, { signal: this.call.signal }, (call) => call.readAccount(address, minCheckpoint)).catch(() => undefined);
      if (!register?.isVerified) return;
      const isTimely = (voucher: Voucher) => !isCapturable(voucher, register.nextSequence) && precedesExpiry(register.checkpoint!.cutoffMillis / 1000, voucher);
      await Promise.allSettled(records.filter(({ payment }) => isTimely(getVoucher(payment))).map((record) => this.journal.clearLateMark(record)));
    });
  }

  /** Reports a fare as "captured" once, also if a restore has lost that capture. Another journal can have sent it before, and this one for a voucher that differs only in its amount. */
  async #recordFinalCapture({ voucher, capture }: Item, record: JournalRecord, isOwn: boolean): Promise<void> {
    record = { ...record, late: hasExpired(voucher) || undefined };
    if (record.late && !this.journal.getFinalCapture(voucher)) this.#uncheckedLateRecords.push(record);
    const [isFirst, written] = [isOwn && !this.journal.getFinalCapture(voucher) && !this.journal.getJournaledCapture(voucher), this.journal.appendRecord(record)];
    capture.status = "unattributed"; // attributeNumbers compares the vouchers.
    await Promise.all([written, isFirst && this.#setCaptured(capture, "captured", record.payment)]);
  }

  async #setCaptured(capture: Capture, status: Capture["status"], signed: SignedPayment): Promise<void> {
    Object.assign(capture, { status, amount: signed.amount, paymentId: await computePaymentId(this.#networkId, signed), detail: undefined });
    delete capture.loss;
  }

  async #getLastEpoch(): Promise<number> {
    if (!this.#lastEpoch || performance.now() >= this.#lastEpoch.expiryMillis) {
      const read = { value: this.call.computeLastEpoch(RESERVE_PAYMENT_LIFETIME_SECONDS), expiryMillis: Infinity };
      this.#lastEpoch = read;
      await read.value.finally(() => (read.expiryMillis = performance.now() + (RESERVE_PAYMENT_LIFETIME_SECONDS * 1000) / 2));
    }
    return this.#lastEpoch.value;
  }

  /** Sets the result of an open fare whose voucher has expired by the device's clock. It stays "open" during a grace. */
  async explainExpiredHold(item: Item): Promise<void> {
    const open = { ...item.capture };
    item.capture.status = "unknown";
    if (!(await this.#explainRefusal(item)) || item.capture.loss === "unfunded") item.capture = open; // The balance can still cover its completion.
  }

  /** Returns false if proven accounts allow another capture. */
  async #explainRefusal(item: Item): Promise<boolean> {
    const { voucher, tap, capture, record } = item;
    const journaled = this.journal.getJournaledCapture(voucher);
    const registerCheckpoint = await runCertifiedCall(this.call.context, { timeoutMillis: EXPLANATION_TIMEOUT_MILLIS, signal: this.call.signal }, async (call) => {
      for (let minCheckpoint = record?.epoch ?? 0; ; ) {
        const account = await call.readExistingAccount(capture.reserve, minCheckpoint);
        const { checkpoint, hasCurrentCheckpoint } = account;
        const register = await call.readAccountOrAbsence(await computeRegisterAddress(capture.reserve, getRegisterIndex(voucher.number)), checkpoint!.number);
        const state = classifyRefusal(voucher, tap.amount, await readRefusalEvidence(call, voucher, account, register));
        if (state.status === "lost" && journaled && !register.isVerified) { // An absent register is only a claim.
          throw new Error(`the journal has the final capture ${await computePaymentId(this.#networkId, journaled)} of its number, but no gateway proves its register; list other gateways, or check a statement after a restore of the network`);
        }
        // An older checkpoint can lack the deposit that the voucher was signed for, or its capture. A register only rises.
        if (state.status !== "lost" || (hasCurrentCheckpoint && this.#startMillis - checkpoint!.cutoffMillis <= MAX_CLOCK_OFFSET_MILLIS)) {
          Object.assign(capture, state);
          return register.checkpoint?.number ?? 0;
        }
        minCheckpoint = checkpoint!.number + 1;
      }
    });
    if (capture.status === "unattributed" && !this.journal.getFinalCapture(voucher)) await this.#recoverCapture(item, registerCheckpoint);
    return capture.status !== "unknown";
  }

  #createReader(): CheckpointReader {
    const { context, signal } = this.call;
    return new CheckpointReader(context.roots, context.ranking.gateways, DEFAULT_TIMEOUT_MILLIS, signal);
  }

  /** Adds the voucher's final capture to the journal if a gateway proves one. The register forbids any after checkpoint. */
  async #recoverCapture(item: Item, checkpoint: number): Promise<void> {
    const { voucher, tap, capture, forgottenCapture } = item;
    const sale = { payee: voucher.operator, amount: tap.amount, reference: voucher.reference, minAmount: 1n };
    const isSought = ({ payer, amount, expiresAt, ranged }: Payment) =>
      payer === capture.reserve && ranged?.kind === "capture" && ranged.nonce === voucher.number && expiresAt === voucher.expiresAt && amount <= voucher.amount;
    const found = await this.#createReader().queryGateways(async (gateway, querySignal) => {
      const value = await findProvenPayment(this.call.context, sale, gateway, isSought, querySignal);
      if (!value) throw new Error("it lists no such capture");
      return { value, rank: Infinity };
    }).catch(() => undefined);
    const payment = found && (await signCapture(this.#networkId, this.key, voucher, found.payment.amount, found.payment.ranged!.lastEpoch));
    if (payment && (await computePaymentId(this.#networkId, payment)) === found.paymentId) {
      const isOwn = forgottenCapture !== undefined && (await computePaymentId(this.#networkId, forgottenCapture)) === found.paymentId;
      return this.#recordFinalCapture(item, { status: "final", payment, type: tap.type, tap_id: tap.tapId }, isOwn);
    }
    if (this.journal.getJournaledCapture(voucher)) return; // attributeNumbers compares the vouchers.
    if (capture.loss !== "expired") capture.detail = "this journal has no final capture of its number, and no gateway proves one; use the journal that has it, or add an archive as a gateway";
    else if (await this.#hasNoPayment(sale, checkpoint)) capture.status = "lost";
    else capture.detail = "a later term has overwritten its register, and this journal has no final capture of it; it is lost unless another journal has one";
  }

  /** Reports whether an honest gateway has searched all checkpoints up to last, and lists no payment of sale. */
  #hasNoPayment(sale: Sale, last: number): Promise<boolean> {
    let missingCount = this.call.countAbsenceReports();
    return this.#createReader().queryGateways(async (gateway, signal) => {
      const query = { asksForProof: false, maxWaitMillis: 0, hasOtherAmounts: true, limit: 1, requiredEpochs: { first: 1, last } };
      if ((await new SaleReader(this.call.context, sale).fetchPayments(gateway, query, signal)).length > 0 || --missingCount > 0) throw new Error("too few gateways report that the sale has no payment");
      return { value: true, rank: Infinity };
    }).catch(() => false);
  }
}
