# KB780: a suspended entry resumes in a frozen epoch

**Found by** a model, in a [review](../review-suspension-and-adoption.md#findings).

**Cause.** An entry that passed R18 only after the freeze became a rival and a predecessor, although no round votes for it there. Its successor could then be decided behind a gap, and hold its coin until its checkpoint.

**Fix.** In a frozen epoch, an entry resumes only once enough sample members have decided it for an adoption. Closing it at the freeze would have lost those adoptions.

**Test.** `TestSuspendedEntryDoesNotResumeInAFrozenEpoch`, which was the expected failure.
