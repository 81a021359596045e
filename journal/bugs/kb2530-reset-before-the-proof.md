# KB2530: a register that is reset before the proof, or after the vouch, still counts

**Open. Found by** a model that reviewed the fix of [KB2441](kb2441-reset-hides-a-rollback.md), on real processes. That fix covers only the order proof, reset, vouch.

| Order | Result | Cause |
|---|---|---|
| Reset, start on an old image, proof, vouch | Four vouches succeeded, and with the survivor paused 20 of 20 final payments were reversed. Without registers, nothing was lost | An image is not stale when it opens, so the mark of the new register is removed before the stale test |
| Vouch for a copy of a running validator, reset, start | The copy started as current, and nothing had verified it | The reset leaves the vouch |

**Left to try.** No fix was built. Keep the mark until the disk has passed a stale test, and let a reset make a directory stale if its vouch has relied on the register. Both change R13, and so need a review of their own.

**Tests.** `TestRegisterThatWasResetBeforeTheProofHidesNoRollback` and `TestResetOfTheRegisterEndsAVouchThatReliedOnIt` are expected to fail.
