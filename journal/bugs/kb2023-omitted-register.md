# KB2023: an omitted register lets a reserve file adopt another file's lock

**Found** by a model tester, on real processes, as the rest of [KB2004](kb2004-voucher-explains-a-foreign-lock.md). During an extension that never arrived, a gateway denied the register of a captured fare.
That capture later explained the lock of a second file, and both files signed.

**Cause.** The file took the unproven absence for "not captured yet", so it counted the capture once in the sequence number before its lock, and once after it.

**Fix.** No capture counts toward a lock if the register of an uncaptured voucher had no proof, in both SDKs.

**Cost.** A register exists only from its first capture on. So a file whose extension is forgotten, and whose first fares of a register are captured afterwards, can sign nothing until the deadline. A lower balance still explains one capture.

**Tests.** `TestOmittedRegisterExplainsNoLockOfAnotherFile`, and "KB2023" in `reserve_faults.test.js`. `TestVouchersExplainOnlyTheirCapturesAfterAForgottenExtension` runs with and without an earlier capture in the register.
