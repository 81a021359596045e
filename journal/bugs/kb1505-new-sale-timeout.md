# KB1505: `payment submit --new-sale` exceeds its timeout, and its repetition rejects its own payment

**Found by** a model tester, on real processes with a round trip of 100 ms: 44 of 96 sales failed, 11 of them debited.

**Causes.** The start, which takes about 5 s, shared the 5 s of the submission. A repeated command began a later sale, to which the payment was a verified repeat.

**Fix.** The start has its own timeout, also in `payment wait`. The command stores the start under the payment's ID before it sends anything, and deletes it once a submission, a cancellation, a wait or a lookup has reported the outcome.
At first only the first two did. A model tester then let one payment pay a wait and, through the stored start, a later submission.

| Option for the repetition | Verdict, by reasoning |
|---|---|
| Name the start in the error | A script that repeats the command, as the help directs, still gets the wrong answer |
| Refuse `--new-sale` for such a payment | Never wrong, but that script stops |
| Resume the stored start | Chosen |

**Cost.** One small file for each open sale. A till that resolves an unknown outcome otherwise, as from a statement or on another host, keeps the file, and accepts that payment once more. Without a writable directory, the command prints the start in a warning.

A watcher leaves the file ([KB1779](kb1779-watcher-ends-a-sale.md)).

**Tests.** `TestRepeatedSubmissionResumesItsNewSaleUntilTheOutcomeIsReported`, `TestStoredStartAcceptsNoPaymentThatAnotherCommandHasReported`.
