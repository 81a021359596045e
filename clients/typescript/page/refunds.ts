import { waitMillis } from "../src/http.js";
import { type Client, type Key, OutcomeUnknownError, type Payment, RefusedError, createReference, describeRefund, formatAmount } from "../src/index.js";
import { addRefunds, computeRefundableAmount, getPaymentKey, listPaidPayments } from "./amounts.js";
import { classifyRefund, listDebts } from "./debts.js";
import type { Devnet } from "./devnet.js";
import { MessageError, REFUND_NETWORK_ERROR_TEXT, getElement, parseTypedAmount } from "./dom.js";
import { abbreviateAddress } from "./status.js";
import type { Store, StoredRefund, StoredSale } from "./store.js";

const TIMEOUT_MILLIS = 3000;
const RETRY_INTERVAL_MILLIS = 500;
/** A healthy network has certified a refund by then. */
const CERTIFICATION_MILLIS = 30_000;

/**
 * Returns the bounds of the refunds that the balance in checkpoint has paid. They differ by the refunds that can be on either side of it.
 * It returns undefined while one of those is recent, because a healthy network soon determines it.
 */
export function computeRefundedBounds(sales: StoredSale[], checkpoint: number, nowMillis: number): { minAmount: bigint; maxAmount: bigint } | undefined {
  const isPaid = ({ outcome, epoch = Infinity }: StoredRefund) => outcome === "final" && epoch <= checkpoint;
  const isPossible = ({ outcome }: StoredRefund) => outcome !== "refused";
  if (sales.some(({ refunds }) => refunds?.some((refund) => isPossible(refund) && !isPaid(refund) && nowMillis < refund.createdAtMillis + CERTIFICATION_MILLIS))) return undefined;
  const addSelected = (isSelected: typeof isPaid) => sales.reduce((sum, sale) => sum + addRefunds(sale, isSelected), 0n);
  return { minAmount: addSelected(isPaid), maxAmount: addSelected(isPossible) };
}

/** Returns the payment to select before the cashier has chosen one: among those with a debt, if any, that of the latest refund or else the first. */
function findDefaultKey(sale: StoredSale, keys: string[]): string {
  const owedKeys = listDebts(sale).map(({ key }) => key).filter((key) => keys.includes(key));
  const candidates = owedKeys.length > 0 ? owedKeys : keys;
  return candidates.find((key) => key === sale.refunds?.at(-1)?.paymentKey) ?? candidates[0]!;
}

/** The refund form. It stores each refund within the cap of its payment, and sends it until its outcome is verified and stored. */
export class Refunds {
  readonly #paymentSelect = getElement<HTMLSelectElement>("refunded-payment");
  readonly #amountInput = getElement<HTMLInputElement>("refund-amount");
  readonly #runningReferences = new Set<string>();
  readonly #client: Client;
  #shownText = "";
  #shownReference: string | undefined;
  /** The payment that the cashier has selected or refunded. The form never replaces it with another: once it is refunded in full, nothing is selected. */
  #chosenKey: string | undefined;
  /** The form has stored a refund, and the amount has not been edited since. */
  #isSubmitted = false;

  constructor(private readonly devnet: Devnet, private readonly store: Store, private readonly shop: Key) {
    this.#client = devnet.createClient();
    this.#paymentSelect.addEventListener("change", () => (this.#chosenKey = this.#paymentSelect.value));
    this.#amountInput.addEventListener("input", () => (this.#isSubmitted = false));
  }

  showForm(sale: StoredSale | undefined): void {
    const choices = sale ? listPaidPayments(sale).filter((paid) => computeRefundableAmount(sale, paid) > 0n) : [];
    const options = choices.map((paid) => new Option(`Wallet ${abbreviateAddress(paid.payer)}, up to ${formatAmount(computeRefundableAmount(sale!, paid))}`, getPaymentKey(paid)));
    const text = JSON.stringify([sale?.request.reference, options.map(({ text, value }) => [text, value])]);
    if (text === this.#shownText) return;
    if (sale?.request.reference !== this.#shownReference || options.length === 0) [this.#chosenKey, this.#isSubmitted] = [undefined, false];
    [this.#shownText, this.#shownReference] = [text, sale?.request.reference];
    // An amount is never kept or suggested, so a second click refunds nothing.
    this.#amountInput.value = "";
    this.#paymentSelect.replaceChildren(...options);
    if (options.length > 0) this.#paymentSelect.value = this.#chosenKey ?? findDefaultKey(sale!, choices.map(getPaymentKey));
    getElement("refund-form").hidden = options.length === 0;
  }

  /** It ignores the second half of a double click. */
  async addRefund(sale: StoredSale): Promise<void> {
    if (this.#isSubmitted) return;
    const [amount, paymentKey] = [parseTypedAmount(this.#amountInput.value, "Amount to refund"), this.#paymentSelect.value];
    const paid = listPaidPayments(sale).find((payment) => getPaymentKey(payment) === paymentKey);
    if (!paid) throw new MessageError("Choose the payment to refund. Nothing was sent.");
    this.#chosenKey = paymentKey;
    const payment = await this.#signRefund(paid, amount);
    const stored = await this.store.updateRefunds(sale.request.reference, (current) => {
      const refund = { paymentKey, payment, createdAtMillis: this.devnet.getTimeMillis(), ...classifyRefund(current, paymentKey, amount) };
      return [...(current.refunds ?? []), ...(amount <= computeRefundableAmount(current, paid) ? [refund] : [])];
    });
    if (stored.refunds!.at(-1)?.payment !== payment) throw new MessageError(`At most ${formatAmount(computeRefundableAmount(stored, paid))} of this payment is left to refund. Nothing was sent.`);
    [this.#isSubmitted, this.#amountInput.value] = [true, ""];
  }

  /** A refund is ranged, so those of several tabs need no sequence numbers. */
  async #signRefund(paid: Payment, amount: bigint) {
    const { payee, reference } = await describeRefund(this.devnet.network.id, { sale: paid, id: createReference(), amount });
    const request = this.devnet.createSaleRequest(payee, amount, reference);
    if (request.lastEpoch === undefined) throw new MessageError(REFUND_NETWORK_ERROR_TEXT);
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
      const options = { timeoutMillis: TIMEOUT_MILLIS };
      const result = this.devnet.needsExpiryVoid(payment) ? this.#client.cancelPayment(payment, this.shop, options) : this.#client.submitPayment(payment, payment, options);
      const fields = await result.then(({ epoch }) => ({ outcome: "final", epoch }) as const, (error) => {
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
