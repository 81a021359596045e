# KB2181: a moved reserve file signs nothing for its whole term

**Fixed before a release, with an upgrade step.** **Found** by a model, as tester.

**Symptom.** After `mv` of the only reserve file to another file system, or of its directory within an overlay, `sign`, `open` and `release` failed until the deadline.

**Cause.** The seal of [KB1731](kb1731-copy-signs-offline.md) cannot tell such a move from a copy, and the owner had no way to state which it was.

**Fix.** `reserve confirm-move` and `ReserveFile.ConfirmMove` seal the content again, and the error names them.
**Invariant: a copy is not written before its stored deadline,** so a failed `open` or a repeated voucher does not erase the lock that the confirmation needs.

**Cost.** A move takes that step. The owner's statement is not checked.

**Test.** `TestMovedReserveFileSignsAfterAConfirmation`.

A model tester then showed that a copy with a pending lock was still written, which erased that lock. It is now read-only until that deadline too: `TestCopyKeepsItsPendingLockForAConfirmedMove`.
