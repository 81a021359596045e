# The wallet is a state machine that believes only evidence

## Problem

The wallet kept six estimates of its next sequence number, tested a gateway's claim by paying itself 0.01, and searched gateways and archives for
another file's payments. Its decisions were mixed with HTTP, the clock and a mutex that it released inside methods. Eleven known bugs came from that,
and each fix had added an estimate or a timer. A second phone's purchase was refused in 20 of 20 trials.

## Design

`internal/walletstate` takes events and returns writes, tasks and a reply. `client/wallet_host.go` runs them.
**Invariant: only the caller's requests and verified evidence change the durable state.** A claim can make the wallet wait, decline, ask for evidence or
stop asking. Three stored values are claims, and neither charge nor cancel anything: the reason of a refusal, the time of a payment, and a decline.

| Question | Evidence | Rejected |
|---|---|---|
| What is the next sequence number? | One lower bound, raised by own verified spends and by certified accounts | Agreement of two gateways, and probes: both act on claims |
| Which coin has a ranged payment spent? | None is needed. It signs the lower bound as its minimum, and counts as one further coin unless a later account can include it | An attested sequence number would change every verifier. A receipt takes seconds. A minimum of 0 would count a payment twice if two devices draw the same 16-bit nonce |
| Has a refusal spent the coin? | The attested outcome of the void entry, from the new route `/v1/outcomes` | "Refused before the expiry means spent" trusts the device's clock, and a lower bound that is too high never recovers. A filler costs a payment, and an account proof takes seconds |
| Has the shop submitted a payment? | The same route, which needs no signature | A submission can charge it, and a void can cancel it |
| Can another file have paid this exact request? | The lower bound exceeds the coins that own payments explain | Requiring evidence for every coin: a wallet that only signs learns most outcomes after the validators have forgotten them, so it would always need a confirmation |

The confirmation is a callback in `WalletConfig`, so `Send` and `Sign` keep their signatures, and a bank can look each request up in its own records.

The account read remains as a hint. For an exact payment it avoids signing a coin whose outcome is forgotten, which would leave the request unknown for ever.
My first version let an empty file sign coin 0 without any answer. A standby that starts during an outage would then pipeline payments past the coins of another file, so it signs nothing.
For an empty file the read also keeps the decline of an unfunded account, whose payment the ledger cannot refuse before its expiry.

## What the model found

`TestModel` runs one or two devices against a ledger model, with lies, lost messages, crashes, rewrites and restored files. Three of my designs failed in it.

| Wrong guess | Seeds that failed | Correction |
|---|---|---|
| The count of explained coins is also the best guess of the next sequence number | 8 of 900 | It is an upper bound, so a payment waited behind a gap, and capping it invented a second file. Only the lower bound selects a coin |
| The highest epoch can be derived from the records | 3 of 12,000 | A rewrite drops them, and an old proof then lowered the explained count. It is a stored counter |
| A payment that a new one replaces needs no void | 1 of 12,000 | The new one can wait for an exact payment that waits for the replaced one. The void is deferred only if no coin precedes the new payment |

30,000 seeds then passed. A file that the release of version 2 wrote showed a fourth fault: after a rewrite its records are not in sequence order, which the first migration took for skipped coins.

Real validators showed a fifth: they called the void entry of a replaced request forgotten, and the wallet reserved a coin for it. Both sides were fixed.

## Measurements

Five real validators on loopback, without faults, shared 4 cores of a busy machine with the client. The bulk runs alternate, with 1,000 concurrent calls of `Send` by one wallet (a closed loop).

| Payments | 583932b | Exact | Ranged |
|---|---|---|---|
| 1,000 | 438, 473, 493 ms | 413, 455, 642 ms | 426, 455, 419 ms |
| 20,000 | 6.00, 5.85, 5.89 s | 5.43, 5.70, 5.74 s | 5.41, 5.55, 5.00 s |

| Purchase: succeeded, slowest | Ranged, with no account read | Exact, with confirmations |
|---|---|---|
| `Send` right after another phone has paid | 20 of 20, 0.22 s | 6 of 6, 4.5 s, for the certified account |
| The same with `Sign` and a till | 20 of 20, 0.21 s | 6 of 6, 4.5 s |
| A newly opened wallet whose first of two or three gateways is silent | 20 of 20, 0.21 s | 20 of 20, 0.71 s |
| The same right after an abandoned sale | 10 of 10, 1.2 s | 10 of 10, 1.6 s |

The first version scanned all pending payments several times for each purchase. With 16,383 in flight, `BenchmarkPurchase` took 500 µs (exact) and 784 µs (ranged) under the wallet's mutex.
Skipping the scans while all payments are in flight gives 110 and 91 µs, of which the signature takes 16. Before that change, and under a higher load, 20,000 exact payments took 6.70 to 7.46 s against 6.50 to 6.91 s of 583932b.

