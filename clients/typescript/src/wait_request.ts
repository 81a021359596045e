// The requests for the payments of one sale, and the verification of their answers. client/wait_request.go does the same.
import { decodeAddress, encodeAddress } from "./address.js";
import type { AttestationProof } from "./attestors.js";
import { decodeHex, encodeHex } from "./bytes.js";
import { InvalidReceiptError } from "./errors.js";
import { sanitizeCode, waitMillis } from "./http.js";
import { type Payment, type Sale, computePaymentId } from "./payment.js";
import { RejectionError } from "./polls.js";
import { parseSequenceFields } from "./ranged.js";
import { type Receipt, verifyInclusion } from "./receipt.js";
import { type SaleStart, readClaimedRepeat } from "./sale_start.js";
import type { Result, SubmissionContext } from "./submission.js";
import { parseTime, parseUint64 } from "./values.js";

/** A final payment of a sale. Batches do not keep whole signatures, so it has none. */
export interface ReceivedPayment extends Result {
  payment: Payment;
}

/** An unverified claim. Its ID is computed from the sale, so a proof of it covers all fields. */
export type ReportedPayment = ReceivedPayment & { attestations: AttestationProof };

/** The parameters of one request. */
export interface SaleQuery {
  asksForProof: boolean;
  maxWaitMillis: number;
  knownIds?: readonly string[];
  hasOtherAmounts?: boolean;
  minAmount?: bigint;
  minEpoch?: number;
  limit?: number;
  /** Makes an empty list an error if the gateway has not searched these checkpoints. */
  requiredEpochs?: { first: number; last: number };
}

export const MAX_SALE_PAYMENTS = 16;
/** Limits the rate at which all waits check the invalid proofs of one gateway. */
const FORGED_PROOF_DELAY_MILLIS = 100;
/** Each request waits this long, after which an unused gateway replaces a reporting one. */
export const SLICE_MILLIS = 3000;

export class ClaimVerifier {
  /** proofQueues holds the end of the queued verifications of each gateway that has sent an invalid proof. */
  constructor(private readonly context: SubmissionContext, private readonly proofQueues: Map<string, Promise<void>>, private readonly sale: Sale, private readonly start?: SaleStart) {}

  /** Once a gateway has sent an invalid proof, all waits check its claims one at a time, and pause after a failure. */
  verifyPacedClaim(claim: ReceivedPayment, attestations: AttestationProof, signal: AbortSignal): Promise<void> {
    const queues = this.proofQueues;
    const queue = queues.get(claim.gateway);
    if (!queue) {
      return this.#verifyClaim(claim, attestations, signal).catch((error) => {
        if ((attestations.text || error instanceof InvalidReceiptError) && !queues.has(claim.gateway)) queues.set(claim.gateway, Promise.resolve());
        throw error;
      });
    }
    const verification = queue.then(() => (signal.throwIfAborted(), this.#verifyClaim(claim, attestations, signal)));
    queues.set(claim.gateway, verification.catch((error) => (error === signal.reason ? undefined : waitMillis(FORGED_PROOF_DELAY_MILLIS))));
    return Promise.race([verification, new Promise<void>((_, reject) => (signal.throwIfAborted(), signal.addEventListener("abort", () => reject(signal.reason))))]);
  }

  /** The receipt is the fallback when too few attestors answer. */
  async #verifyClaim(claim: ReceivedPayment, attestations: AttestationProof, signal: AbortSignal): Promise<void> {
    const { network, attestors, updater } = this.context;
    if (await attestors.verifyClaim(claim, attestations, this.start, signal)) return;
    const body = await updater.fetchCertified(claim.gateway, `/v1/payments/${claim.paymentId}/receipt`, signal).catch((cause) => {
      attestors.checkAttestationPeriod();
      throw new Error("the claim of a final payment failed verification", { cause });
    });
    const receipt = body as unknown as Receipt;
    await verifyInclusion(network, claim.paymentId, receipt, this.sale.lastEpoch);
    claim.epoch = receipt.epoch;
  }
}

/** Returns the first payment of any amount that gateway lists for sale and that isSought accepts. It throws unless that is proven. */
export async function findProvenPayment(
  context: SubmissionContext, sale: Sale, gateway: string, isSought: (payment: Payment) => boolean, signal: AbortSignal, requiredEpochs?: SaleQuery["requiredEpochs"],
): Promise<ReceivedPayment | undefined> {
  const reported = await new SaleReader(context, sale).fetchPayments(gateway, { asksForProof: true, maxWaitMillis: 0, hasOtherAmounts: true, requiredEpochs }, signal);
  const found = reported.find(({ payment }) => isSought(payment));
  if (!found) return undefined;
  const { attestations, ...claim } = found;
  await new ClaimVerifier(context, new Map(), sale).verifyPacedClaim(claim, attestations, signal);
  return claim;
}

