# KB2532: a gateway that had frozen an epoch alone omitted `repeat`

**Fixed. Found** by a model tester, on five validator processes without a fault. After a ranged payment at its expiry, a wait for a sale at a distant gateway of a quiet network lacked the mark: for 6 to 12 of 120 payments of that payer, and 2 of 60 of others.

**Cause.** The gateway has opposed the first entry ([KB2400](kb2400-opposed-entry-hides-a-repeat.md)), so the payer's next payment stays queued. It takes the idle lanes for stopped, and freezes the closing epoch before the others.
They decide that epoch's last batches, which it keeps out of its rounds, and so dated by the checkpoint.

**Fix** (`fastpath/lanes.go`). After a freeze for stopped lanes, a batch of that epoch is still verified, and its payments are dated like opposed ones. It enters no round and no report, so no vote changes.
Without the verification, a faulty batcher could date a payment that nobody has signed yet.

The payer's own payments then lacked the mark in 0 of 240 waits, against 10 of 120 before, and those of others in 0 of 120. Both controls had none.

**Cost.** Such a batch is verified once more. A later call can get the mark while its payment still waits at the other validators too.

**What remains.** The early freeze and the delay of KB2400 stay. The tester also saw 503 `not_ready` for 39 of 46 resubmissions of the opposed payment at that gateway, which was not traced.

**Test.** `TestPaymentOfAnEpochThatOneValidatorHasFrozenIsDatedBeforeItsCheckpoint`.