## Replaced tests

| Tests | Reason | Replacement |
|---|---|---|
| `wallet_probe_test.go`, `TestWalletSignsNoSequenceNumberThatOneGatewayInvents`, `TestWalletRecoversFromAFalseSequenceNumberOfItsOnlyGateway` | No claim is probed or adopted | `TestClaimedSequenceNumberSelectsNoCoin`, `TestLowSequenceNumberDoesNotBlockSendAfterAKeptSeries`, `TestModel` |
| `wallet_reference_test.go`, `wallet_search_test.go`, `wallet_archive_test.go` | The search is deleted | `wallet_devices_test.go`, `TestModel` |
| `TestOfflineSignCancelsAnAbandonedSale` | It submitted the abandoned sale first, which no design can refuse | `TestOfflinePurchaseReplacesAbandonedSales`, and KB10's expected failure |
| `TestNextPurchaseDoesNotSubmitAPaymentThatOneGatewayDeclined`; the case "declined without a refusal" of `TestNextPurchaseNeverChargesAnEarlierSale` | They required a cancellation on a claim. **This is weaker** | KB50's expected failure |
| Expected sequence numbers in the tests of expired coins, of KB209, of a conflict and of a declined record of version 1 | A free coin needs no filler, a conflict is signed again, and the declined payment is cancelled first | The same tests, two of them renamed |

Tests of a file that skips coins now pass a confirmation. Tests of wrong clocks set the fake validators' clock as well as their `Date` header.

## Findings of the independent check

[The check](check-of-wallets-and-sdks.md) found seven bugs, and their entries name the invariants. `TestModel` had missed them: it never ran concurrent calls without faults, and every request had a reference and a valid last epoch.
It now also draws batches, copied files, zero references, distant last epochs and declines. It detects the mutations for KB50, KB440, KB441, KB443 and KB445, and tests of the client detect the others. 12,000 seeds pass.

| Problem | Chosen | Rejected without being built |
|---|---|---|
| Concurrent exact payments pass another file's coin (KB440) | The first payment of a run goes alone, and its verified spend opens the pipeline. Ranged payments wait up to 2 s for it to be signed | Declining at an unproven higher sequence number lets one liar block purchases, and misses an open wallet that reads nothing. Sequential payments allow one for each round trip |
| A distant last epoch (KB443) | A stored flag, from a current checkpoint | A check before signing needs a read for each purchase, and cannot work offline |
| A forgotten outcome hides another file's payment (KB9) | A confirmation, except for `Sign` of a short sale. **Cost:** a single file without an archive needs it too, once a shop's submission is forgotten | Without the exception, most customers of a till without `last_epoch` would confirm every sale |
| A decline without an outcome (KB50) | Neither submit nor cancel. **Cost:** after a false decline that no honest gateway has corrected, exact purchases are declined until `Resume` or the expiry | |
| An offline exact payment waits behind an abandoned one (KB10) | Still open | Attaching the payer's void changes the payment's JSON, which released tills reject. Every other connected till can use `last_epoch` |

Three of my designs for KB443 failed in the model. Clearing the flag during a purchase made that purchase fail, in about 50 of 6,000 seeds, so only the start of one clears it.
A cancellation behind the freed coin was not repeated, in about 40 of 16,000. And a deferred void of a replaced sale could lie below a later filler, in 1 of 16,000, so a void is deferred only without exact payments.

The fixes slow a burst of exact payments with references. Five real validators on loopback, without faults, shared 4 cores of a heavily loaded machine with one wallet that had 1,000 concurrent calls (a closed loop). The runs alternate.
The first payment's round trip explains about 0.2 s. The rest of the difference was not separated from noise.

| Payments | Before | After |
|---|---|---|
| 1,000 | 638, 570, 775 ms | 750, 771, 926 ms |
| 10,000 | 5.08, 3.95, 4.73 s | 5.35, 4.89, 5.51 s |

A false `final` of a trusted gateway still raises the lower bound. A verifying `Send` of that request repairs that only before the payment expires.

| Changed test | Reason |
|---|---|
| `TestOneFalseDeclineDoesNotMakeTheNextPurchaseCancel`, `TestNextPurchaseDoesNotChargeADeclinedPaymentWithoutAnOutcome` | The next purchase is declined until `Resume` or `Cancel`. The charges are the same |
| `TestWalletKeepsCoinOfUnknownPayment` | A request with a reference is not signed behind an unknown outcome. One without still takes the next coin |
| `TestLowSequenceNumberDoesNotBlockSendAfterAKeptSeries` | Its case with forgotten outcomes passes a confirmation |
| `TestWalletFilesOfReleasesOpenWhole` | The gateway of the file of version 1 has forgotten the payments, instead of being unreachable |

## Findings of the second check

