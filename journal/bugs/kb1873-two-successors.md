# KB1873: a resumed key command misses a second successor (open)

**Found** by a model that read R26 for [KB1872](kb1872-rotation-after-a-handover.md). It was shown only on the fake ledger, which checks no authority.

**Cause.** A recovery account can name two successors within two epochs. If they are in different checkpoints, the first one has the authority for one epoch. Its rotation in that epoch applies, and the second successor can replace that key without any payment of the first. A resumed call of the first then reports success. By the same reading, so does a resumed `set-recovery-key` for the first successor.

**Why it is open.** No proof shows that a key record is the latest one of its account. Failing each resumed call would undo [KB1531](kb1531-key-commands-fail-after-effect.md).

**Test:** `TestRepeatedReplacementFailsAfterAHandoverByThePredecessor`, an expected failure.
