# Review of the fencing register, the later fixes and the proofs

A model that wrote none of this code reviewed it at 79b0515. The verdicts and tests are model-labelled. Each finding has a test that is expected to fail.
"Holds" means that reading the code against the argument found no counterexample. None of the proposed fixes was built.

| Item | Verdict |
|---|---|
| [Fencing register](#fencing-register) | R19 holds for votes. Recoveries have three gaps (KB501, KB503, KB504) |
| [Fixes of KB420 to KB426 and KB330](#fixes-of-the-clocks-and-the-restore) | They hold, and within the bound no entry that can have been decided is excluded. Beyond it, one case is worse (KB502). KB34 and KB425 stay open |
| [R18](#r18) | Holds, and the test is as strict |
| [Proven balances](#proven-balances) | Hold in both SDKs |
| [Verified repeats](#verified-repeats) | The comparison of epochs holds. The list of earlier payments is incomplete, also with honest gateways (KB500, KB490) |

## Findings

| Bug | Cause | Proposed fix | Test |
|---|---|---|---|
| KB500 | `BeginSale` reads one page of 16 payments, and takes it for all. `begin_sale.ts` makes the same single request | Read further pages with `known`, and return an error beyond that limit | `TestEarlierPaymentBeyondTheFirstPagePaysNoSale` |
| KB490 | The first list gives the second gateway only 300 ms, so one liar suffices | Derive that wait from the measured round trip. Also add the payments that this client has accepted before | `TestOneLyingGatewayHidesNoEarlierPaymentFromAStart` |
| KB501 | `CheckRegister` precedes the opening of the store, and only an archive runs `approvalResponder`. So a running survivor shows checkpoint 0, and counts as offline. The same code path serves a slow load | Withhold approvals whenever no replica runs, also without an archive, unless the directory is empty | `TestVouchReplacesNoCheckpointOfASurvivorWithAnUnreachableRegister` |
| KB502 | `omitsExpired` drops a survivor's lock, since a false one looks the same | None without reopening KB330. A fencing register prevents the rollback | `TestRunningSurvivorKeepsAnExpiredFinalPaymentAfterRollbacks` |
| KB503 | `decodeAcquirable` accepts any later value of its own owner, which clones share | Accept only the registered value and those of this process's unconfirmed writes | `TestCloneAcquiresNoRegisterAfterAnOutage` |
| KB504 | A copy with the registered stamp writes a new one at its start, although its seal makes it stale | Let a stale start keep the hash and the last epoch until it can vote, as one that is behind does | `TestStaleStandbyLeavesTheFirstDiskCurrent` |

## Fencing register

| Question | Answer |
|---|---|
| Can an exempt message carry an unregistered vote? | No. A leader's own report and votes reach it through the loopback, after the release. So its proposals and certificates hold only registered ones |
| Does the egress scheduler bypass the release? | No. It queues requests, and the replica builds each answer later, into the output that `holdAnswers` sees |
| What else leaves the process? | State sync, echoes, denials of an approval, applied checkpoints and outcomes that were released before. A proof's `pending_checkpoint` needs no confirmation either, and is marked as a claim |
| Is `findMissingVoteEpoch` sound? | Yes. Recovery returns a prefix, and nothing if an older live segment is missing. A stamp is dropped only with checkpoint L. The normal path has one assignment of its end, which includes L |
| Ambiguous timeouts | Hold. A late write names a stamp that is already synced |
| Vouching and restores | Each session acquires again, before it evaluates the vouch. A disk that is behind ends a pending vouch, also after a state sync or a restore |
| `register reset` | As documented. The ID is compared only at the first start, so a directory from before the reset is current if its checkpoint is at least L, also on a replaced chain. Limit 1 covers that |
| Are all images crash faults? | For votes. Above 128 validators, the acks in the reservations file are outside the register, so the limits of long reservations remain |

The standby procedure ran on five real validators and one etcd member on loopback. The first process was `fenced` and answered 503 within 1 s, and its disk stayed current beside a standby that was isolated.
A standby with an empty directory voted and finalized a payment. The first disk was then behind, and voted again after its epoch. The address was moved by a restart of the standby; a move by DNS was not tested.

All 28 mutations of R18 and R19 were run, and are detected.

## Fixes of the clocks and the restore

KB420 to KB424 and KB426 are closed as stated. KB423 is closed only for archives (KB501). The remainder of KB255 is as its row says.

**The change for KB330 should stay.** `omitsExpired` filters only the retained locks. `markProvisional` still lists every undetermined entry, and every voter recounts. So an omitted entry is excludable, and within the bound was never decided.
The price is KB502: its test passes with `omitsExpired` off, and with a downtime of 1 s. A restore of images usually outlasts a payment's expiry, so little of that best effort remains.
The survivor's report equals that of a liar, so one of the two bugs must stay, and this one needs more than f faults.

`TestWrongClocksMoveNoOtherDate` has the same expectations, and now supplies floors. `TestFaultyBatcherChargesNoExpiredPaymentAfterAPauseOfAllGuests` adds a tick, which gives the replicas the time that `HandleMessage` would.
`TestFalseLockChargesNoExpiredPaymentAfterAnOutage` covers four liars instead of one. The fifth is the leader, which stays an expected failure.

## R18

The later conditions only select first votes, about which the argument assumes nothing. The code matches the rule's text.
The rearranged `TestReplayGuardOpposesEntriesThatCannotApply` keeps every case and expectation, and adds one. It reorders "retries", and repeats an entry in "a run from the next coin".

## Proven balances

Both SDKs bind the key, the index, the opening count and both key roots to a header whose root the next certificate signs. Neither marks an absent account as verified.
A defect of `tree_history.go` could only give a proof that fails, and none was found.

The TypeScript source was read, and not run. For version 2, its IDs cover every signed field, no rival refuses a ranged payment, a ranged rival needs a receipt of the same coin, and a receipt proves no `duplicate`.

The replacements in `client/account_test.go` are stricter than the tests of medians.

## Verified repeats

Validators attest a `duplicate` with the epoch of the settlement, so no gateway can move an old payment past a start. A receipt replaces the claimed epoch.
On five real validators, `payment wait --new-sale` exited with 4 after 16 payments of one request, and with 0 after 17 (KB500).

The two replacements in Go require both payments from a watch, and are stricter about delays. A wait no longer has to return a second payment, which is intended, and its result says so.
The deleted tests and the TypeScript replacements were compared by name only.

## Review of the corrections

Another model that wrote none of this code reviewed these commits at 4ca44e8. The verdicts and tests are model-labelled. It read the code and ran targeted Go tests, but no validator processes, etcd, TypeScript or mutations.

| Commit | Verdict | Reason |
|---|---|---|
| 08d43cd (R11) | Keep | A gain is added to the origin at the start of its period, and never passes the network clock. So the gains of several validators do not add up |
| 7b4a33d | Keep | It only lists more entries as provisional, which each voter checks (R15). It closes KB502, which needs over f faults, and reopens a case of KB330, which needs one liar after a restart of all |
| 2a26c0a (R16) | Keep | It only withholds votes. The denial does not expire, so a process that sends one and then exits blocks a vouch until it returns, or the requesters restart |
| 4825324 (R19) | Keep | It accepts a subset of the earlier values, which includes every own write that can still take effect |
| a88844e (R19) | Keep | A stale start votes only by the normal path, which ends no earlier than its first stamp. A vouch takes a new start |
| 157fde0 | Keep | In both SDKs, an error, an unproven claim, a full page and a timeout all select the later checkpoint. KB505 has the remainder |
| 8a3af73, f092354 | Keep | No new charge of a cancelled sale was found. The deleted confirmation reopens a case of KB9. KB560 and KB561 fail before these commits too |

| Bug | Cause | Proposed fix, not built | Test |
|---|---|---|---|
| KB560 | `findFreeSequence` counts a kept ranged payment as the spender of the coin that the read shows, although its outcome is `pending`. So no account proof follows, and `isUnanswered` covers only closed payments | Prove the account if the read exceeds the lower bound and a kept payment stays pending. Then decline a purchase that relies on the file | `TestKeptRangedSaleHidesNoPaymentOfAnotherFile` |
| KB561 | `FailureDistantLastEpoch` needs a current proof during the call, so a timeout permits the signature. `needsCheckpoint` is false for an existing payment | Fail a connected `Sign` for as long as `needsCheckpoint` holds, also for a payment that no shop has yet | `TestDistantSaleWithASlowAccountProofIsNotCharged`, `TestDistantSaleAfterADeclinedSendIsNotCharged` |

One false claim of `forgotten` beside two honest gateways caused no second payment, with honest delays of 0 and 400 ms.

These changed tests are weaker. The others are as strict as before, or stricter.

| Test | Change |
|---|---|
| `TestFalseLockChargesNoExpiredPaymentAfterAnOutage`, `TestForgottenSaleHidesNoExactPaymentOfAnotherFile` | They passed, and are expected failures of KB330 and KB9 |
| `TestEtcdStaleStandbyLeavesTheFirstDiskCurrent` | 7f4943b and cf83ff1 only drop a wait for a stopped validator. Between them, dbb9ed7 adds a vouch, so no test requires a recovery without an operator (KB506) |
| `TestModel` | Its recovery waits for the epochs of KB545, which only its new draws reach. Its other changes are stricter |
| The tests that call `completeConfirmationPeriod` | They allow 61 minutes more for the floor to catch up, as the new rule needs. `TestSteadyClockFollowsAnOutageAfterTheConfirmationPeriod` checks the exact rate |

**The fix of KB521 was read before its commit, and should stay.** An attestor records a ranged spender only with a verified receipt, and at most one entry of a request applies (R17).
`deriveRequestOutcome` gives `final` for the same ID, and a refusal for a proven void. The requests that the spender replaces are not recorded, so its receipt refuses no paid one.
The attested epoch is that of the receipt, so an old payment cannot pass the start of a sale. The test without an archive stays an expected failure, under KB12.
