# KB1607: two journals both reported one fare as `captured`

**Found** by a model tester, on five validator processes: two commands, one after the other, reported 12.00 for 6.00 received.

**Cause.** Within one epoch both sign the same payment, and the depot ignored that the gateway reported it as a repeat. One journal also counted a payment twice for two vouchers that differ only in their amount.

**Invariant: `captured` is the first report of a payment.** A payment that was final before is `captured_earlier` ([KB1824](kb1824-new-capture-reported-earlier.md)), and a second voucher of one payment is `number_used`.

**What remains (KB1730).** Two depots that both record the same payment before it is final. They send the same bytes and get the same answers, so neither can know that it is the second. Both reports have the same `payment_id`.
The only free fields of a capture are its last epoch and its lowest sequence number. A build that added a random 0 to 199 epochs to the last epoch passed the expected failure once. But it leaves one collision in 200, and a refusal waits for that epoch, so each loss would take up to seven minutes instead of 20 s. It was not kept.
A payment of the operator to itself could choose one depot, but every wallet file of the operator would then need confirmations. A fix needs a free field in the ledger's format.
`TestOnlyOneOfTwoSimultaneousJournalsReportsACapture` is expected to fail.

**Tests:** `TestSecondJournalReportsTheSamePaymentAsEarlier`, `TestTwoVouchersOfOnePaymentAreCountedOnce`.
