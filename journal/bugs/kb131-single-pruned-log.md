# KB131: stale validators never caught up from one survivor

**Found by** a model tester, on real processes. **Fixed.**

**Symptom.** With one surviving disk of five, whose log was pruned, validators on old backups and archives on empty directories stayed in `catching_up`. Step 3 of the recovery never ended.

**Cause.** Such a validator takes an image only after f+1 peers have answered that they have pruned its next checkpoint, so that liars cannot order a state sync. Only peers that have applied that checkpoint count.

**Fix.** One answer suffices for a validator that is not voting, if no certificate forms and no peer has begun to send the checkpoint for 22 s.

**Cost.** If every honest holder is unreachable for that long during an outage, a liar can cause a state sync, and so a gap in an archive.

**Test.** `TestOnePrunedAnswerSufficesOnlyWithoutAHolder` (5 and 10 validators).
