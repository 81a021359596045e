# KB2013: a later ranged payment took the funds of an earlier one

**Found** by a model tester, on real processes, in both SDKs. A batch of four ranged payments was valid in its order, and two were refused.

**Cause.** A ranged payment needs no earlier one of its payer. So it spent the credit that a declined one was waiting for, and the credit that would have replaced it depended on the declined one.

**Fix.** A ranged payment behind an unsettled one of its payer is sent only once the credits that precede it are settled. If those wait for it in turn, its payer defers nothing more.

**Cost.** Payers who fund each other in turn take one round trip for each turn.

**Tests.** The traces of KB2013 in `testdata/batch_traces.json`.
