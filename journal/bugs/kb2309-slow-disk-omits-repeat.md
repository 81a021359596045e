# KB2309: a gateway with a stalled disk omitted the mark of a repeat

**Found by** a model tester, on five validator processes. With stalls of 2 s, 109 of 797 second requests lacked the mark, so two tills accepted one payment.

**Cause.** A payment's age was computed at its decision, and applied when the log had been synced. The wait for the disk was missing.

**Fix.** The event loop adds that wait. In one run of the tester's script, none of 813 second requests at that gateway lacked the mark, and 2 of 303 new payments had it ([KB1506](kb1506-missing-repeat.md)).

**What remains.** A second model tester, on a busy machine, still saw 3 to 4 of 80 repeats without the mark, against 45 before, and 4 to 13 of 80 new payments with it, against 1. The cause is unconfirmed. Both are listed under KB1506.

**Test.** `TestAgeOfAFinalPaymentIncludesItsWaitForTheLog`.
