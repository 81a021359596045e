# KB350: a ranged entry that cannot apply holds a coin

**Found by** a model that read the code, and again in the scenarios `liars-and-disks` and `random`. **Mostly fixed.**

**Symptom.** Only the frequent payers with ranged payments were slow, by up to 20 s, also long after any crash. The first suspects, the egress scheduler and the view timeouts, were not involved.

**Cause.** A signature does not cover the coin, and the lab's liars give each forward a coin, also a repeated one. Validators opposed the repetition, but let it count as a predecessor, so the next payment was decided behind a gap.
Its retry got the coin of the gap. The first entry could then never apply, and no rival of a decided entry gets a vote (R2). The backlog at that coin caused the next such entries.

R18 was that lenient because its verdict at a batch's arrival was permanent, although the order of arrival differs between validators.

**Invariant.** An entry gets votes only after an unbroken run of entries that get votes, and the result does not depend on the order of arrival.

**Fix.** Such an entry is suspended, and reviewed in each round (`snow/suspended.go`). That removed three exceptions: opposed predecessors, the gap at the start of an epoch, and a second coin for a request if it is the payer's next.

Each cell is the worst second's p99 in 12 seeds of 10 simulated continental validators, as the count of seeds above 2 s and the highest value. One payer makes 8 payments/s, or 50 in the last column.

| Rule | `padded-statuses` | The same, from 3 s after an even partition of 8 s | 10% loss, and reordering by 100 ms |
|---|---|---|---|
| Before | 2; 17.8 s | 11; 17.5 s | 12; 17.4 s |
| Suspension, but the next coin is always accepted | 0; 1.3 s | 4; 9.3 s | 12; 10.4 s |
| Suspension | 0; 1.3 s | 2; 9.3 s | 12; over 20 s |
| **And of ranged rivals, the lowest lane is preferred** | Not run | 2; 9.3 s | 11; 12.7 s |
| The same with that exception for the next coin | Not run | 3; 9.3 s | 12; 13.4 s |

On ten processes, `liars-and-disks` had a worst window of 5.6 s before, and of 1.04 s and 0.55 s after.

**Failed attempt.** The strict rule with permanent verdicts. An opposed entry is never adopted, so a validator that had missed one entry of a busy payer opposed all later ones without end.

**Still open.** Two lanes that number at once can divide the votes, which only a checkpoint settles.
An entry that cannot apply could stop being a rival, but that changes R2, R10 and R15. Letting it spend its coin is simpler, but a faulty batcher could then refuse an exact payment.

**Changed tests.** `TestReplayGuardResumesAnEntryThatHasOvertakenItsPredecessor` replaces the test of the tolerated gap. `TestReplayGuardOpposesEntriesThatCannotApply` now also opposes the successor of a gap.

## A second attempt, and KB650

**KB650's cause** was not the held coins. The sequencer followed from the indexed entries. Suspended ones are in no index, and a checkpoint ends contested ones, so the role lapsed while the payer's payments were pending.
Gateways then chose lanes by their own marks, and up to four lanes numbered the same coins, in every second epoch. The voter now keeps the lanes of such entries for one more checkpoint (`snow/numbering.go`).

In one reduced run each, with 30% cut off, checkouts, 100,000 wallets and 6,000 payments/s, the payments without an outcome in 6 s fell from 26 to 0. Frequent payers then had a p99 of 4.0 s, and the others 2.5 s. Peak load was not run.

**Under loss, nothing else helped.** Each row has 16 seeds of the last column's load above, with interim steps and the vote in the home lane.

| Variant | Median p99, s | Highest, s |
|---|---|---|
| Before | 2.1 | 7.7 |
| **The longer role** | 2.2 | 7.7 |
| A repeated entry of the same payment does not move the role | 3.8 | 9.3 |
| Gateways skip an impaired sequencer | 8.3 | 13.1 |
| The longer role, and a successor numbers one coin and waits for its decision | 3.1 | 8.2 |
| The longer role, and four timeouts for a sequencer instead of two | 2.4 | 11.0 |

*Wrong guess: all gateways see an impaired lane alike.* Under loss each sees its own, and every needless change of the sequencer costs seconds.

**A further attempt at KB650, not kept.** While the rounds stall, `hasSequencerBacklog` held for every payer with a running sequencer, so that no timeout caused a second entry or a successor.
In one run of the expected failure with four payers, the p99 rose from 3.2 to 3.4 s, and the p90 from 2.1 to 2.7 s. The control stayed at 1.9 s.

## Overdrafts

R18 tested each entry's funds alone, so a faulty batcher could get two payments decided that the balance does not cover together. The guard now keeps the sum of the debits before each accepted entry, and suspends one that they leave unfunded.
That costs a read of the payer for each entry, and two lookups behind an unspent coin. The sum starts anew at an exact entry that arrives before its predecessor, because R18 does not apply to that one.
The tests are `TestDecidedEntryOfAnOverdraftHoldsNoCoin` and `TestReplayGuardSuspendsAnEntryThatItsRunLeavesUnfunded`.

Divided votes stay open. `TestBusyPayerIsFinalInTimeUnderLoss` is their expected failure: with 10 validators, 20 payments/s and 10% loss, the slowest payment took over 2 s in 4 of 8 seeds, and up to 4.8 s.
