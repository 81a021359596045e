# KB1821: a restarted gateway omitted `repeat`

**Found** by a model tester, on five validator processes, after the fix of [KB1506](kb1506-missing-repeat.md). In 10 of 18 submissions, a second till accepted a payment that had become final elsewhere within 3 s of the restart.

**Cause.** A restarted validator receives statuses at once, but decides nothing until it votes, a checkpoint or two later. Only missing statuses counted as a silence, so it dated those payments by its late decision or by the arrival of their checkpoint.

**Fix.** The silence before a start lasts until the validator votes. It answers no terminal in that time. The same script then missed 0 of 18.

**Cost.** As after any silence, a new payment that is in its rounds at that moment, or that only a checkpoint of the next second brings, can be marked as an unverified repeat. No decision is delayed.

**Test.** `TestPaymentThatBecameFinalBeforeVotingResumedIsNotDatedLater`.
