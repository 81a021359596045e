# KB7: a sample can hide a final payment from a read

**Found by** models, by analysis. The test shows it on 150 replicas in one process.

**Symptom.** Above 128 validators, one whose sample is mostly liars and cut-off validators serves an old account, and an old checkpoint for 9 to 13 s.

**Cause.** A read trusts alpha members of one sample. At 150 validators that is 69, while 30 can lie and 59 can be cut off from a quorum.

**Still open.** No fix was implemented. Those 69 send exactly what they send in an idle network in which the other members are down, and there the read must be served.
So no rule on the sample alone is both certain and available with a fifth down. Certainty needs recent word from n - quorum + f + 1 validators, three fifths of all.
That is a status from every validator to every other in each refresh: at 2,000 validators, 5,000 messages a second for each, idle or not, where the tick now limits statuses to 2,450.
It would give up sampling, and it could not be tested at that size. Outcomes and attestations are not affected.

**Tests.** `TestCutChosenFromASampleServesNoOldAccount` in `internal/replica` is expected to fail.
