# KB1904: a busy payer does not recover from a pause

**Found by** a model tester, on five processes with worldwide delays. Two paused for 3 s, while one payer sent 1,500 ranged payments/s. Up to 68% had no outcome, for 24 to over 74 s. Without the pause the p99 was 0.55 s.
dce93572 has it too: 36% had no outcome, for 44 s, and it also showed at 500/s. It is a form of [KB350](kb350-second-entry-holds-a-coin.md) that sustains itself. **Fixed for a pause, open for a partition.**

**Cause,** from simulated traces of the batches and forwards. Any one payment of the backlog that timed out changed the payer's sequencer, also one that had an entry already, and that retry went to two lanes.
Two retries among 5,000 payments sufficed. Several lanes then numbered the same coins, and the wait for that conflict caused the next timeouts.

**Fix** (`gateway/sequencer_backlog.go`). For 8 s after a stall of the rounds or a pause of the validator, a payer has a backlog while its live run and its ranged payments at the gateway number at least 128. Its payments then get no second entry, and one without an entry returns to
a running sequencer at eight further timeouts, and throughout a stall.
A sequencer runs while its statuses arrive, even if its lane is silent: one gateway that got its full batches late had changed the role.

| In the simulator | Seeds with over 1% late, from 10 s after the fault |
|---|---|
| Before, a pause of 3 s at 2,000/s | 3 of 6 |
| Earlier attempts at 1,000/s: skip a lagging sequencer; wait up to 8 s for one without credits | 2 of 4; 2 of 7 |
| Attempt: a backlog is a lane that was full in the last 2 s, and an entry waits for 2 s | 1 of 10. With a pause of 10 s, 3 of 5 |
| **The fix,** on seeds that no choice used: a pause of 3 s at 2,000/s; at 500/s; one of 10 s at 2,000/s | 0 of 5 each |

That row precedes the rule for a silent sequencer, and had a further rule that was undone: one lane for every second entry of a payment with a sequencer.
With it, seed 3 of `TestSlowHostsRecoverFromAPartition` had 1.02% late, mostly of frequent payers. Dropping blocked forwards outside the sequencer's lane, and sending payments behind a gap to the sequencer, changed nothing. The tester's processes were not run again.

**Still open.** After an even partition of 10 validators for 5 s at 2,000/s, most seeds fail. In a traced run, when the cut ends, a gateway that still suspects the sequencer forwards to the next lane, and both number the same coins.
Contested coins then leave out the 7,000 entries behind them, and three checkpoints pass before those are final.

| Commit | Failing seeds of 21 to 30 |
|---|---|
| 1cff97f4 | 9 |
| 2f94f5ab, with the first fix | 1 |
| 018685cb, with the correction below | 8 |
| d43539fc | 9, and 11 of the seeds 21 to 32 |

**A smaller test hid that loss.** To save time, the expected failure had been reduced to six validators at 1,000/s, and its seeds were changed whenever they passed.
There 2 of 14 seeds failed before the correction and 4 after it, which looked like noise. The test has its original size and seeds again.

**Two regressions of the first fix,** found by a model tester on five processes at 300/s. The rule then applied at all times, and a sequencer had stopped only if it was both suspected and silent.
No lane becomes silent while the others are idle, so a killed or paused sequencer delayed the payer by 4.5 s. A faulty one that delayed the forwards caused the backlog that protected it, and kept the payer at 3.1 s.
With the correction, the tester's script has a maximum of 0.6 s for a kill, a pause, and a sudden or growing delay. The pause of the quorum passes with the seeds 1 to 12.

| Attempt | Result |
|---|---|
| Only drop the condition of silence | 1.2 s after a kill, but 3.6 s if the sequencer's large datagrams are lost |
| Also replace a sequencer that has numbered nothing for a timeout | 0.7 s for that loss. Dropped, because by reading a sequencer evades it with a few timely entries |
| Apply the rule only after a stall, without counting the validator's own pause | 3 of 6 seeds fail after a pause of the quorum |

**Cost.** In the 8 s after a stall, a sequencer that censors or delays a payer with a backlog can delay those payments by about 4.5 s instead of 0.5 s. Entries that it keeps undecided wait for their checkpoint.

**Tests.** `TestBusyRangedPayerRecoversFromAPauseOfTheQuorum`, and those of `gateway/sequencer_backlog_test.go`. Expected failure: `TestBusyRangedPayerRecoversFromAnEvenPartition`.
