# KB1904: a busy payer does not recover from a pause

**Found by** a model tester, on five processes with worldwide delays. Two paused for 3 s, while one payer sent 1,500 ranged payments/s. Up to 68% had no outcome, for 24 to over 74 s. Without the pause the p99 was 0.55 s.
dce93572 has it too: 36% had no outcome, for 44 s, and it also showed at 500/s. It is a form of [KB350](kb350-second-entry-holds-a-coin.md) that sustains itself. **Fixed for a pause and for a partition without a quorum, open for the partition of a minority.**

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

**An even partition** of 10 validators for 5 s at 2,000/s still failed. In a traced run, when the cut ends, a gateway that still suspects the sequencer forwards to the next lane, and both number the same coins.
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

## No change of the sequencer without a quorum

**Cause of the loss,** in all four traced seeds. The sequencer changed 0.5 s after the start of the cut, and the stall that the corrected rule needs was detected only after 1.2 s.
That conflict delayed the drain of the backlog until the rule's 8 s had ended, and the sequencer then changed again.

**Fix.** Without a quorum no lane can make a payment final, so a successor only makes rivals. The gateway now knows within which age it has the statuses of a quorum. A faulty fifth cannot raise that age.

- While the age exceeds the timeout of a suspicion, and for one such timeout afterwards, every payer keeps its sequencer, also a suspected one. That counts as a stall.
- Before that, the age extends the timeouts that change a sequencer, and above 250 ms a silent sequencer is not skipped. Without the latter and the extension for second entries, 3 of 12 seeds still changed it at the start of the cut.
- A payment that was last forwarded within the 8 s returns to the sequencer once more. In one seed both datagrams of such a forward got no entry, and its timeout changed the sequencer.
- One seed showed [KB2470](kb2470-burst-above-the-flood-limit.md).

The seeds 21 to 32 pass, which those choices used. So do all 9 further seeds, and 12 others with the longer wait described under "Cost".
The tester's script still has a maximum of 0.6 s for a kill, a pause and a delay of the sequencer. The other runs on processes, and those of the next section, had that longer wait.
On ten processes without link delays, at 1,000/s, the bug does not show: the payer recovered within 2.1 s of the cut's end with the fix, and within 1.3 s without it, in two runs each.

**Cost.** In an otherwise idle network, the change of a failed sequencer can wait about 150 ms longer for the refreshes of a quorum.
Waiting for statuses from after the whole timeout took up to 1.2 s after a kill, and failed `TestReplayedPurchasesDelayNoLaterOne`.

## Still open: the partition of a minority

With 30% cut off for 5 s at 2,000/s, the majority keeps the latency, but 4 of 12 seeds are late from 10 s after the cut. A returning validator still lacks the sequencer's batches, so its gateway sees no sequencer and forwards to another lane.
One such entry can move the role. The majority has had no stall, so the timeouts of that conflict change the sequencer again.

| Attempt, not kept | Result |
|---|---|
| A conflict between two lanes counts as a stall for that payer | 2 of those 4 seeds recover in time. By reading, a faulty batcher could take the role by a conflict and then delay the payer for 8 s |
| An outage counts as a stall | 2 of 12 other seeds fail, which is no measurable gain |

**Tests.** `TestBusyRangedPayerRecoversFromAPauseOfTheQuorum`, `TestBusyRangedPayerRecoversFromAnEvenPartition`, and those of `gateway/sequencer_backlog_test.go` and `gateway/missing_quorum_test.go`.
Expected failure: `TestBusyRangedPayerRecoversFromThePartitionOfAMinority`. With the fix, seed 2 of the expected failure `TestOverloadOfCheckoutsKeepsTheGoodputOfSlowHosts` reached 91% in one version, and seed 3 only 69%, so seed 3 is now the [expected failure](kb23-congested-large-network.md#beside-a-silent-fifth), and seed 2 a passing test.
