# KB1504: a cancellation reports an earlier sale's payment as paid

**Found by** a model tester, on real processes. A customer handed over an old payment of a printed code. The submission had no outcome, and `payment cancel --request` then exited 0.

**Cause.** A cancellation was exempt from the start of the sale, and the command could not take one.

**Fix.** A cancellation ends in the [same decision](kb1503-renewal-underpayment.md) as a submission. It is still sent without a start, because a refusal needs none, but a final payment is then an error.
The command has `--sale-file`, and finds the start of a `payment submit --new-sale` itself ([KB1505](kb1505-new-sale-timeout.md)).

**Tests.** `TestCancellationReportsOnlyAPaymentOfItsSaleAsPaid`, `TestCancellationOfAnUnpaidPaymentNeedsNoStart`, and `testdata/sale_traces.json`.
