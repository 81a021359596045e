# Safety review

A model that wrote none of the code read `snow`, `finality`, `lane`, `gateway`, `replica`, `checkpoint`, `agreement`, the
execution and header of `ledger`, and the R4 ordering of `node` and `storage`, against R1 to R13. It found no way to a wrong
outcome, a forgotten vote or a panic. It found ways for faulty validators to stop the network.

## Findings

All came from reading. Except where noted, the mutation table has an entry that undoes the fix and fails the test.

| Finding | Effect | Fix | Test |
|---|---|---|---|
| Varints could be padded, so a valid payment could take 194 bytes. A checkpoint fetches eligible batches only up to 176 per payment | A batcher shows such a batch to enough validators to make it eligible and a fork to the rest. They can never vote: a permanent stall | `wire.Reader` rejects padding | `TestValidBatchIsWithinItsSizeLimit` |
| Honest reports could exceed a broadcast, and a valid proposal could too | A permanent stall | [proposal-size.md](proposal-size.md) | `TestWorstCaseReportsFitOneBroadcast` |
| A bare quorum of current disks failed the stale test where n+f is odd | A needless wait for operators | [restart.md](restart.md) | `TestBareQuorumOfCurrentDisksResumes` |
| At n = 5, a stale validator needed the liar's reply | It never votes again | [restart.md](restart.md) | `TestNormalPathReplyCount` |
| Each credit retried every duplicate of a blocked payment | 1,000 duplicates and 1,000 credits took 1,004,000 account reads on the event loop. One lane can hold over ten times as many entries in an epoch | One blocked entry per payment and epoch | `TestDuplicatesOfABlockedPaymentCostLinearWork` |
| A status of 40 bytes cost a pass over all separate entries of a lane, and the transport admits 128 KB/s of them per peer | Liars in a sample could use more than a core (estimate) | Four such passes per member, lane and tick | `TestCostlyStatusesAreLimitedPerTick` |
| A bundle above 64 MiB was dropped by the transport. An epoch of 45 s at peak load gives one | A lagging validator asks for it for ever | It is answered as pruned, so the peer waits for the next image | `TestOversizedBundleIsAnsweredAsPruned` |

The leader's cost of fork headers has a test, `TestHoldersOfOneForkShareTheCostOfItsHeaders`, but no mutation.

## Deviations from the design

| Deviation | Verdict |
|---|---|
| The stale test settles for n - quorum + f + 1 replies | Sound, but incomplete: [restart.md](restart.md) |
| Statuses bind by 24 bytes of the chain hash | Sound if 2^96 hashes are out of reach. A batcher chooses both forks, so the birthday bound applies, and it can prepare for a future epoch. This is the weakest cryptographic margin in the system, and is now a stated assumption. The full hash would cost 8 bytes per section |
| An empty batch is decided at once | Sound. It has no entry, later batches are bound by their own chain hash, and its level only marks the lane as active |
| The freeze by a certificate is not logged | Sound. A validator that has reported has logged its freeze. One that has not is outside the proposal, and R8 already allows each of those a lock. Votes are released only by applying the checkpoint, which is durable first |

## Mutations

`go run ./internal/lab/mutation` has 134 mutations, 5 to 28 for each rule, and all are detected. A full run took 40 s on a shared
32-core machine with a warm build cache. The first run, of 131, left five survivors:

| Survivor | Resolution |
|---|---|
| R3: the last byte of the chain hash is not compared | The test's fork now differs in that byte only |
| R6: a spent coin expires while its history lookup runs | New test. The mutant refuses a final payment |
| R7: the replica sets no budget for locks | New test from statuses to the signed report |
| R12: a bundle applies on another root | New case. The old one also had the wrong epoch |
| R10: rivals are not removed before execution | An equivalent mutant: the lowest ID either applies first or blocks the payer. Replaced |

The packages `replica` and `gateway` had no tests. Their scripted tests came before the first run, so it does not show how many
of their mutations the simulator alone would detect.

A wrong guess: the generated workload was assumed to reuse a wallet after its double spend. In six seeds it never did, so the test
for spending again replays a trace.

## Not fixed

- R2 has no memory cap of its own. The genesis caps bound the live entries at 409,600 per lane, and a faulty lane reaches that
  only if checkpoints stall for 40 s.
- A leader keeps a liar's report of up to 410 KB until the checkpoint forms: 164 MB for 400 liars.
- One liar in a sample can give every pending entry its own tally, which makes each honest status cost a pass over the entries.
- No lying mode of the lab performs the attacks in the table of findings. Only their unit tests do.

# Second review

Another model that wrote none of the code read the signature verifiers, the attestation checks of both clients, the protocol
changes since the first review, and the fault tests that their authors had changed. It found no way to a wrong outcome.

## Signatures and hashes

No finding in `edverify`, `sha256batch` or `tools/asmgen`. The review read the generator and the Go code, not the generated assembly.

