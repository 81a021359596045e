# KB1511: a batch voids a payment that its earlier entries fund

**Found by** a model tester, on real processes. The last of 40,000 payments of a bank funded the next entry, which was refused.

**Cause.** The SDKs send by sequence number, so that entry went first, and its decline caused a void.

**Fix.** Only a submission of its own can void a payment, and it starts once the entries that pay its payer have their results. Later entries count too, except for the payments in a cycle of waits that no running submission can fund. For those only earlier ones do, so a cycle ends as in the order of the input.
The first version did that for all payers once no group was open. A model tester showed that it voided a payment whose credit was still behind a gap.
The second did it for all later payments of a cycle's payers, and ignored the credits from outside the cycle. Another model tester showed both.
The third ended a cycle although a credit had funded one of its payments since the decline, as a further model tester showed. Such a payment is now sent again first.
Sending in that order was rejected: a batch is promised to work in any order, and a later entry could fund a payment before.

**Cost.** Such a payment is declined once, which takes a second.

**Tests.** `TestBatchThatIsFundedInItsOrderIsFinal`; `TestBatchGivesTheResultsOfTheSharedTraces` and `batch_traces.test.js`, which replay `testdata/batch_traces.json`.
