# KB1607: two journals both reported one fare as `captured`

**Found** by a model tester, on five validator processes: two commands, one after the other, reported 12.00 for 6.00 received.

**Cause.** Within one epoch both sign the same payment, and the depot ignored that the gateway reported it as a repeat. One journal also counted a payment twice for two vouchers that differ only in their amount.

**Invariant: `captured` is the first report of a payment.** A payment that was final before is `captured_earlier` ([KB1824](kb1824-new-capture-reported-earlier.md)), and a second voucher of one payment is `number_used`.

Two depots that capture at once are [KB1730](kb1730-simultaneous-captures.md).

**Tests:** `TestSecondJournalReportsTheSamePaymentAsEarlier`, `TestTwoVouchersOfOnePaymentAreCountedOnce`.