| Subject | Result |
|---|---|
| Limb bounds | The generator tracks a bound for every limb and fails if one is exceeded. Its rules for sums, biases, products and carries are correct |
| Scalars | A biased scalar stays within 256 bits, and each wide sum within its words. S is compared with the group order |
| Encodings | y from p up, and x = 0 with either sign, are accepted. The table of small orders has all seven y |
| Cofactor | The sum is multiplied by 8, so a partly reduced scalar or a torsion component changes nothing |
| Coefficients | 128 fresh bits for each item, also in each part of a long list |
| Remainder lanes | They decompress the identity and are never accumulated |
| Stack and concurrency | Each call has its own workspace. Every kernel with a frame has the stack check, and none calls out or keeps a pointer |
| Instruction set | `objdump` finds no EVEX prefix in the seven AVX2 kernels |

`TestVerifiersMatchTheReference` compares all verifiers with a ZIP-215 in `math/big`. Its batches of 1 to 500 consist of edge cases
only. With `-reference-cases 4000` it passed with IFMA, with `GODEBUG=cpu.avx512f=off`, and with AVX2 off as well, all on one processor.

Both clients count distinct validators in their own order, hash their own payment ID, and ignore later epochs. They share 18 test
vectors. The TypeScript client uses WebCrypto and not ZIP-215. That can only cost it a faulty validator's attestation, since
`voltra genesis create` rejects validator keys with a torsion component.

## Flooders starved a validator that catches up

The upload limit had been divided by the validator count, to 134 KB/s at 2,000 validators. That is one bundle of the peak load in
24 s. The least served peer went first, but all peers start at zero and a tie went to the oldest request. So a new request waited
for every flooder that had had no bundle: by arithmetic 32 minutes behind 80 of them, and 2.7 hours behind 400. Its sender accepts
the answer for 12 s. Small networks have 12 MiB/s, so no test saw it.
`TestFloodOfBundleRequestsLeavesCapacityForAValidatorThatCatchesUp` runs one validator of 2,000, and failed.

| Option | Verdict |
|---|---|
| The old limit | Brings back the 3.8 MB/s that liars drew from each validator. Not run |
| Assign each peer a few servers | 400 liars still share the budget, which leaves an honest peer under the 1.6 MB/s that it needs. Not run |
| Charge requests too, expire them after 11 s, and give a tie to the newest | Kept. A flooder asks each server often, and an honest peer rarely |
| Also: a first request does not wait until the last answer is paid off | Kept. Otherwise a bundle takes about 5 s (estimate), and the validator stays three checkpoints behind |

The average upload is unchanged, and in the test the answer comes within 700 ms. **Not fixed:** a liar's first request to a server looks honest.
Liars that take turns, one for each answer, can keep that allowance in use for up to 2.7 hours.

## Other protocol changes

| Change | Verdict |
|---|---|
| Shared exception patterns | Sound for R3: an entry is separated before a claim that lists it counts. A late status or a bitmap can now lower a tally until that member's next status, which costs only time |
| Status budgets | They only omit claims. Reports do not use them |
| The batcher's signature in the batch verification | Sound. After a failure that signature is checked alone, so a relay cannot end a lane |
| Readiness, congestion, interim replies | They change only 503, 429 and pending answers, never a vote or a refusal (R6) |

## Changed tests

| Change | As strict as before? | Action |
|---|---|---|
| `TestTallyEqualsTheNaiveCount` counts the latest claim, not the highest | No. Its expected count now depends on the order, and it missed a mutant that skips the recount after a change of pattern | New `TestShuffledStatusesNeverOvercountAndOneRefreshRestoresTheCount`, which detects that mutant |
| Two mutations and the costly status test (ccb0246) | Yes. The R1 mutant is smaller, and the limit is still tested on both sides | |
| The recorder ends an overdraft after six attempts | For safety, yes. But it also ended the funded payment of the pair, whose outcome nothing required | The limit applies to the unfunded one only, and `progress` covers the funded one |
| The scenarios have the product's lane count | The limits are the same, but the faults are not: a fifth of 10 validators now holds at most 2 of 8 lanes, and before 2 of 3. The loss of all batchers is outside `latency` and has its own scenarios | The manual now states that condition. No scenario requires `latency` with 3 to 7 of 8 batchers down |
| The trace test (31e8d5b) | Yes. It has one more row, and exact counts for both a refusal and a decline | |
| The state sync test repeats after 503 (dd6e4a3) | Its answers are the same, but it would miss a needless 503 after a snapshot. A 503 after a pause is correct, so the old test was wrong | None. The test with an erased disk still fails on 503 |

`TestBadPaymentsGetTheirErrorAndChangeNothing` failed once under load with a refusal in place of 422. The test was wrong: R6 refuses a
payment once a checkpoint's cutoff reaches its expiry, and the test's expiry was the current time rounded down. It now submits the
payment from its expiry until the refusal, requires 422 before that, and checks the cutoff of the refusing checkpoint.

## A flood test that tested nothing

The first `TestFloodOfShardsAndSyncRequestsKeepsTheLatency` passed with the upload limits removed, because its requests drew too
few bytes. With 400 payments/s, two lanes, a 20 MB/s uplink and twelve times the batch requests, two flooders among 10 simulated
validators move the p99 from 325 to 322 ms and from 337 to 338 ms (two seeds). Without the limits it is 5,143 and 4,230 ms.

