# KB1872: a resumed `rotate-key` reported success for a key that a successor had replaced

**Found** by a model tester, on five validator processes, in 3 of 3 runs. A recovery account named its successor, and its own rotation applied just afterwards, which R26 permits for two epochs. That command exited with 4. The successor rotated the key again, and the repeat of the first command exited with 0.

**Cause.** The fix of [KB1825](kb1825-resumed-rotation.md) considered only the payments that followed the record.

**Invariant: a resumed replacement succeeds only if it is the only payment of the recovery account.** Both SDKs check that. [KB1873](kb1873-two-successors.md) adds a second successor.

**Cost.** If the recovery account has paid before, a resumed call fails with "already recorded", although its key can be in effect. A first call is not affected, nor is a recovery account that pays only this replacement.

**Tests:** `TestRepeatedReplacementFailsAfterAnEarlierHandover` and `key_records.test.js`.
