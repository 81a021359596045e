# KB1982: a false absence made a repeated `rotate-key` succeed for a replaced key

**Found** by a model tester, on real processes, after the fix of [KB1825](kb1825-resumed-rotation.md). After two rotations, the first command was repeated, and the only gateway that answered omitted the record's proof once. The command exited with 0.

**Cause.** The call believed the absence, and took the wallet's stored outcome for that of a new record.

**Fix. Invariant: the payment of an earlier call counts as a new record only if a certified header shows that the record was missing.** Otherwise both SDKs check it like any repeat.
Requiring the absence from more gateways was rejected without being built, because a leaked key could then not be replaced while a listed gateway is down.

**Cost.** One header for a call that resubmits a pending payment.

**Tests.** `TestFalseAbsenceOfARecordReportsNoReplacedKey` and `key_records.test.js`.
