# Review of the vetoes, the clocks, the restore and the phases

A model that wrote none of this code reviewed 583932b..99e8600. The verdicts and tests are model-labelled. Each finding has a test that is expected to fail.
"Holds" means that reading the code against the argument found no counterexample. None of the proposed fixes was built for the review. [clocks.md](clocks.md#corrections-after-the-review) and [archive-restore.md](archive-restore.md#wrong-guesses) have the later ones.

| Item | Verdict |
|---|---|
| [Vetoes](#vetoes) | The proof holds. The simulator's check is weaker than it (KB424) |
| [Clocks](#clocks) | The ledger's rules hold. Clients still turn a wrong time into a verified false result (KB420, KB421), and one faulty batcher can still charge an expired payment (KB330, KB426) |
| [Restore](#restore-from-an-archive) | The restore holds. Its guard has two gaps, which lose archived checkpoints (KB422, KB423) |
| [Phases](#phases) | Equivalent to the booleans |
| [Replaced tests](#replaced-tests) | As strict, except for one promise about dates that the design gave up |

## Findings

| Bug | Cause | Proposed fix | Test |
|---|---|---|---|
| KB420 | `findFirstCheckpoint` accepts any header whose time passes the instant. One checkpoint that is a year ahead passes every instant of that year, so an archive can name it for both bounds. `findLastCheckpoint` closes a period by such a time too. While times never decreased, each instant had one checkpoint | Divide periods by the time floor, which never decreases and has passed. For a day after an outage, bounds are then late by the downtime | `TestPastClockFaultLetsNoArchiveShortenAStatement`, `TestClocksAheadCloseNoPeriodBeforeItsEnd` |
| KB421 | `rankHeader` takes every future time for recent, and then asks no other gateway. It serves sales and proven balances, and `checkpoint.ts` has the same comparison | Only a recent floor is conclusive. Otherwise take the highest number of all gateways, and reject a time that is ahead of the device | `TestCheckpointOfAClockFaultBeginsNoLaterSale` |
| KB422 | `CheckApprovals` looks at the archive only with the mark of lost votes. The stalled path resumes before the 10 s of the restore, and each new checkpoint resets that delay | An archive that is ahead of the directory proves a rollback: mark the disk stale, and sign nothing for an archived epoch. An archive that is still opening needs a decision, since votes do not wait for it | `TestValidatorBehindItsArchiveSignsNoOtherCheckpoint` |
| KB423 | No replica runs during a restore, so nothing answers an approval request. The same holds while the validator loads or runs a state sync | The node answers "required, no proposal" whenever no replica runs. `vouch` cannot refuse, because it runs offline on other hosts | `TestVouchDuringARestoreReplacesNoArchivedCheckpoint` |
| KB424 | `IsWithinFaultBound` permits a whole veto for one provisional rival. It also permits the veto of a validator that should have failed R15, so R16 can hide a defect of R15 | Explain each reversed payment, by its rival or by an earlier reversal. Fail if the validator had its lock before it passed R15, or if the proposal gets a quorum | `TestProvisionalRivalExplainsNoOtherReversal` |
| KB425 | The 24 hours of a steady clock begin again at each start | Let operators confirm the time, as for KB34, or store the observed duration | `TestTimeFloorRecoversFromAnOutageDespiteRestarts` |
| KB426 | The members' clocks from before a pause hold the network clock back, until a report requests new ones and the next one compares them | After a step of the own wall clock, forget the members' clocks, as after a suspend, and request new ones | `TestFaultyBatcherChargesNoExpiredPaymentAfterAPauseOfAllGuests` |

## Vetoes

The two cases are complete. A decided entry of the closing epoch is eligible in every valid proposal, so the first reversed payment needs an eligible rival, which is provisional or has the counts.
The first case needs the record of `CloseRivals` to outlast a proposal that fails. It does: the record belongs to the open epoch, and a start replays it before the batches.

No veto within the bound can halt checkpoints. In the first case the proposal gets no checkpoint lock, so no later leader must repeat it. In the second, an honest validator already has the certificate.
The proof does not show which case the logged run had, as [vetoes.md](vetoes.md) says.

## Clocks

All 21 mutations of R11 were run, and are detected.

| Question | Answer |
|---|---|
| Can a payment be refused as expired, and then be final? | No. The refusal uses the floor of the closing epoch, every batch is checked against a floor, and no floor decreases |
| Can an honest batcher be banned? | Not by R11. Both batchers and the evidence call `CheckEntry` with the header of checkpoint e-2, and a wall clock only withholds votes |
| Can liars move the floor? | No. They are under half of the reports, and a leader cannot omit a signed steady clock |
| Can a minority of wrong clocks? | Yes, if for 24 hours its holders know no majority of right ones. Four of ten did, without the lease acks of two others (`TestMinorityOfClocksWithoutSomeLeaseAcksMovesNoTimeFloor`). The argument had that condition, and the row of KB34 lacked it |
| Does the network recover? | Payments do. The floor can keep its lag (KB425), and the wrong headers stay usable against clients (KB420, KB421) |
| Does the upgrade hold? | For clocks, yes: a logged report keeps its signature, a locked proposal keeps its rule, and the first floor is the last time. No upgrade of processes was run for this review |

| Remainder | Is it impossible to close? |
|---|---|
| KB34 | **Only for fast monotonic clocks.** That validators cannot tell an outage from wrong clocks shows that they cannot adopt a lead *by themselves*. If only a command of its operator lets a steady clock adopt one, no wall clock moves the floor. The cost is liveness alone: until most operators have run it, refusals lag by the outage, and a cancellation still works |
| KB255 | **For the dates in headers, yes,** and for slow clocks that admit a payment. Not for the claims that clients derive: a cutoff, the end of a period and the age of a checkpoint need only a time that has passed, which the floor is |
| KB330, with a bare quorum | **Yes, without a halt.** Take a quorum with f reported locks. In one run those are false. In another they are honest, f others deny theirs, and the absent validators have decided the entry. The remaining validators get the same messages in both. A faulty leader can always present such a quorum |
| KB330, after a restart of all | **No.** There one faulty batcher suffices, with an honest leader, all reports and right clocks. The entry is excludable, so within the bound it was never decided. A leader should retain a lock on an excludable, expired entry only after a vouch or its own veto. That gives up a best effort after undetected rollbacks of over a fifth, which is beyond the bound, for a promise within it |

## Restore from an archive

| Part | Verdict |
|---|---|
| R16 covers the last archived checkpoint | Holds for a quorum with a marked validator that hears the archive. The text claimed it for every quorum, and is corrected (KB422, KB423) |
| A restore marks the disk stale | Holds. The mark precedes the first write, and outranks a vouch at the next start |
| One "pruned" answer | Holds. It only starts a state sync, which needs both certificates, so a liar gains a delay |
| Images between the intervals | Holds. They get the same verification, and one attempt in each state sync |
| The two remaining losses | The arguments hold for data that validators and archives keep. A client can still hold attestations of a lost payment, which prove the loss but restore nothing |
| KB22 | Closed. The signature covers the whole remainder of the header, so an appended key fails it. The operator's token stays replayable at its own archive |
| KB293 | Closed, within its listed limits. A certificate is checked against the archived root, and an image against a certificate |

## Phases

Every reader of `hasPassed`, `canStore`, `isStale`, `isWritingMark` and `isVoting` was compared. The enum lacks one state: stale and passed at once, which a passed disk had until its mark was durable.
Acks, cosigning and both paths already tested `isStale` there, so only the text of the status differs. No transition leaves a stale phase except through the normal path.

## Replaced tests

The test functions of the moved packages, `archive`, `node`, `statesync`, `statement` and `checkpoint` were compared by name, and the bodies of the moved and listed ones by a diff.

- **[clocks.md](clocks.md).** Two replacements are weaker on purpose. `TestClocksAheadMoveNoCheckpointTimeInSampledNetwork` and `TestReplacedReportOmitsAContradictedJump` required right dates with three fifths of the clocks ahead.
  That is acceptable once KB420 and KB421 are closed. The other three are as strict. `TestShortStepOfAllClocksMovesNoCheckpointTime` passes because the time returns; it does move.
- **[archive-restore.md](archive-restore.md).** As strict or stricter.
- **[replica-packages.md](replica-packages.md).** As strict. One change is not listed there: `TestFirstVoteWaitsUntilTheClosedTestIsDurable` restarts the validator instead of decoding its file, which checks the same.
  `TestReservationBehindLostFencesIsReplaced` now drops the acks itself, so it tests only the replacement; `TestImageAcksNoReservationThatItHadFenced` tests the fence.
