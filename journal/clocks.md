# Two clocks: what is revocable, and what is not

**Problem.** One checkpoint time did two jobs. It kept expired payments out of batches, for which it must follow an outage at once. It also refused them, for which it must never decrease.
So one wrong median was permanent ([KB34](bugs/kb34-clocks-ahead.md), [KB255](bugs/kb255-minority-of-clocks.md)), and four versions of a filter for jumps had each moved the fault elsewhere. Eight tests were expected to fail.
A model reviewer then found a fault with all clocks right: after an outage of an hour, a faulty batcher got votes for a payment 59 minutes after its expiry, because votes were withheld only while the filter saw a jump.

**Design** ([rules and argument](../docs/safety.md#clocks)). The time is the plain median, and decides only what is revocable. A time floor refuses payments, and advances by monotonic clocks.
A payment that has expired on arrival never gets a vote. A payment with a last epoch needs no floor, but signed payments of version 1 and a fare that lasts a day have none.

## What refuses a payment without a last epoch

| Option | Result |
|---|---|
| Nothing: `expired` is only a decline, and a void gives the refusal | No clock matters at all. But a payment behind a gap or without an account has no void, and would never get an outcome. Programs that wait for `refused` would wait forever |
| Anyone can void an expired payment | The same gap. Wrong clocks would also let a liar void funded payments, and R14 and R15 would need clocks |
| The highest time so far | Version 1 payments would not recover from wrong clocks |
| A floor that gains at most a share s on the monotonic clocks | Clocks that are ahead for d put it s × d ahead, and an outage of length l takes l / s to catch up. At 1%, payments of 5 minutes are falsely refused after 8 hours, and an outage of a day lags for 100 days (calculated) |
| A floor that never gains | No false refusal, but the lag is the sum of all outages |
| **A floor that adopts a lead after 24 hours without a break** | Chosen. No false refusal before that, and every lag ends |

Some such limit is unavoidable if a time ever refuses a payment after an outage: clocks that stay ahead give every validator the inputs of an outage. The cost is that refusals as `expired` lag by the downtime for a day after a restart of most validators.

## Which clock withholds a vote

| Option | Result |
|---|---|
| The validator's own | Prototyped. Three fast clocks in a bare quorum of seven left a valid payment pending. Ten tests of the checkpoint time failed too, and a minority of clocks can be most of one proposal's reports |
| Corrected by a majority of the members that respond | Built. Two tests that had passed failed: when right validators stopped or cosigned, the wrong minority of all became half of the rest |
| The same, computed for each batch | 22 µs and 8 KB with 196 members, on a loaded machine. A report now computes two limits, and a batch only compares |
| **Corrected by a majority of all known clocks** | Chosen. Stopped validators with wrong clocks still count, which matters only if most of all clocks were wrong |

The earlier readings were dated by their arrival. With a correction in both directions, acks that wait out a pause would have set right clocks back by that pause. So a reading is an interval from the request to the ack.

## What each part gains

| Part | Test that fails without it |
|---|---|
| No vote after the expiry | `TestFaultyBatcherChargesNoExpiredPaymentAfterAnOutage` |
| A time that can decrease, and the floor | `TestTimeCanDecreaseAndTimeFloorCannot`, `TestPaymentIsDeclinedDuringAStepOfAllClocksAndFinalAfterIt` |
| The correction by the majority | `TestClocksAheadOfMostOthersOpposeNoPayment`, `TestMinorityOfClocksNeverMovesTheTimeFloor` |

Seven of the eight expected failures pass. The thresholds of 5 s and 3 s and the delay of 15 minutes are gone. Dates now follow a wrong majority at once, where the filter held them for 15 minutes if over a fifth of the clocks were right.
[KB330](bugs/kb330-false-lock-after-outage.md) remains of the faulty batcher's fault.

## On real processes

These are single runs of `voltra-lab promises` with 10 validators on 4 shared cores, at 300 payments/s. `clocks` and `kill-all` passed.
So did a variant that restarted all validators with clocks a day ahead, and 20 s later with right ones. No payment was final for 20.9 s, none was refused without a cause, and the p99 then returned to 0.3 s.
The period of 24 hours is tested only in virtual time.

## Corrections after the review

The [review](review-vetoes-clocks-restore.md) found three results that still relied on a revocable time. The options that were not chosen were compared by reasoning, and not built.

| Bug | Option | Verdict |
|---|---|---|
| KB420, statements | Divide periods by the floor | One header for each bound. But with all clocks right, a day's statement after an outage of an hour would lack its first hour |
| | Probe later headers at doubling distances | Few requests, but a second fault or an outage can cover the probes |
| | **The last passage of the time, verified until the floor reaches it** | Each instant has one bound, and dates stay right after an outage. It costs a request for each checkpoint of the lag, 1,800 for an hour (calculated), and a period closes late by the lag |
| KB421, recent checkpoints | Reject only a future time | One lying gateway still succeeds when the real time passes it |
| | Require a recent floor | No sale could begin for a day after an outage |
| | **Only the floor is conclusive, and a recent time shortens the wait for others to 0.9 s** | With the usual wait, a silent gateway would have cost each request 5 s for that day |
| KB426, paused hosts | Forget the members' clocks at a step | A minority whose clocks step would then report its wrong time |
| | **Only votes ignore the clocks from before a step** | Such a minority withholds votes until a report has compared new clocks, normally the second |

KB425 stays open: both proposed fixes need a new command or stored state. The command would also end KB34 for wall clocks, but refusals would then lag after every outage until most operators act.
Statements by date would close late for as long. [KB330](bugs/kb330-false-lock-after-outage.md) is narrower.

## A bounded rate after the 24 hours

The floor adopted a confirmed lead at once, so clocks that were a year ahead for a day refused payments of version 1 for a year. **Invariant:** the duration of a clock fault bounds the recovery, and its size does not matter.

| Option (calculated; the last is also tested in virtual time) | Refusals after a year's lead for 25 hours | The lag of an hour's outage ends after |
|---|---|---|
| At once, after 24 hours | 1 year | 24 hours |
| A gain of 1% from each start, which would close KB425 | 15 minutes, but false refusals begin after 8 hours | 100 hours; 100 days for a day's outage |
| **Twice the rate, after 24 hours** | 1 hour | 25 hours |

The cost is that a long outage, or an old genesis, lags for its own length again. KB34 and KB425 remain as a pair. A lead of duration t gives validators the inputs of t after an outage,
so whatever lag a rule closes in t, the same rule puts the floor that far ahead. Only an input from operators could avoid both. Storing the observed duration would close KB425 alone, and is not built.

## Replaced tests

| Test | Reason | Replacement |
|---|---|---|
| `TestClocksAheadMoveNoCheckpointTimeInSampledNetwork` | The time follows a majority | `TestClocksAheadRefuseNoPayment`: the same share moves no floor, and a payment from before the fault is final after it |
| `TestClocksBehindOnlyDelayAJump` | It required the delay of 15 minutes | `TestCheckpointTimeFollowsAnOutageWithMostClocksRight`, with the same clocks |
| `TestExpiredPaymentIsNotFinalWhileAJumpIsDelayed` | The same | `TestFaultyBatcherChargesNoExpiredPaymentAfterAnOutage`, with the same clocks and a batcher in place of the gateway |
| `TestRestartedValidatorOpposesAnExpiredPaymentButNotItsVoid` | The same | That test, whose first batches precede any report, and `TestOutageDelaysARefusalAsExpiredButNoCancellation` |
| `TestReplacedReportOmitsAContradictedJump` | It had a wrong majority | `TestReplacedReportHasTheNetworkClock`, with a minority that is most of the reports |
| `TestFaultyBatcherChargesNoExpiredPaymentAfterAPauseOfAllGuests` | Its idle replicas skipped the tick, and got the batch without any time after the pause | It runs that tick. A mutation shows that it fails without the fix |
| `TestWrongClocksMoveNoOtherDate`, and the chains of `storagetest` | Their times preceded the genesis, or their floor never advanced | The same expectations, with the floors of running validators |
| `TestSteadyClockFollowsAnOutageAfterTheConfirmationPeriod`, and the callers of `completeConfirmationPeriod` | A lag closes gradually | The same expectations an hour later, which also lengthens each clock fault |
