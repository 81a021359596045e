# KB205: history and votes outlive their lost checkpoints (partly fixed)

**Found** by a model tester. `log/` was deleted on all five validators, and the documented vouch resumed from an earlier checkpoint. Healthy validators then served two roots for one checkpoint, and attested a lost payment as final. A later restart could stop the network with `conflicting_checkpoint`.

**Cause.** A start kept the history and the write-ahead records above the recovered checkpoint. They then stood for the new checkpoints and epochs with the same numbers.

**Fix.** A start discards that history. It ignores those votes once a later record shows that the validator has frozen an earlier epoch, which it does only on a chain that replaces the lost one.
**Cost:** a validator that has lost checkpoints and then takes an image no longer knows their payments.

**Open.** A validator that is still stale when the new chain reaches those epochs, and restarts just then, reads the old votes. It can then report the reversed payments with `conflicting_checkpoint`.
The records name no chain, so a start cannot tell the new checkpoints from the lost ones that a peer has returned. That needs a new format, and was not built.

**Failed attempt.** The first fix also deleted the votes at the start. A model reviewer showed that this loses a payment that only they record, although a peer still has the checkpoints.

**Tests.** `storage/lost_checkpoints_test.go`. `TestVotesAfterLostCheckpointsDoNotApplyToAnotherChain` is expected to fail.