# Third review

Another model that wrote none of the code read the changes from 8d51464 to 8fd666e that bear on safety: the five-round bound, the
statuses, the lanes, the rounds, the attestations, the API, and every changed test. It did not review the catch-up providers, the
HTTP/2 server or the retries of gateways, other than their changed tests. It found no way to a wrong outcome.

## The bound for five rounds

A separate program with exact binomial coefficients and 60 digits gives 2^-67.14, 2^-69.91, 2^-80.83, 2^-89.50 and 2^-85.65 for
E1 to E5, and 2^-66.94 in all. The thresholds 1,059, 455 and 1,128 follow. Each of 498, 872, 941 and 54, moved by one, exceeds 2^-64.

| Attempted counterexample | Why it fails |
|---|---|
| A raised validator outside the raising set | A validator at j+1 is at j or more, also after several steps in one round |
| Adoption, or a vote by a freeze | Nobody adopts before the first decision. A freeze gives confidence 1, so never a lock |
| An answer kept from an earlier status, or from before a restart | It was on disk, and a confidence of 1 or more never falls |
| Dependent factors in E5 | A and its complement are disjoint, so no sample is in both factors, also where two epochs share samples |
| A rival that gains voters later | S(1) is fixed at the first decision, and none of its members ever votes for the rival |
| A lock from answers without a chain hash | They count as confidence 0, and a lock needs alpha answers of 1 or more |

## Other changes

| Change | Result |
|---|---|
| Omitted chain hashes, deferred sections, exception budgets | Sound. New `TestVotesOnAForkNeverCountInAnyOrderOfStatuses` runs production senders on two forks with restarts, loss and reordering. It detects the four mutations of the limit on unbound claims |
| A lane ends on two rivals | A liar cannot end an honest lane. The batcher has one batch in progress, adds it to its own chain when it seals it, and checks that chain for rivals. It seals nothing in the live epochs after a restart |
| Stored data | Five replicas of 8d51464 wrote checkpoints and logs with chains that continue after two rivals. The new code restored the same roots and claims, and applied those payments. This used the test disk; `storage` is unchanged |
| Rounds on arrival | The order of step, log and send is unchanged (R4) |
| Shared attestation signatures | A subtree root is not hashed as a leaf, and leaves and nodes have different prefixes, so a path proves only a signed outcome. The gateway's cache compares signer, digest and signature |
| 429 and 503 ahead of the log | Those replies hold only the payment ID |
| No second index of applied payments | The history has a checkpoint's payments before its batches leave the table and before waiters wake |

## Findings

