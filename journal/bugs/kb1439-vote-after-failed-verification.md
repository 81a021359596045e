# A vote follows a failed verification

**Open. Found by** a model, as a reviewer.

**Cause.** An adopted batch (R21) stays in its chain when its late verification fails. That needs more liars than the bound permits.

**Left to try.** No fix was built. The validator could store the batch as evidence and stop, as after a conflicting checkpoint. Any defect that makes honest validators disagree on a batch would then stop them.

**Test.** `TestNoVoteFollowsAFailedVerification` is expected to fail.
