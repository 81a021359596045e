# One failure detector

**Problem.** Four packages had their own notion of "down": two tables of status times, five triggers of a stall, and modes for an outage, its start, a depleted sample, a stalled closing epoch and a minority.
They disagreed. The checkpoint saw an outage 1.2 s after its start, and the rounds after 0.55 s. With a quarter stopped the p99 exceeded 2 s ([KB202](bugs/kb202-quarter-stopped.md)).

A trace of each checkpoint's steps showed why. With 33 of 130 stopped, checkpoints settle a payment in 0.85 s, and the rounds, when they work, in 1.2 to 1.4 s.
Each stray decision ended the stall, the full grace period returned, and the rounds failed again with payments in flight.

**Design.** Package `peerhealth` has the one table, and grades the sample: healthy, degraded, outage, rounds failing, minority. One stall rule takes its timeout from that grade.
The confirmations of R13 keep their own times, and the read polls keep their count of responsive members.

The invariant that was missing is that *validators agree on whether the rounds work.* One sample of 196 has a deviation of 3 points, so it cannot tell 20% from 25%.
Each status now has one bit: its sender suspects 24% of its own sample. By calculation, the share of validators that set it is a steep function of the absent share:

| Absent, of 2,000 | 20% | 22% | 23% | 25% |
|---|---|---|---|---|
| Bit set | 8% | 24% | 36% | 62% |

A validator stays with checkpoints while 40% of its remaining members set the bit and it suspects a sixth itself. A faulty fifth cannot be both silent and 40% of the rest.
The bit never follows other bits, so the state ends with its cause.

**Results.** These are the worst window's p99 in seconds, with 130 simulated validators and continental delays. [The pace of checkpoints](checkpoint-pace.md) has the commands.

| Version | 33 stopped, seeds 2 and 3 | 38% cut off, seeds 3 and 4 | 30% cut off with tills, seed 1 |
|---|---|---|---|
| Earlier rules | 2.66, 2.13 | 1.98, 1.89 | 2.77 |
| One detector, one stall rule | 2.38, 2.13 | 2.18, not run | 2.42 |
| And the bit, and early suspicion | 1.45, 1.45 | 2.11, 1.64 | 2.33 |

**Leaders.** Only the three scheduled leaders were ever skipped, so that timeouts could grow in a slow network. A later view now ends if its leader has been silent for that view's whole timeout.
That bound grows too, and needs no reset that liars could trigger ([KB210](bugs/kb210-undetected-outage.md)).
A scheduled leader that is three checkpoints behind is also skipped. At the end of a partition one had cost 1.1 s, and a p99 of 2.23 s instead of 2.05 s.

**Wrong guesses.**

- Early suspicion, after two statuses of the median member, was to gain 230 ms. It gains 50 to 150 ms, because rounds without answers wait for their timeout, and so send statuses only every 200 ms.
- Its first version showed a false outage to up to 10 of 130 validators in a healthy network, and no test failed. A member of only the closing epoch's sample sends just refreshes. It now covers only members of both samples.

**Rejected on paper.**

| Option | Reason |
|---|---|
| A suspicion timeout from the measured interval between statuses | When the load ends, all members fall silent within a round or two, so the suspected share passes through an outage |
| A stall by the age of the oldest undecided batch | A faulty batcher controls that age, and the frozen epoch of a stall would sustain it |
| Members that are several checkpoints behind count as absent | Checkpoints that run back to back make slow hosts fall behind, which would sustain that mode |

**Geography.** One bit, near or distant, selected five timeouts, and stayed set until a restart. They now follow the round trip within which 60% of the sample answers a lease, as its least value of 5 to 10 minutes.
Six pairs of simulations, with 40 and 130 validators, worldwide with liars and continental with 30% cut off, had the same p50 and p99 before and after. The gain is that a lasting change of the routes needs no restart.

**Not replaced.** The detection of pauses in `reads` and of suspends in `node` belongs to R13, which must not depend on a heuristic. Those in the gateway and the API serve only [admission](admission.md).
The reset of the view timeout at the return of a quorum remains, and so does the pacing of rounds by late statuses ([KB231](bugs/kb231-route-change-paces-rounds.md)).