export class SaleReader {
  readonly sale: Sale;
  readonly #startMillis = Date.now();

  constructor(readonly context: SubmissionContext, sale: Sale) {
    this.sale = { payee: encodeAddress(decodeAddress(sale.payee)), amount: sale.amount || sale.minAmount!, minAmount: sale.minAmount, reference: encodeHex(decodeHex(sale.reference, 16, "reference")) };
    if (typeof this.sale.amount !== "bigint" || this.sale.amount < 1n || /^0+$/.test(sale.reference)) throw new RangeError("a wait requires a bigint amount and a reference that are not zero");
  }

  /** Returns the parameters that select only the amounts that pay the sale. */
  selectAmounts(): Pick<SaleQuery, "hasOtherAmounts" | "minAmount"> {
    return { hasOtherAmounts: this.sale.minAmount !== undefined, minAmount: this.sale.minAmount };
  }

  async fetchPayments(gateway: string, query: SaleQuery, signal: AbortSignal, onSlowStart?: () => void): Promise<ReportedPayment[]> {
    const { network, networkCheck, trustGateways, attestors, link } = this.context;
    const { asksForProof, maxWaitMillis, knownIds = [], hasOtherAmounts = false, minEpoch = 0, limit = MAX_SALE_PAYMENTS } = query;
    const { payee, reference, amount } = this.sale;
    let path = `/v1/sales/${payee}/${reference}?amount=${amount}&wait_ms=${maxWaitMillis}&other_amounts=${hasOtherAmounts}&min_epoch=${minEpoch}&limit=${limit}`;
    if (query.minAmount !== undefined) path += `&min_amount=${query.minAmount}`;
    if (knownIds.length > 0) path += `&known=${knownIds.join(",")}`;
    const response = attestors.requestOutcomes(gateway, asksForProof, signal, (suffix) => link.fetchJson(gateway, path + suffix, signal, undefined, onSlowStart));
    // A gateway of another network would hold the request for the whole slice, which can outlast the caller's timeout.
    const checkedNetwork = networkCheck.findMismatch(gateway, signal, response).catch(() => undefined).then((mismatch) => {
      if (mismatch) throw new Error(mismatch);
    });
    const { status, body, retryAfterMillis, order } = await Promise.race([response, checkedNetwork.then(() => response)]);
    if (body.code === "overloaded" || body.code === "not_ready") throw new RejectionError(`HTTP ${status} ${body.code}`, body.code === "overloaded", retryAfterMillis);
    if (status !== 200 || !Array.isArray(body.payments)) throw new Error(`HTTP ${status} ${sanitizeCode(body.code)}`);
    const [indexed, required] = [body.indexed_epochs as SaleQuery["requiredEpochs"], query.requiredEpochs];
    if (body.payments.length === 0 && required && !(indexed && indexed.first <= required.first && indexed.last >= required.last)) {
      throw new Error(`it has not searched all checkpoints from ${required.first} to ${required.last}`);
    }
    if (body.payments.length === 0) await checkedNetwork;
    return Promise.all(body.payments.slice(0, limit).map(async (claim): Promise<ReportedPayment> => {
      const { payer, expires_at, epoch, attestations = "" } = claim ?? {};
      if ([payer, expires_at, attestations].some((text) => typeof text !== "string") || !Number.isSafeInteger(epoch)) throw new Error("the response is malformed");
      if (epoch < minEpoch) throw new Error(`the response has a payment of epoch ${epoch}, expected at least ${minEpoch}`);
      const payment = {
        payee, reference, amount: hasOtherAmounts ? parseUint64(claim.amount ?? `${amount}`, "amount") : amount,
        payer: encodeAddress(decodeAddress(payer)), ...parseSequenceFields(claim), expiresAt: parseTime(expires_at),
      };
      const paymentId = await computePaymentId(network.id, payment);
      // No proof follows that would cover the network.
      if (trustGateways && claim.payment_id !== paymentId) {
        await checkedNetwork;
        throw new Error(`the response lacks the payment_id ${paymentId}`);
      }
      if (knownIds.includes(paymentId)) throw new Error(`the response repeats the known payment ${paymentId}`);
      const repeat = readClaimedRepeat(claim, this.#startMillis);
      return { paymentId, status: "final", epoch, gateway, isVerified: !trustGateways, ...repeat, isRepeatVerified: false, payment, attestations: { text: attestations, order } };
    }));
  }
}
