# KB14: 100 honest validators of 160 form no checkpoint for 19 s

**Found** by a model, in one [run on many machines](../fault-testing.md) with 32 liars and a power loss. The checkpoint followed within 3 s of the restarted validators' first votes.

**The cause is not confirmed.** That run logged no reason. It fits [KB29](kb29-undetermined-entry.md): among 100 reports, an entry with 10 to 36 locks and under 86 votes is neither eligible nor excludable,
and further reports settle it. Exhausted budgets of batch requests (KB36) fit too. Both are fixed, and `checkpoint_blocked` now names such a cause after 20 s.

**Failed attempts.** Fourteen simulator runs of the unfixed code did not show the stall. They had 160 validators, a fifth in the modes `mixed` or `silent`, a crash of 21% for 8 s, and 100 or 300 payments/s.
Their slowest payment took 8.4 s. The run on many machines was not repeated.
Five runs of the present code did not show it either. They had exactly 100 honest validators beside 32 in the mode `mixed`: three at 50 payments/s with the others down for 28 s, and two at 1,500 payments/s for 10 s. Their slowest payment took 5.1 s.
The wait of the restarted validators in that run is [KB1020](kb213-paced-checkpoints.md).

One more round before a lock was [built](kb17-liars-between-thresholds.md#failed-attempt-one-more-round-before-a-lock) for the mechanism that remains open. By the bound, it leaves no honest lock on the rival at 160 validators.
It raised their p99 from 1.4 to 1.9 s with worldwide liars, and congested larger networks, so it was rejected.

**Test.** `TestHundredOf160ValidatorsFormCheckpoint` has those counts, and fails without provisional entries.
The expected failure `TestHundredOf160ValidatorsSettleLocksOnTwoRivals` has them with the open mechanism of [KB17](kb17-liars-between-thresholds.md). It does not show that this caused the stall.