[That check](check-of-wallets-and-sdks.md#second-check) found four bugs.

| Bug | Invariant | Fix | Rejected without being built |
|---|---|---|---|
| KB540, KB541 | Only a skipped coin or an unproven refusal requires a confirmation | The confirmation after a missing outcome is deleted. **Cost:** KB9 again covers a second file's payment on the coin of an own one whose outcome is forgotten, or claimed to be. Without any answer, a connected purchase is declined | |
| KB542 | No claim of a trusted gateway binds a verifying wallet | The file stores how far a trusting wallet has raised the lower bound and the checkpoint. A verifying one subtracts that, and assumes the sequence number until it has a certified account. A wallet that keeps trusting stays blocked | Counting only unverified payments apart misses voids and accounts |
| KB543 | With a current checkpoint, `Sign` signs no payment that a void cannot cancel | It requires a certified checkpoint within 256 epochs of `last_epoch`, and waits up to 2 s for one. **Cost:** a ranged `Sign` after some idle minutes tries a read and a proof. Offline, or with a clock that is over 13 s wrong, it is a case of KB10 | Elapsed time bounds no epoch from below, and a gateway can overstate the epoch of an outcome |

**KB544 stays open.** After a decline of an exact payment, a new payment either takes its coin, which cancels it on a claim, or follows it, which needs its submission and so charges a sale that the caller saw declined (KB50).
The ledger spends coins in order, so there is no third way, and `Send` leaves the choice to the caller. A ranged `Sign` takes the coin, as it does from any payment without a running call.

`TestModel` now forbids a confirmation of the only file with faults too, checks that each new payment for a shop is cancellable, draws last epochs near the limit, and requires a recovery after a forged `final`.
Its recovery resumes only after the failure of KB544. The new draws found four further faults:

| Fault | Runs that failed | Result |
|---|---|---|
| A last epoch 257 to 288 ahead blocks exact purchases, because no checkpoint can show it as too early | About 45 of 600 | Open as KB545. The recovery waits for those epochs |
| A ranged purchase took its own last epoch for the current one, and so waited behind an exact payment that followed a premature one | 1 of 4,000 | Fixed |
| A filler restarted the cancellation of the payment that `Send` submitted in the same step | 1 of 4,000 | Fixed |
| Without the deleted confirmation, a payment that a purchase had ignored as premature explained another file's coin, and a request was paid twice | 1 of 12,000 | Fixed: that purchase starts again, and asks for the outcome |

| Changed test | Reason |
|---|---|
| `TestLowSequenceNumberDoesNotBlockSendAfterAKeptSeries` | It passes no confirmation again |
| `TestForgottenSaleHidesNoExactPaymentOfAnotherFile` | It is an expected failure of KB9, and its mutation is deleted with the rule |
| `TestDistantLastEpochBlocksNoExactPayment` | It signs offline, because a connected `Sign` fails |
| `TestFalseFinalOfATrustedGatewayBlocksNoVerifyingWallet` | Its state machine trusts the gateway too, as that of a real wallet does |

12,000 runs of the model pass. Two earlier fixes of its last fault failed there: a decline stopped the recovery of a single file, and an unlimited restart looped after an overstated epoch.
The scenarios of both checks were repeated on five validator processes on loopback, on 4 shared cores. The rider pays every fare without a confirmation, purchases succeed after an expired false `final`,
and `Sign` rejects a last epoch 270 or 296 ahead. The reproductions of KB440 to KB446 charge nothing wrongly.

## Findings of the review

[The review](review-fencing-and-proofs.md#review-of-the-corrections) found two losses.

**KB560. Invariant: a kept payment that the gateways report as pending explains no spent coin.** Another file's spend refuses an exact payment, but leaves a ranged one pending, whose reservation hid that spend.
A purchase that relies on the file now proves the account if the read exceeds the lower bound beside such a payment. If a coin stays unexplained, it asks for the outcome again, and is then declined.
**Cost:** with two files, that decline lasts until the kept payment has an outcome. A confirmation was rejected without being built, because `pending` is a claim, and a false one would make the only file need it.

**KB561. Invariant: once a gateway reports the account, a shop first gets a payment only if a certified checkpoint shows it as cancellable.** The rule required evidence against the payment, so a timeout permitted it.
It now requires evidence for it, also for a pending payment from `Send`. **Cost:** after some idle minutes, an ordinary ranged `Sign` fails if the read succeeds and no gateway proves the account within 2 s.
Failing after any answer, even an error, was rejected without being built, because a purchase would then need the account routes. That case stays in KB10.

**A model's review of those two fixes** changed both. The requirement of a proof is reverted (it is in 801a9422): with proofs of 2.1 s, three of three valid `Sign` calls failed, so a purchase needed an account read.
The check of a pending `Send` stays, and the case of a proof timeout is an expected failure of KB10. KB560 was still open if one gateway claimed the kept payment as `forgotten`, with a debit of 701 instead of 351. That claim does not count for a payable payment.
