# Review of ranged payments

A model that wrote none of the code reviewed the changes since 583932b, up to 78044b6. The tests and verdicts are model-labelled.
It read the code behind each promise and wrote a failing test for each counterexample. It ran no simulation and no real process, and did not review the wallet, the archive or R11.

## Findings

All five are within the fault bound.

| Bug | Counterexample | Cause | Test |
|---|---|---|---|
| KB400 | After a state sync, an honest validator refuses an applied payment. With f liars, that makes f+1 attestations | The history stores the image's checkpoint N without rows, and counted it as complete. The payment is applied in N with last epoch N+256, or the history ends at N-1 | `TestStateSyncRefusesNoPaymentOfTheImageCheckpoint` |
| KB401 | The upgrade halts the checkpoints | A ranged batch is malformed for 583932b, so a quorum can lock a proposal that accuses it. The new code rejected that proposal in every view. The same bytes verified at 583932b | `TestUpgradeKeepsALockedProposalValid` |
| KB402 | A replay of a paid request fails the reads of its payer and its payee | `FindUncertainAccounts` ignored `RequestSettled` | `TestReplayOfASettledRequestFailsNoRead` |
| KB403 | One withheld payment delayed its payer by 1.7 to 1.8 s in 5 of 5 epochs (5 replicas, virtual time) | R18 accepted an entry in the closing epoch whose previous coin is final only in the open one. It is decided, never applies, and stays unsettled | `TestWithheldPurchaseInTheClosingEpochHoldsNoCoin` |
| KB404 | A duplicate ends no waiting lookup | `recordOutcome` treated it like a forgotten payment | `TestDuplicateEndsAWaitingLookup` |

The review has checked the fixes of KB400 to KB402 in 0e0972b. That of KB401 adds to R9 that a lock proves its proposal valid.
This holds, because the lock is verified for the same epoch, previous root and proposal hash, and the honest signers of the first one have verified the proposal.

A trial change of one line made each of the other two tests pass. For KB403, R18 also opposes an entry for which `IsBehindEarlierSpend` holds, and `TestBusyPayerStaysFastUnderFaults` still passes.
For KB404, `recordOutcome` treats a duplicate like a refusal.

## Verdicts

| Rule | Verdict |
|---|---|
| R5, R10, R12 | No counterexample. Whether a coin finds its request settled depends only on the payer's lower coins, also if validators finalize a payment in different epochs. Restarts, images and dropped buckets give the same set |
| R6 | Holds with the fix of KB400. Step 4 of the argument is right, but the code did not meet its condition. Pruning, damage, spend proofs and a rival's receipt in both SDKs gave no counterexample |
| R14 | No counterexample to the stated promise, which is weaker than that of version 1: a later payment can take an earlier coin and the funds, and a void of an unfunded signature cancels a later funded one. A ranged void can take the coin of a funded exact payment (KB11) |
| R15, R16 | No counterexample. Locks, eligibility and the audit identify an entry by its coin and its ID |
| R17 | No counterexample to one settlement for each payer and request. The upgrade had KB401. No input was found that makes an honest batcher seal an invalid batch |
| R18 | Safe, because it only withholds votes. It did not prevent repeated delays (KB403, and the known KB350) |
| Reads | No stale answer. KB402 failed reads needlessly |

## Mutations and replaced tests

The 25 mutations of R17 and R18 were detected. Of 19 further ones, 8 passed the tests that ran: those of their package and its nearest users, but not the simulator.
One of them differs only after a collision of 64-bit hashes. The other seven now have a test and a row in `mutations.toml`:

- Both comparisons of the payer for a final replacement. Without either, any payer could have another's request refused.
- The first payable epoch, and the coin at which R15 reads a rival's eligibility.
- Both limits of the gap that R18 tolerates, and that a paid request is not unpayable.

Three test names of these changes are gone. None of them weakens a check:

| Test | Successor |
|---|---|
| `TestSecretOfAnEarlierReleaseKeepsItsReference` | `TestOnlyAStoredVoidCanHoldItsSecret` has its vector. `DeriveReference` has changed on purpose, as the changelog says |
| `TestUnconcealedVoidOfANewSecretVerifies` | The same test, because that void is now rejected |
| `TestLargestNetworksRequestByPaymentAndAnswerNoNames` | Two tests with the same assertions |

The edited tests of voids, batches and the history keep their limits. The tests that moved out of `gateway` and `api` were compared only by name.
