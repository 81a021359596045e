# KB205: history and votes outlive their lost checkpoints

**Found** by a model tester. `log/` was deleted on all five validators, and the documented vouch resumed from an earlier checkpoint. Healthy validators then served two roots for one checkpoint, and attested a lost payment as final. A later restart could stop the network with `conflicting_checkpoint`.

**Cause.** A start kept the history and the write-ahead records above the recovered checkpoint. They then stood for the new checkpoints and epochs with the same numbers.

**Fix.** A start discards that history. It ignores those votes once a later record shows that the validator has frozen an earlier epoch, which it does only on a chain that replaces the lost one.
**Cost:** a validator that has lost checkpoints and then takes an image no longer knows their payments.

A validator that is still stale freezes no epoch. If it restarted just as the new chain reached those epochs, it read the old votes, and could report the reversed payments with `conflicting_checkpoint`.
So a chain record with the roots of the last two checkpoints now precedes the votes after each checkpoint. A start ignores the votes after one that contradicts its recovered checkpoint or that one's predecessor.
**Cost:** one record of 64 bytes for each checkpoint. Votes that a data directory of version 7 or earlier already holds have none, and follow the first rule only.

**Failed attempt.** The first fix also deleted the votes at the start. A model reviewer showed that this loses a payment that only they record, although a peer still has the checkpoints.

**Tests.** `storage/lost_checkpoints_test.go`.
