# KB1981: a key command that was interrupted after finality failed at every repeat

**Found** by a model tester, on real processes, after the fix of [KB1531](kb1531-key-commands-fail-after-effect.md). The command ended in the 5 s between its payment and the checkpoint. Each repeat exited with 1, although the new key was in effect.

**Cause.** A repeat could succeed only while the wallet's payment was pending.

**Fix. Invariant: a repeat has the same result whether or not the wallet has recorded the outcome.** In both SDKs it succeeds if [no account can have replaced the record](kb1873-two-successors.md).
So the repeat of a successful command now succeeds too, while gateways have its receipt. Another wallet file still gets "already recorded".

**Tests.** `TestReplacementIsRepeatedAfterAnInterruptionOfItsProof` and `key_records.test.js`. `TestRepeatedReplacementSucceedsAfterALostAnswer` replaces `TestRepeatedReplacementSucceedsOnceAfterALostAnswer`, which required the error.
