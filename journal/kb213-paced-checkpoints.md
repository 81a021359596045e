# KB213: liars delay the return of a validator that the honest quorum needs

**Found by** a model, in one run of the scenario `random` on a busy machine. **Open.**

**Symptom.** Of ten validators, two lied, one was stale, and an intact one restarted. A checkpoint formed 3 s later, and then none for 14 s. The p99 was 8.35 s in the window from 10 s after the fault, where 2 s are promised.
One further run passed, as did one of c669790. Both had a gap of about 16 s.

**Cause.** A restarted validator votes after three checkpoints, or 10 s after the last one (R13). Liars that complete a quorum once in under 10 s keep it waiting for up to 30 s. Those checkpoints finalize payments meanwhile. The rule is unchanged since c669790.

**No fix keeps the protection of the normal path.** In another run the validator is a recent image without its last votes, nobody lies, and the others' checkpoints are merely that slow. It has the same disk and messages.
A timeout that counts from the start would let it vote there, and so count toward f in a network that advances without it.

**Tests.** `TestPacingLiarsDelayReturnByAtMostThreeCheckpoints`. `TestPacingLiarsDoNotDelayReturn` is expected to fail.
