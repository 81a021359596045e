# KB1531: key commands reported a failure after they had taken effect

**Found** by a model tester, on five validator processes. Naming a successor exited with 3 when the recovery key could not fund it too. The advised repeat of `rotate-key` after exit code 4 exited with 1.

**Cause.** The funding's refusal was the result of the whole call, and an existing record was an error even if it came from the interrupted call.

**Invariant: the result is that of the key record.** Missing funds are `ErrRecoveryUnfunded`, for which the command warns and exits with 0. A call whose wallet has [paid for the record](kb1981-interrupted-key-command.md) succeeds, unless the record can have a successor ([KB1825](kb1825-resumed-rotation.md)).
Any other existing record stays an error, because no account proof shows whether a later one has replaced it. Its message now says so.

**Tests:** `TestRepeatedReplacementSucceedsAfterALostAnswer`, `TestRecoveryAccountIsReportedAsSetWithoutItsFunds`, and `key_records.test.js`.
