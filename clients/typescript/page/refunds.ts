import { waitMillis } from "../src/http.js";
import { type Client, type Key, OutcomeUnknownError, type Payment, RefusedError, createReference, describeRefund, formatAmount } from "../src/index.js";
import { addRefunds, computeRefundableAmount, getPaymentKey, listPaidPayments } from "./amounts.js";
import type { Devnet } from "./devnet.js";
import { MessageError, getElement, parseTypedAmount } from "./dom.js";
import type { Store, StoredRefund, StoredSale } from "./store.js";

const TIMEOUT_MILLIS = 3000;
const RETRY_INTERVAL_MILLIS = 500;
/** A healthy network has certified a refund by then. */
const CERTIFICATION_MILLIS = 30_000;

/** Returns the refunds that the balance in checkpoint has paid, or undefined while a recent one can be on either side of it. */
export function computeRefundedAmount(sales: StoredSale[], checkpoint: number, nowMillis: number): bigint | undefined {
  const isUndetermined = ({ outcome, epoch = Infinity, createdAtMillis }: StoredRefund) => outcome !== "refused" && epoch > checkpoint && nowMillis < createdAtMillis + CERTIFICATION_MILLIS;
  if (sales.some(({ refunds }) => refunds?.some(isUndetermined))) return undefined;
  return sales.reduce((sum, sale) => sum + addRefunds(sale, ({ outcome }) => outcome !== "refused"), 0n);
}

/** The refund form. It stores each refund within the cap of its payment, and sends it until its outcome is verified and stored. */
export class Refunds {
  readonly #paymentSelect = getElement<HTMLSelectElement>("refunded-payment");
  readonly #amountInput = getElement<HTMLInputElement>("refund-amount");
  readonly #runningReferences = new Set<string>();
  readonly #client: Client;
  #shownText = "";

  constructor(private readonly devnet: Devnet, private readonly store: Store, private readonly shop: Key) {
    this.#client = devnet.createClient();
  }

  showForm(sale: StoredSale | undefined): void {
    const choices = sale ? listPaidPayments(sale).filter((paid) => computeRefundableAmount(sale, paid) > 0n) : [];
    const options = choices.map((paid) => new Option(`Up to ${formatAmount(computeRefundableAmount(sale!, paid))} to wallet …${paid.payer.slice(-6)}`, getPaymentKey(paid)));
    const text = JSON.stringify([sale?.request.reference, options.map(({ text, value }) => [text, value])]);
    if (text === this.#shownText) return;
    this.#shownText = text;
    // An amount is never kept or suggested, so a second click refunds nothing.
    this.#amountInput.value = "";
    this.#paymentSelect.replaceChildren(...options);
    getElement("refund-form").hidden = options.length === 0;
  }

  async addRefund(sale: StoredSale): Promise<void> {
    const [amount, paymentKey] = [parseTypedAmount(this.#amountInput.value), this.#paymentSelect.value];
    const paid = listPaidPayments(sale).find((payment) => getPaymentKey(payment) === paymentKey)!;
    const refund = { paymentKey, payment: await this.#signRefund(paid, amount), createdAtMillis: this.devnet.getTimeMillis() };
    const stored = await this.store.updateRefunds(sale.request.reference, (current) => [...(current.refunds ?? []), ...(amount <= computeRefundableAmount(current, paid) ? [refund] : [])]);
    if (stored.refunds!.at(-1) !== refund) throw new MessageError(`At most ${formatAmount(computeRefundableAmount(stored, paid))} of this payment is left to refund. Nothing was sent.`);
  }

  /** A refund is ranged, so those of several tabs need no sequence numbers. */
  async #signRefund(paid: Payment, amount: bigint) {
    const { payee, reference } = await describeRefund(this.devnet.network.id, { sale: paid, id: createReference(), amount });
    const request = this.devnet.createSaleRequest(payee, amount, reference);
    if (request.lastEpoch === undefined) throw new MessageError("The network does not answer, so no refund was sent. Try again.");
    return this.devnet.signRequest(this.shop, 0n, request);
  }

  updateRuns(sales: StoredSale[]): void {
    for (const { request, refunds = [] } of sales) {
      for (const refund of refunds.filter(({ outcome, payment }) => !outcome && !this.#runningReferences.has(payment.reference))) {
        this.#runningReferences.add(refund.payment.reference);
        void this.#resolveRefund(request.reference, refund);
      }
    }
  }

  async #resolveRefund(saleReference: string, { payment }: StoredRefund): Promise<void> {
    const sendRefund = async () => {
      const fields = await this.#client.submitPayment(payment, payment, { timeoutMillis: TIMEOUT_MILLIS }).then(({ epoch }) => ({ outcome: "final", epoch }) as const, (error) => {
        if (error instanceof RefusedError) return { outcome: "refused" } as const;
        throw error;
      });
      return this.store.updateRefunds(saleReference, ({ refunds }) => refunds!.map((stored) => (stored.payment.reference === payment.reference ? { ...stored, ...fields } : stored)));
    };
    const logFailure = (error: unknown) => void (error instanceof OutcomeUnknownError || console.error(error));
    let stored = await sendRefund().catch(logFailure);
    while (!stored) {
      await waitMillis(RETRY_INTERVAL_MILLIS);
      stored = await navigator.locks.request("retry", sendRefund).catch(logFailure);
    }
  }
}
