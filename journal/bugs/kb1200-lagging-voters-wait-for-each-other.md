# KB1200: lagging voters waited for each other's acks

**Found by** a model tester, with a script of overlapping outages on 130 real processes. 39 validators were cut off for 12 s, and 45 others were erased. In the second round, 13 of the 85 intact ones stayed at checkpoint 39, where the others had 52. The quorum was 79, and no checkpoint formed in the 60 s until the script ended.
Ten further rounds did not show it, because it needs a reservation that ends during the cut. With a cut of 77 s and no erased disk, all 39 stopped at the end of their reservations.

**Cause.** A voter applies a checkpoint only if a quorum has acked a reservation for the epoch that it opens. Since [handovers](../key-handover.md), a validator that is over 4 checkpoints behind acks nothing.
So a voter whose long reservation had ended could not catch up without acks, and could give none before it had caught up. If the quorum of acks needed two such voters, the network halted until others returned.
A cut of 30% for a minute, with a fifth withholding acks, has the same effect.

**Invariant.** A validator that counts for nothing while it lags can catch up without any ack.

**Fix.** A lagging voter applies checkpoints without a reservation. The epochs that it opens are below its highest certificate, so [no later start needs their votes](../../docs/restarts.md#long-reservations). At a lag of 4 it acks again, and at [a lag of 3](kb2360-lagging-voter-beside-an-informed-reply.md) it needs acks itself.

| Alternative | Why not |
|---|---|
| A lagging validator acks | An old key could then count beside its successor |
| A lagging voter stops voting, and starts again | It would need a new stale test, which a bare quorum can fail |

With the fix, that longer cut ended in a final payment after 32 s, in one run on overloaded cores. Most of that was the replay of 70 checkpoints.

The test is `TestLaggingVotersWithEndedReservationsCompleteAQuorum`.
