# KB2441: a reset of the register let a vouch accept a proven rollback

**Narrowed** to [KB2530](kb2530-reset-before-the-proof.md). **Found by** a model tester, on real processes. Four of five validators started on old images, and their registers showed the missing votes. After `register reset`, `vouch --disk-is-current` succeeded.
With the survivor paused, 20 of 20 final payments were reversed. Without registers, that vouch was refused.

**Cause.** Beside a register, a proof of a rollback left no mark, because the register verifies the vouch. The reset then erased the only evidence.
A copy of a crashed validator likewise needed no checksum after a reset, although the new register knew only the copy's votes.

**Fix.** The proof always leaves a mark, and so does a new register. A register that is replaced on a stale directory or a copy waives neither the first mark nor the checksum. The tester's script passes, with all four vouches refused.
A directory that only an earlier release has compared with its register gets the mark at its next start.

**Cost.** After a reset, a stale copy needs `--original-checksum` or `--accept-lost-votes`, like one without a register. So does an original with a proof that its standby has made.

**Tests.** `TestReplacedRegisterHidesNoRollbackFromAVouch` and `TestRegisterThatWasResetOnACopyDoesNotVerifyIt`.
