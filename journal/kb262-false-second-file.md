# KB262: a sole wallet file assumed a second one

**Found** by a model tester. After a cancellation and a rewrite of the log, `Send` without a connection signed nothing.

**Cause.** A void spends a coin but does not raise `spent_count`. The rewrite dropped the record that showed who had signed that coin, so the next process took it for another file's ([KB9](kb9-second-wallet-file.md)).

**Fix.** A rewrite [records](../docs/formats/payment.md#wallet-file) up to which coin the file has signed without a gap.

**Cost.** One record per rewrite. A file that an earlier release rewrote in that state lacks the count, and still asks the gateways.

**Test.** `TestRewriteAfterACancellationImpliesNoSecondFile`.
