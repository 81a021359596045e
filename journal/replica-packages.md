# Dividing the replica into packages

**Problem.** Every method of `Replica` could write every field. The state of a restart was used in 20 files, and that of the catch-up in 19.
A changing validator set and a new fast path both have to change this code, and each package read its validators from the genesis.

| `replica`, without tests | 583932b | 8364f83 |
|---|---|---|
| Methods of `Replica` | 258 | 68 |
| Files with such methods | 37 | 13 |
| Fields of `Replica` | 34 | 37 |
| Lines | 6,201 | 1,890 |

The count of fields rose. Ten nested structs became five pointers to private state, and the parts of them that belong to the checkpoint became fields of their own.

| Package | Commit | Lines | Exported methods of its main types | Functions in its `Env` | Mutations |
|---|---|---|---|---|---|
| `membership` | 127b80d | 121 | 3 | | |
| `recovery` | 0b2182b | 2,055 | 21 | 15 | 124 |
| `catchup` | a299bbe | 1,020 | 23 | 11 and 6 | 5 |
| `reads` | 0d40f45 | 912 | 23 | 9 | 27 |
| `fastpath` | 8364f83 | 1,595 | 24 | 18 | 15 |

## Checking that nothing changed

`voltra-lab simulate` prints a fingerprint of the order of all events, the results of all payments and all roots. Each commit and its parent were built, and ran the same 42 scenarios,
in about one CPU minute. All fingerprints were equal. `membership` ran the 40 without account reads.

| Validators | Scenarios |
|---|---|
| 130 | `--faulty mixed` with double spends and tills; two crashes and an erased disk; 30% cut off; a crash of all; `--checkout` with a fifth silent |
| 1 to 40 | Liars that equivocate, forge voids or seal invalid batches; loss; slow links; overload; erased, restored and rolled-back disks with a vouch; cosigning; 200 s of absence; `--checkout` in a partition |
| 5, 6, 7, 10 | Seeds 1 to 24 of `--wallets 64 --rate 10 --seconds 20 --double-spend-percent 10 --random-faults 6 --vouch-after 30s` |

A build with `-cover` showed that the first 40 scenarios ran only 55% of the statements of `reads`. With `--checkout` they run 88% to 91% of each of the four packages that left the replica.
The simulator has no state sync, so only tests cover the choice of an image. All 171 moved mutations are still detected. Two did not compile after the move,
and one had matched the same text in another function; the check that a mutation applies finds neither.

One text differs on purpose. A disk that was both stale and passed, as after a vouch, had a missing reservation as its status. The enum has no such state, so the status describes the stale disk.

**Cost.** A simulation of 130 validators with liars took 13.6, 14.6 and 14.1 CPU seconds before `reads` and `fastpath`, and 14.5, 11.4 and 14.3 after, alternately on a busy machine. The indirect calls are below that noise.

## Decisions

- **Phases.** Five of the nine booleans of a restart became seven phases. The other four are facts about the replies, not states. A transition does not check its origin, because no peer input may reach a panic.
- **One random source.** The packages share the replica's generator. One for each would be a cleaner boundary, but would have changed every fingerprint.
- **Tests of whole networks stay in `replica`.** Their fixture cannot be shared without an import cycle. Test hooks in `recovery` would have needed about 20 methods, some of which write its state.
  The tests instead read the progress message that a peer gets. `reads.Monitor.GetEvidence` is the one view that was added only for tests, and it is a copy.
- **`Configuration.UsesLongReservations`** replaces a call with which tests switched a small network to long reservations.

## What remains

- A `Replica` has one configuration, and messages still name peers by index. `PeerID` equals the index, and only the transport's peer table uses it. Nothing calls `History.AppendConfiguration` yet.
  Keyrings, images, archive extracts, statements and the node's health still read the validators of the genesis.
- The replica builds `snow.Voter` and `snow.Leases`, and shares them with `fastpath` and `reads`, because the review of proposals needs both.

## Replaced tests

Tests that set private state run against one package, with the same cases. Other tests only read their values through an exported method or a message.

| Test | Now in | Difference |
|---|---|---|
| `TestConditionsOfCosigningWithAPassedDisk`, `TestPassedCosignerNeedsFewerRepliesOnlyFromItsFirstCommitVote`, `TestNormalPathOfCosignerNeedsCoveringReplies`, `TestEarlierReplyHidesOnlyTheReservationsOfItsTest`, `TestOneSignedLaterReservationMakesADiskStale`, `TestBoundNeedsCoveringTablesAndOutvotesALiar` | `recovery` | The test plays the peers |
| `TestRenewalsCostAtMostEightDatagramsASecond` | `recovery` | Its network half is `TestEachPeriodHasOneRenewal` |
| The last assertion of `TestValidatorThatCanLackVotesStatesNone` | `recovery` | `TestVoterWithLostVotesLacksLiveVotesAfterTheNormalPath` |
| `TestCosignersStillPassWithFurtherReplies`, `TestReservationBehindLostFencesIsReplaced`, `TestCosignerRejectsProvisionalVoidWithoutProof`, and the false locks in `withheld_batch_test.go` | `replica` | Messages are forged or dropped instead of state |
| `TestVouchingKeepsFinalVoidDespiteLaterCredit`, and the other tests that changed a running replica's start flags | `replica` | The validators start with those flags |
| `serve_test.go`, `TestPulledCertificateAndBundleNeedAQuorum`, `TestTransferTimeoutFollowsTheMeasuredRate` | `catchup` | The second also checks the valid case |
| The requested messages of the replica's fuzz test | `catchup`, `fastpath` | `FuzzRequestedMessage`, `FuzzRequestedBatch` |
| `congestion_test.go`, `TestLongPathIsNoQueueThatPacesTheRounds` | `reads` | Ten validators instead of five. The second is `TestLongPathIsNoQueue` |
| `verification_test.go`, `epoch_test.go`, `own_chain_test.go`, four tests of `batching_test.go` | `fastpath` | The members' checkpoints are an input |
