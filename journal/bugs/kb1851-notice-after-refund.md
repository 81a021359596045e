# KB1851: a late payment has no notice after a refunded other amount

**Found by** a model tester in Chromium. 2.00 was paid for 20.00 and refunded. The right payment arrived two sales later, without a notice.

**Cause.** The store set `isPaymentUnseen` only at a sale's first payment, and the purchase has no debt.

**Fix.** Every rise of the paid amount sets it. A tab that shows the sale clears it once for each paid amount, instead of once for each sale.

**Cost.** One more write to the store for each further payment of a shown sale.

**Test.** "a payment after a refunded other amount has a notice only if no tab has shown it" in `page.test.js`.