| Finding | Evidence | Action |
|---|---|---|
| The recorder no longer cancelled requests at `DrainTimeout`, and `progress` has no limit of its own. Its 60 s had become 64 s | `TestResponseAfterTheDeadlineDoesNotCount` failed | A later response counts as none |
| 2,048 retry slots reduced the retries at 300 payments/s after 20 s without answers. Scenarios have faults of 16 and 32 s | `TestRetrySlotsDoNotLimitTheLongestScenario` failed | 4,096 slots; 32 s need about 2,800. Not run at 6,000 payments/s, where the slots still reduce the retries |
| `freshness` does not hold in a sampled network if liars confirm to a cut-off minority | With 200 replicas, 79 cut off and 40 that vote with the majority and confirm to the minority, a validator was ready at checkpoint 2 over 5 s after others had 5 | Fixed later ([restart.md](restart.md#freshness-in-a-sampled-network)). The minority sees 59.5% of the validators, and a sample cannot tell that from a quorum. The earlier rule also accepted half of a sample. docs/reference/promises.md states the limit, and now describes the present rule |

## Changed tests

| Change | As strict as before? |
|---|---|
| The flooding liar packs no rivals within its own chain | The workload differs, because that now ends its lane. With such rivals restored, the tests in `simulator/adversary_test.go` pass. No lying mode covers that attack any more, only a unit test |
| `TestFleetOnLoopback` recovers for 12 s, not 4 | The assertions are the same, and it no longer waits for the records. It passes with 4 s too |
| `TestRequestBudgetLimitsLoadOnSlowNetwork` has other delays and twice the payments | The limit is 1.3 and was 1.6. The old case passes its old limit with 1.34 |
| `TestProviderServesEachCheckpointOnceDespiteTheSharedLimit` is removed | Quotas replaced that property. Four tests limit the bytes instead |
| The restart scripts inject statuses | Yes. Readiness still has to equal the voting state |
| The others | Yes. They follow new thresholds, encodings or removed code |

# Review of the CPU work on voting

A model reviewer that wrote none of the code read the changes from bb41aa9 to 8e33615 in `snow`, `finality`, `replica`, `broadcast`,
`edverify`, `lane`, `checkpoint`, `storage` and `tools/asmgen`. It found no way to a wrong outcome, a stall or a panic.

| Subject | Result |
|---|---|
| Inbox, groups, skipped conflict steps | Sound. A new test gives arbitrary, repeated statuses to a voter and to one that counts each alone and steps every coin, across freezes and sample changes. The confidences are equal |
| Flat deltas | Sound. `FindIndex` hides an account until its commit, and the same step moves its delta |
| Shards | Each hash has one target, since it covers the header and a position. A relay forwards only a prefix whose signature it has verified, so no origin can get it ignored. Every consumer verifies the payload itself. A faulty origin can now choose its relays among 16,384 groups, within the same 32 MiB/s |
| Marking the source of an invalid batch | Validity depends only on checkpoint e-2, and a validator serves only batches that it has verified or sealed |
| Direct verifier | The biased scalars fit, the formulas are complete, and only validators' keys enter the cache. The reference test passed with 1,500 cases |
| History rows | Equal to the old encoding for 0 to 199 payments, in a dirty buffer |
| Polls | With 150 simulated validators, about 35% silent or killed and 3% loss, no running validator lost its confirmations |

| Finding | Evidence | Action |
|---|---|---|
| "Under 0.3% of a minority" assumed a cut that ignores the samples, which the adversary may learn | A local search at n = 2,000 found cuts of 799 that keep up to 55 validators confirmed for a second timeout. In 13 searches it found none for a third | docs/reference/promises.md gives the limits that E1 to E3 prove |
| The freshness rule had no test for a follower's reply, a reply that counts as confirmed, a status that always sets `IsConfirmed`, or alpha - 1 | All four mutations survived the tests of `replica` | `TestOnlyAConfirmedSampleOrACoveringPollConfirms` detects them |
| `TestLayoutsAreValidAndFit` had become weaker | It used the shortest header, and the size function of the code under test | It uses the longest header and a separate size |
| No test sent an invalid codeword any more | Its test went with the re-encoding | `TestInvalidCodewordHarmsOnlyItsOwnPayload` |

A wrong guess: that liars could make an honest lane count as flooded, by listing 8 exceptions, too few to hold a batch back, in three lanes only.
With 200 validators, worldwide and 15,000 payments/s, the simulator's fingerprint was the same with and without the limit for flooded lanes.

673 seeds with random faults passed: 400 with 7 validators, 150 with 10, 106 with 40 and 17 with 140. Of those, 301 had faulty validators, in every mode but `crash`.

# Review of the traffic, CPU and overload work

A short review of ff79f8b to 083f66d, mostly by reading: decisions between ticks, the batcher's change of epoch, the relay hold, later attestation
requests, the default tick, the reused buffers and the API's shedding. It found no wrong answer, data race or deadlock.
The argument holds unchanged; [docs/safety.md](../docs/safety.md#decisions-between-ticks) now says why.

| Finding | Evidence | Action |
|---|---|---|
| The replaced `TestFloodAndDuplicatesKeepTrafficBounded` was weaker, despite its lower ratio | The short and the long run sent 325 and 611 kB/s at ff79f8b, 6% below the limit. With the warm-up they send 591 and 682 kB/s, and 1.5 allowed 30% more | A limit of 1.2, which allows 4% more |
| Only `mayDecide` keeps a follower from deciding a restored batch (R13), and no test covered it | Without that condition, every earlier test of `replica` passed | `TestFollowerDoesNotDecideBetweenTicks`, and a mutation |
| The slow responses of one HTTP/2 connection count toward the limit of all clients, unless its socket stalls | By reading. Whether one client can cause them on an otherwise idle validator was not measured | Open |

The changed packages outside the lab pass with the race detector. 116 simulated runs with 10% double spends had no violation and converged:

| Validators | Faulty modes | Faults | Seeds for each mode |
|---|---|---|---|
| 10 | The six lying modes and `silent` | Two crashes of 30%, and a partition of the honest validators | 6 |
| 7 | The same | 4 random faults | 10 |
| 40 | `mixed`, with 4,400-byte datagrams | Two crashes of 15%, and the same partition | 4 |

At these sizes the sample is the whole network, so no run covers a partial sample. The mode `crash` was not run.

A second reading found that no test settled the watch of a payer that the same checkpoint creates, on whose order the search in `HandleCheckpoint` relies.
`TestCheckpointSettlesTheWatchOfEveryCoinThatItSpends` covers it, and passed without a change to the code.

The author of the changes later ran partial samples at ff85ab3, once each: `voltra-lab simulate --validators 300 --wallets 50000 --rate 500 --seconds 15 --double-spend-percent 10 --split worst --seed 21` with the six lying modes and `crash`.
None had a violation or an unanswered payment. Ordinary payments had a p99 of 385 to 654 ms, and double spends of up to 5.2 s (`echo`). With 22% of 500 validators crashed instead, the rounds went on, at a p99 of 597 ms.

# Review of voids, old disks, current reads and the archive's authorization

A model that wrote none of the code read R13, R14 and their arguments; the void's path through `payment`, `lane`, `snow`, `finality`, `gateway` and `api`;
the wallet and the submission code of both SDKs; `freshness.go` and `coverage.go`; and the archive's authorization and repair. It found no reversal, no double
charge, and no way to void the only, funded payment of a coin. It did not read the terminal page or the wallet's index.

## Findings

Each defect of the reads had a failing test in `replica/freshness_test.go` before its fix. The first three need no liar, only one order of arrival.

| Defect | Cause | Fix |
|---|---|---|
| A read omitted a void that had been final for 1 s | R14 closes an opposed entry, and a closed entry counted as settled. Validators that get a credit later than the void still decide it | An opposed entry holds its accounts |
| A read omitted a small deposit | It was decided here before the payment that creates its payee, and nothing retries it | A decided entry that is payable but not final holds its accounts |
| A read omitted a payment whose predecessor has an entry in each epoch | The predecessor was final here in the open epoch, and elsewhere in the closing one. The tracker dropped the successor | It stays blocked, so the same rule covers it |
| A faulty batcher could turn one validator's reads of any shop into 503 | A second entry of a final payment, sent to that validator alone, stayed open | An entry of a final coin holds nothing |
| With two of five disks stale, the status gave a fault margin of 1 | It counted reachable validators | Up to 128 validators it counts those that send statuses |

Retrying a deposit when its payee is created would fix the second defect only, and would change when payments become final.
The checker of `freshness` allowed a read to be 5 s and two checkpoints old. It now also requires every payment that was called final 1 s earlier.

## Gaps in the argument, now stated and not closed

- A void of an unfunded payment also refuses a funded rival. The released wallet signs such a rival after a decline, so a faulty batcher can get that one purchase refused. It is not charged.
- A restore over the old files, followed by a change of owner or mode, passes the seal. So does any backup of format 1. Calling every `chmod` a restore would
  instead stop a network whose operators all run one. A signed reservation at one honest peer still exposes both.
- One liar's unsigned claim of a reservation makes an intact, lagging disk stale if one more of five validators is down for 10 s.
- A payment that only a checkpoint makes final has no locks, so a reader that lacks its batch depends on hearing of the certificate.
- A faulty batcher that holds an unspent payment can still hold the reads of its two accounts at one validator, for an epoch at a time.
- Above 128 validators a downtime of two checkpoints still marks a disk stale.
- A `Sign` within 5 s of an abandoned one still waits behind it. Its outcome is unknown, never wrong. See [the wallet](wallet.md).

## The released data

One run with five real processes. The released binary made a devnet with an archive, three payments and a declined one, and stopped. The new binary resumed it without
a warning, and exported an identical statement. With the released wallet file, a repeated reference returned the earlier payment, and after a top-up the next purchase
did not charge the declined one. The released CLI paid on that devnet and on a new one.

## Other checks

- `AllHavePrimeOrder` agreed with the multiplication by the order on 200,000 encodings, the test's generator run 50 times as long. Its derivation was not checked on paper.
- **The scenario `archive`, whose cap went from 1 to 3 MiB.** The first version was wrong: it required a refusal beyond the retention, where the API documents `forgotten`.
  The new one is as strict about the archive. It waits for the diagnosis `archive_gap`, so the logs must have been pruned. With the archive's lookups removed, it fails
  with 404 violations of `archive` and 1,255 of `durability`, so the history is pruned too. An archive still cannot prove an old refusal.

# Review of the fast path, and of the traffic that liars can order

The reviewer wrote none of the code. Simulated figures are single runs of `--reduced` at 15,000 payments/s with 1% double spends, continental, 1,472-byte datagrams and the earlier 60 ms tick.
The machines were over 90% busy in all of them, so only the differences mean anything. The fixes below have had no second reviewer.

## Rules and proofs

Reading found no wrong answer and no panic. No new fuzzing was done, and the assembly was not read.

| Question | Answer |
|---|---|
| Many forks before the salt | Each comparison of two different chains matches with probability 2^-96. Each receiver holds one chain, so an epoch has about 2^27 comparisons, and a match adds one false answer at one receiver |
| Forks made after the salt, for a deferred section | The batcher can see every salt. But each has its own target and needs its own encryption, so the many salts share only the cost of the hash and the key schedule. One success still takes 2^96 encryptions. Keys are SHA-256 outputs, which excludes related keys |
| A deferred section | It keeps its own salt, and is compared with the batch of its own length. A cut-off exception list gives no answer |
| A sender restarts, and a receiver keeps its bound length | With an intact disk the chain was logged before the status. With a lost one the sender could take another fork, but it sends no status until the epochs in which it could have voted are applied |
| Can a payer get an honest batcher banned? | No. Both equations are cofactored and have the same rules for keys, and a non-canonical S never reaches a batch |
| Does a verdict depend on the group? | Only with probability 2^-126. One half-aggregate has weight 1, but all others and all whole signatures have random weights |
| Is half a signature used as a whole one? | No. Gateways forward only submitted payments, the ledger uses it only to order equal IDs, and a half-aggregated commit certificate is rejected |
| Half-aggregated reports and locks | The seed covers each key, digest and R. An empty list and a signer out of range fail |
| Can faulty relays get honest ones ignored? | Only by a second preimage of a 9-byte node within one round. A faulty batcher can, in its own lane and epoch |

The manual said that no signature can be recovered from a batch. That of a single payment is the response divided by z, which does no harm.

## Findings

| What liars order from each of 2,000 validators | Before | After | Evidence |
|---|---|---|---|
| Eligible batches, locks and proposals | Bursts of 1 MiB, then 4 MiB/s | 32 KiB/s | `TestFloodOfBatchRequestsGetsFewDatagramsAndDelaysNoFirstRequest`: 766 datagrams at once before |
| Pulls of a 100 KB batch by 40 lessees. Each had one batch of any size per 500 ms | 8.0 MB/s | 0.18 MB/s | `TestLiarsThatPullALargeBatchDrawLittleAndDelayNoOtherLessee` |
| Shards that decode to nothing. A lane was charged only for decoded batches, and one shard of any size left in each round | By calculation 1.5 MB/s of payload for each faulty lane | 0.5 MB/s | `TestLargeShardsAreRelayedAtTheRateOfTheirBatcher` |

The first fix, at the 128 KiB/s of 256 validators, took `mixed` from 374 to 100 datagrams/s of eligible batches with seed 4, and the p99 from 1,742 to 1,676 ms, where `mixed-basic` had 1,534.
With the second too, seed 2 went from 529 to 98 datagrams/s and from 2,014 to 1,825 ms. The 150 further shards a second that we expected in `mixed` were not there.
With 35% cut off at 8,000 payments/s, the p50 / p99 went from 1,933 / 5,296 to 1,981 / 5,511 ms, and one of 79,697 payments timed out where none had.
With all three, seed 2 and 8,000 payments/s, `private-forks` went from 1,314 to 240 datagrams/s and from a p99 of 1,570 to 1,254 ms, and `equivocate` from 1,183 to 1,098 ms.
No run had a faulty batcher at the 32 KiB/s of 1,024 validators or more. The third fix left the latency and the traffic unchanged without faults at 36,000 payments/s.

- **A low rate alone would stop payments.** A faulty batcher can leave half of the validators without its eligible batches, and its lane earns bytes faster than
  128 KiB/s would spread them. Each checkpoint would take longer than the last, until the honest lanes reach their 400 batches. So a forked lane and
  a checkpoint with two view timeouts get the full rate. The silent share is no such signal: silent liars alone fill 24% of about one sample in twelve.
- **One queue for pulls** was rejected on paper. A withholding batcher would fill it with honest requests, which would delay the repair of honest lanes.

## Not fixed

| Attack | Bound for each validator | Why it remains |
|---|---|---|
| Attestation requests for other gateways' entries | 32,000 outcomes/s, in up to three datagrams for each request. `mixed` adds about 110 KB/s | An attestor hears about seven times a second from each of the few honest gateways that use it, so a liar that asks once a second looks lighter. Batches would have to name each payment's gateway |
| A faulty leader's envelope | About 1 MB relayed in each epoch that it leads | See [checkpoint traffic](checkpoint-traffic.md) |
| Requests during a fork or a late checkpoint | 4 MiB/s | A fork costs the liars a batcher, and two view timeouts need two faulty leaders in a row |
| A flooding batcher | 0.5 MB/s of payload, where an honest lane has 0.11 at the peak | The cap of 512 payments leaves room for bursts |
| Bundles and certificates | Under 0.5 MB/s and 0.15 MB/s | Unchanged |

The lab has no mode for the second and third findings.

## Changed tests

- **The flooder had become weaker.** Two thirds of the cap per 100 ms was 93% of what a lane earns, but the budget also has a second of slack in every epoch.
  It now keeps a `lane.Budget` of its own and spends it. With 40 validators that raised the shard bytes by 15% and the open conflicts from 5,322 to 7,054, and left the p99 at 371 to 373 ms.
  It still floods only one of the two live epochs.
- **`TestMixedModeCombinesLiesAndRelaysNothingIntact`** asserts what it did with 2 lanes. It needs two faulty batchers for the rivals, and a liar without a lane for a corrupt shard.
  The seed gives one faulty batcher with 10 lanes and four with 16, and with 50 lanes every liar has one. It now passes with 25, so that failure was not reproduced.
- **The cap of 20 s on a slow fsync** applies only above `slow-disk,amount=1000`. Random faults reach 201, and the one test with 10,000 keeps its fsyncs of 10 to 30 s. Nothing was lost.
- `TestBudgetIsRenewedOncePerPeriod` overdrew its budget, which now outlasts the period and has a test of its own. The flood test of checkpoint requests now
  runs with 10 liars too, because with 400 the rate binds before the shares do.

# Review of long reservations, old refusals, late waits and the hosts

The reviewer wrote none of 728099d, 313cb17, 39ddf44, b6ddf3a, 9b2e1e5 and 0d27c55. Real processes are five validators on one shared machine.

## Findings

Each had a failing test before its fix.

| Finding | Fix |
|---|---|
| **An image that passed the stale test lacked reservations that it had acked.** It reported epoch 56 after an ack of 67, in three ways: a recent image, an image whose own reservation had ended, and a cleanly stopped image that replaced an erased disk. None needs a lost message. The test by lag had marked the second stale, and a second rolled-back disk in all three | A disk that passes after a crash claims all that it can have acked, and saves the claim. A stale disk acks nothing |
| **An archive showed a shop the customer's next purchase**: payee, amount and reference, for an expired payment whose sequence number was used again. Validators show a client only the balance, and an archive otherwise needs the account's signature | The rival is named if it is a void or has the same payee, or for a cancellation by the payer |
| A validator that could not catch up reported a fault margin of -4 in a network with a margin of 0 | A syncing validator counts probes only |

Doubling the stale period after a crash would also have closed the second way, but it stalls more networks and leaves the first open. The chosen fix has a cost too:
a cleanly stopped validator cannot count the replies of peers that have crashed since, which matters only near a bare quorum. And a shop gets no proof of a refusal whose rival paid another shop.
A proof without the rival's fields would need all payment IDs of the checkpoint and two balances of the payer.

## Not closed

- A start acks before its own reservation has a quorum, or a restart of all would deadlock. If that reservation reaches nobody who replies later, an earlier image passes without those acks.
  Harm needs f liars, two images and a chosen schedule. Those sufficed for the test by lag too, because an image answers before its own test has ended.
  No rule can close it and also resume a bare quorum with two returned disks: they cannot tell that from having formed a quorum with the liars and the silent validators.
- The same holds for an image whose later reservation is known only to validators that have lost their files since.
- A faulty peer can announce a new start every 250 ms, and so order four writes of the reservations a second: 640 kB/s at 2,000 validators, by calculation.
- A lookup of an old rival reads a chunk of accounts for each step of a bisection. Two run at a time, in the queue of the balance proofs, and many funded accounts can lengthen that queue.

## Released data

On ext4 with birth times, for each of the two releases:

| Procedure | Result |
|---|---|
| `chown`, a run of the release, `mv`, and the upgrade in place | Intact |
| Then a clean stop and `chown` | Intact |
| `chown` between the release's last stop and the upgrade, on all five | **All stale, and the network waits.** After `vouch --disk-is-current` no payment was missing |

The second release had promised that `chown` is harmless, and the systemd unit runs it when it is first installed. Without birth times the same holds for a directory of the present version.
That cannot be told from a restore over the old files, so the manual's steps for systemd now say when to install the unit.

## Measured

| What | Result |
|---|---|
| A start of 2,000 validators, in the replica's test network without delays | All vote after 650 ms. Each sends 1,999 reservations, at most 200 a tick, and 1,999 acks, at most 1,000 at once. The stale test already sends 8,068 datagrams, 2,011 at once |
| The index of sales from 4.8 million stored payments, 4 million wallets, 2 cores, three runs | 4.3 to 4.7 s of work, so about 9 s with its pauses; 52 MiB kept and 2.1 GiB of garbage. Reading and decoding take 92% |
| One peer repeats a late attestation request 10,000 times in a second | 99 signings and 396 messages. Each waits for the log (R4), so it can cost an fdatasync |
| 200 payments that expire within a second, to provoke `slow_payments` | None took 2 s, and the validator stayed healthy |
| The TypeScript SDK against a real archive beyond the retention | Final, refused by a rival, refused by a void and cancelled by the payer, each verified within 100 ms |
| A till's delay after the customer | -20 to 31 ms for the command. In TypeScript, at most 128 ms through a gateway that stalls, hides or forges, and 18 ms for a late wait |
| Four unreachable records beside the reachable one, for every name | Ready after 13 s; 25 s after two addresses change at once |
| Two of five disks erased, then the manual's procedure | The earlier payment is kept, and a new one is final after 0.6 s |

The diagnosis named blocked outbound UDP, blocked inbound TCP, one cut pair and a small MTU. Blocked inbound UDP, and blocked outbound UDP from the start, are only `isolated`.
Blocked TCP stays `healthy` until a validator needs it.

## Changed tests

- **`TestReleasedDirectoryReplaysToTheSameRoot` had become weaker.** It expected the stale mark, because extracted files are a copy, and so accepted any damage too. It now dates the metadata back and expects an intact disk again.
- The tests of `chown` skip without birth times, as on the test machine's root file system. All pass on ext4 with 256-byte inodes.
- `TestArchiveProvesOutcomesBeyondTheRetention` now proves the refusal with a rival of the same payee, and requires that one of another payee is shown to the payer only.

# Review of witnesses, reads, substitutes and the round pacing

The reviewer wrote none of ddc43f0, fefb63a, be2aca1, ba62014, e44b9fe, c560615, c08c4f3, d7ff83c and 53e1ddf.

## Findings

Each had a failing test before its fix, except the quadratic preference, which has a benchmark.

| Finding | Fix |
|---|---|
| **A rollback to 8f14f22 lost final payments.** The directory still had version 2, so that binary took a witness for damage. Five real validators all truncated their logs from checkpoint 15 to 11 | Version 3. That binary now refuses the directory, and the new one resumes it. A fixture of 8f14f22 with voids tests the replay, the write-ahead log and the version |
| **Reads missed locks in three ways**: a status omitted a decision for lack of room, so that one lost status hid it; a contested entry was locked in an unlocked batch; statuses that arrived after the certificate counted without their sections. A validator that lacked the batch then called its accounts current | A section states the height of the last lock where the claims imply another one, in 2 bytes, and stays for `RepeatTicks` rounds. A certified epoch still records locks |
| An empty batch counted as a lock, so a faulty batcher could give one to too few members for a pull, and stop their subscribers' reads | The same field |
| **A faulty batcher could censor a payment in an idle network.** A batch that only the other batchers hold looks like stalled rounds to them, and they packed no second entry | That needs an outage too |
| `isFarAhead` was quadratic in a coin's entries: 571 ms a round with 4,096 entries of each rival | The holders are counted once: 0.4 ms |
| One gateway's unsigned voids took 32 ms of each tick from a batcher, for witnesses of voids that were never selected | One witness for each queued void. 5 ms a tick remain for the scan of a full queue |
| A faulty leader could choose proposal version 7 in a small network, and so replace honest batchers | The rule needs a partial sample |

Treating every omitted claim as a lock would have needed no field, but any fork would then stop the reads. The field costs little: in one reduced run with `losing-side`,
statuses went from 0.841 to 0.846 MB/s and the p99 from 1,019 to 1,025 ms.

We found no counterexample to the argument for witnesses, to the confirmation by an own report, or to the replay of old bundles. A report is logged with its freeze, so a restart cannot date it anew.
The version of a proposal is inside its hash, so a lock keeps it across an upgrade. Neither the bound, R14 nor the reads use the step from 0 to 1.
The scenarios `short`, `sales` and `liars` pass after the fixes.

## Double spends

Simulator, 200 validators, continental, 100 payments/s for 6 s, 15% double spends, seed 4 with two faulty batchers: 117 coins in each single run.
A cell has the p99 in ms with a lag of 50 and of 200 ms. The default tick was 55 ms, and is 50 ms from d7ff83c on.

| Liars | Split | Before c08c4f3 | After it | After d7ff83c |
|---|---|---|---|---|
| `echo` | 35% | 544, 682 | 543, 681 | 498, 665 |
| | 40% | 542, 696 | 542, 694 | 498, 662 |
| | 50% | 542, 704 | 542, 738 | 503, 692 |
| | 57% | 603, 749 | 602, 797 | 561, 706 |
| | 62% | 2,317, 4,032 | 2,261, 4,041 | 2,298, 2,267 |
| `losing-side` | 35% | 541, 751 | 541, 739 | 571, 648 |
| | 40% | 541, 736 | 543, 755 | 579, 694 |
| | 50% | 543, 799 | 543, 794 | 549, 785 |
| | 57% | 583, 798 | 600, 802 | **1,877, 1,776** |
| | 62% | 2,274, 5,593 | 2,162, 1,794 | 1,967, 3,128 |

Runs of 16 s with the even split, a lag of 200 ms and seeds 4, 5 and 7 went from 745, 713 and 973 ms to 678, 658 and 731 ms with `echo`.
With `losing-side` they went from 759, 773 and 816 ms to 791, **1,344** and 806 ms. So **the even split is worse in one seed**, where 3 coins need a checkpoint.

| `losing-side`: p99 in ms (coins that a checkpoint settled) | 57%, 50 ms | 57%, 200 ms | 50%, 200 ms, seed 5 |
|---|---|---|---|
| After d7ff83c | 1,877 (11) | 1,776 (3) | 1,344 (3) |
| Without `isFarAhead` | 619 (8) | 813 (1) | 798 (1) |
| With the readiness rule of c08c4f3 | 548 (0) | 1,606 (4) | 804 (0) |
| With alpha for the first vote, and no `isFarAhead` | 571 (0) | 738 (1) | 764 (0) |

The early first vote thus widens the range of splits that divide the votes. The review left it unchanged, because only the real network shows what it gains.

## Silence and loss

Simulator, 300 validators, 500 payments/s for 12 s, seeds 1 and 2. Every payment was final.

| p99 in ms | Before c08c4f3 | After it |
|---|---|---|
| 22% killed | 619, 580 | 625, 555 |
| 5% loss | 595, 596 | 597, 594 |
| A fifth silent, and 5% loss | 700, 683 | **1,005, 1,081** |

With both, the spare answers never came, and rounds waited for the last batch. The straggler timeout of d7ff83c ends that: in runs of 4 s, the p99 was 687 ms before, 899 ms after c08c4f3 and 660 ms with it.

## Not closed

These follow from the code, and have no test.

- In a real outage, a faulty batcher can still keep the others from packing a payment, for up to its term.
- Once rounds take over three ticks, only refreshes count for reads. That and the delay before an execution make reads wait longer; the share of 503 above 128 validators is not measured.

## Changed tests

- The flood of batch requests had changed from a request in every tick to one in 20 s for each liar. Both now run.
- The test of delayed statuses read after 400 ticks of delay instead of 80. Both now run.
- No test required alpha for the first vote with a complete sample any more. One does now.
- The test of a faulty fifth's attestation requests moved from 2,000 to 750 validators, and the test of the lowest ID gives that rival four holders. Both follow the new rules, which have tests of their own.
- The review changed one test: the section of a decided batch with exceptions now stays for two more rounds. The test requires exactly that, and still that the claim ends after one.
