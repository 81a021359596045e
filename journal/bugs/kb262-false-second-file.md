# KB262: a sole wallet file assumes a second one

**Fixed.** The file counts its verified voids. Test: `TestCancellationsImplyNoSecondFile`.

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found** by a model tester. After a cancellation and a rewrite of the log, `Send` without a connection signs nothing.

**Cause.** A void spends a coin but does not raise `spent_count`. The rewrite drops the record that shows who has signed that coin, so the next process takes it for another file's ([KB9](kb9-second-wallet-file.md)).

**Failed attempt.** A rewrite recorded up to which coin the file had signed without a gap. That included coins that expired unspent. A model reviewer let a second file spend those, and the first one paid a request again after 10 minutes, in 3 of 3 wallets.
A double charge is worse, so it was undone. Counting only refusals for a conflict would not suffice, because the winner can be another file's payment.

**A second trigger** is a regression of [KB266](kb266-expired-coins-hide-second-file.md), which a model reviewer showed in 10 of 10 runs. A shop cancels a sale, and a call that signs nothing stores the coin as spent.
After the expiry, the wallet verifies the refusal while one of its two gateways is down, and so records it as `expired`. Believing that one gateway's reason would let it hide a second file again.

**Tests.** Expected to fail: `TestRewriteAfterACancellationImpliesNoSecondFile`, `TestUnconfirmedConflictImpliesNoSecondFile`.

**Successors.** `TestCancellationsImplyNoSecondFile` replaces `TestRewriteAfterACancellationImpliesNoSecondFile` and `TestUnconfirmedConflictImpliesNoSecondFile`.
