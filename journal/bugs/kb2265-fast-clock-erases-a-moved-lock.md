# KB2265: a fast clock erased the lock of a moved reserve file

**Found** by a model tester, on real processes, after the fix of [KB2181](kb2181-moved-reserve-file.md). With a clock beyond the deadline, one `reserve open` or a repeated `reserve sign` wrote the copy. `confirm-move` then found no lock, and the file signed nothing for its term.

**Cause.** The device's clock alone decided when a copy may be written.

**Fix. Invariant: a copy is written only by an `open` that has verified a checkpoint after its stored deadline.**

**Cost.** One more checkpoint request in the `open` of a copy.

**Test.** `TestFastClockErasesNoLockOfAMovedReserveFile`.
