# Check of the wallet and the SDKs

A model that wrote none of the code made this check, so its verdicts are model-labelled. They precede any fix of its findings, which 918fa0f marks.
It used five validator processes on loopback, on 4 shared cores, with proxies as lying and silent gateways. Each scenario's results were compared with the balances.
All seven findings came from reading the code or the deleted tests, and were then reproduced on those processes.

## Verdicts

| Promise | Tried | Verdict |
|---|---|---|
| A ranged request is paid once | Four files at once, and four in turn, also offline | Holds: one debit, and one row in the statement |
| A second phone's funded purchase succeeds | Ranged and exact | Holds, except for [KB445](bugs/kb445-gap-behind-duplicate.md) |
| One file pays an exact request once | A top-up by 583932b, repeated after the migration and a ranged payment. 30 purchases of both versions, each sent SIGKILL after 10 to 242 ms and repeated | Holds: one debit each |
| A file that has skipped coins needs a confirmation | New and restored files | Holds for one purchase at a time. **Fails** with concurrent calls ([KB440](bugs/kb440-exact-payments-pass-foreign-coin.md)) and with `KeepSigned` ([KB446](bugs/kb446-kept-payment-hides-coin.md)) |
| A damaged file pays nothing twice | A flipped bit; zeroed sectors of the index | Holds |
| An offline ranged purchase refuses an abandoned one | Then also a 24-hour fare, at a till of 583932b | Holds |
| An abandoned sale is not charged | The documented remedy for a failed cancellation | **Fails** ([KB441](bugs/kb441-resume-charges-abandoned-sale.md)), and the change has no upgrade step |
| No claim makes a wallet cancel, skip or pay | False sequence numbers, declines, balances and reasons | Holds for those. For `forgotten`, see KB9 below |
| A purchase takes under 5 s with a silent gateway | Ranged, with a silent and a lying one of three | Holds: 0.25 s |
| A result is proven, marked or an error | Balances and waits beside those two, in the commands and TypeScript | Holds. **Fails** for a wallet's unverified record ([KB444](bugs/kb444-unproven-record-as-paid.md)) |
| A repeat shows, with its time | A second refund, a second presentation of a fare, a duplicate, begun sales | Holds. With one lying and one silent gateway, TypeScript took a payment from just before the start as new, as the manual allows; it had the unverified mark of a repeat |
| A till learns of another amount | A tip, in the commands and TypeScript | Holds |
| A replayed authorization reads nothing (KB22) | Seven recorded headers | Holds: ciphertext, or 401 without the response key |
| An ambiguous balances file needs both totals (KB277) | 14 combinations of files and flags | Holds, and each error names its cause |
| Bad input gets a clear error | A distant `last_epoch` | **Fails** ([KB443](bugs/kb443-distant-last-epoch.md)) |

Not tried: a repeat after 31 real days, and wallet files of versions 1 and 2 beyond the existing tests. The TypeScript source was not read, and only earlier scripts ran the terminal page.

## Code and arguments

| Subject | Result |
|---|---|
| The lower bound in `coins.go` | It assumes distinct spends, but two payments can share a void ([KB442](bugs/kb442-void-counted-twice.md)) |
| Skipped coins | An unresolved payment explains a coin without evidence, which is the root of KB9, KB440 and KB446 |
| `legacy.go` | `Resume` submits a record that version 3 would have cancelled as declined (KB441). A refusal by a conflict counts as an own spend, so that migrated file needs no confirmation. Both are from reading |
| `POST /v1/outcomes` | No fault found. The wallet sends it no signature, and verifies each answer against its own ID |
| KB9 cannot be closed | True for zero references and unbounded time. The forgotten outcome is a trade-off: require the confirmation whenever a coin was explained without evidence. That burdens only exact requests of a wallet that learns outcomes late. By the code, two false claims of `forgotten` also cause this second charge, where silence causes a decline |
| KB10 cannot be closed | True until the second shop submits. The wait is a limit of the format: the new payment could carry the payer's void of the abandoned one, which has no effect if that was paid. Only tills of 583932b rule that out |
| KB11 cannot be closed | Sound while a void of version 1 must spend its coin. The entry's paragraph on secrets without the prefix is outdated |
| KB50 is a trade-off | It can be closed, because there is a third choice beside submitting and cancelling. After any decline, let purchases only observe that payment, until the caller repeats, resumes or cancels it. A ranged purchase goes on, and an exact one is declined. A lie then only delays |

## Earlier reproductions

Of 39 scripts for earlier bugs of wallets, SDKs and gateways, 31 pass unchanged.

| Scripts | Cause | After the upgrade step |
|---|---|---|
| Two for KB49 | A new file needs `--confirm-unpaid` | Pass |
| One for KB42 | It searches the index for the earlier state byte | Passes with the new byte |
| One each for KB50 and KB51 | They sign a series without `--keep-signed` | Pass |
| Two for KB48 | They expect both payments from one wait | With `--follow`, 10 of 10 have both. The TypeScript script was not ported, but `watchPayments` reported both in another scenario |
| One for KB85 | The bug is open | |

## Replaced tests

The changes inside the remaining tests of intent, refusals, migration and the model lose no strictness, apart from the listed case of KB50. The tests of waits and balances were compared only by their journal entries.
Of eleven deleted wallet tests that were read, three had a promise that stands and no equally strict successor.

| Deleted | Restored as |
|---|---|
| `TestPendingPaymentHidesNoPaymentOfAnotherFile` | The same name. Its case with `KeepSigned` fails (KB446) |
| `TestExpiredCoinsHideNoSecondFile` | The same name; passes |
| `TestOneGatewayCannotMakeAWalletDiscardAnUnspentPayment` | `TestClaimedSequenceNumberDiscardsNoPayment`; passes |

## Second check

Another model that wrote none of the code repeated the check after the fixes of 1bff9ff, so these verdicts are model-labelled too. It used five validator processes on loopback, on 4 shared cores, and judged no latency.
The control was the commands of 583932b at the same validators. To exceed the retention, each validator in turn synced from an image.

| Promise | Tried | Verdict |
|---|---|---|
| A top-up is paid once for 31 days | Repeats beyond the retention, also with `--confirm-unpaid` and from a file of 583932b. In virtual time, 31 daily repeats with a rewrite before each | Holds |
| A daily fare needs no confirmation | Fares from `Sign`, with ranged purchases between them | **Fails** (KB540) |
| No claim does lasting harm | A false decline, then `Resume` or the expiry | Holds. Until then it also blocks a ranged `Send`. A ranged `Sign` takes the coin, which refuses the declined payment |
| | A false `forgotten` | **Fails** (KB541) |
| | A false `final` of a trusted gateway | Holds if a verifying `Send` precedes the expiry. Otherwise it **fails** (KB542) |
| An abandoned sale is not charged | `Resume` after a failed cancellation (KB441) | Holds |
| | A `last_epoch` 270 or 296 epochs ahead | **Fails** (KB543). Purchases go on (KB443), except for an exact one at 270 |
| A second file pays no exact request again | The three reproductions of KB440 and KB446 | Holds |
| A receipt with a zero signature proves no less | Nine changed values, a wrong signature, the fields of the duplicate, and another payer of the request | Holds: the ID covers every other field, and the parser rejects a void's amount of 0 |
| The examples of the integration guide work | The Go and TypeScript ones in new projects, the request and the statement | Holds |

Not tried on processes: KB442, KB445, and a wallet that lists an archive.

| Bug | Observed | Cause | Proposed fix, not built |
|---|---|---|---|
| KB540 | The second fare gets `confirmation_required`, as do an offline fare and a short exact `Send`. 583932b pays all three. An abandoned ranged sale that spent no coin has the same effect on a fare | `discardEntry` sets `DiscardedAtMillis`, and each forgotten fare renews it | Delete that counter and `isShortSale` |
| KB541 | The same after one false claim while two gateways were down. 583932b recovers at honest gateways | The claim discards the payment, and its verified outcome does not clear the counter | The same |
| KB542 | Later payments wait behind the unspent coin, even after the wallet has verified the refusal. 583932b does too | `recordOutcome` counts an unverified outcome in `SpentCount`, which never decreases | Count it in `AssumedCount`, which a certified account resets, and fetch that account before a verifying ranged purchase too |
| KB543 | The shop charged 80.00 after later purchases with a connection. At 296, the file then took that coin for another file's | No void applies yet, and no new payment can replace it | With a connection, verify a checkpoint before signing if the last known epoch and the elapsed time cannot justify `last_epoch`. Offline, it is a case of KB10 |

**On KB540.** The confirmation is meant for a file that has skipped coins, and this file has signed a payment for every spent coin. A rider who must confirm daily will always confirm, which also disables the check for real skips.
The first check proposed this rule, and underestimated its cost. Deleting it reopens one case of KB9: a second file spends the coin of an abandoned sale, and the first gets that request beyond the retention, without an archive.
583932b has that gap too, and it needs two files, whereas KB540 needs only ordinary use.

| Changed test | Verdict |
|---|---|
| `TestOneFalseDeclineDoesNotMakeTheNextPurchaseCancel`, `TestNextPurchaseDoesNotChargeADeclinedPaymentWithoutAnOutcome` | As strict on charges. They give up progress without the caller, as the manual says |
| `TestWalletKeepsCoinOfUnknownPayment` | As strict |
| `TestWalletFilesOfReleasesOpenWhole` | As strict on the data, and it also forbids submitting a verified record. A repeat from a file of version 1 now needs a connection |
| `TestLowSequenceNumberDoesNotBlockSendAfterAKeptSeries` | **Weaker:** its confirmation hides KB540 |
| `checkRecovery` of `TestModel`, which the author's list omits | **Weaker:** it confirms for a single file too, and the new assertion against that excludes the runs in which outcomes are forgotten |

## Third check

A third model that wrote none of the code ran each scenario once with the commands, on five validator processes on loopback and 3 cores. Proxies were silent, delayed proofs by 2.3 s, claimed `forgotten` or hid payments.

| Subject | Verdict |
|---|---|
| The changed model test (60cb828e) | Right, and as strict. With the forgery left armed, seed 2547 fails the new assertion. A task's status is unverified only with `TrustGateways` |
| 6d91b40a, 801a9422, 1bafdbaa; 1cda8516 after a restore from an archive | Hold |
| Two devices and a restored file; a second phone; an offline replacement; repeats; another amount | Hold |
| A silent and a lying gateway of three | 0.2 to 0.3 s, and 1.3 s after an abandoned sale |
| Unparsable output of `payment wait --follow --json` | Not reproduced. Probably a reader of one JSON value: stdout has one for each payment, so it is empty if only another amount was paid |
| A wait after a restore | It found the payment in a young network. With an image after the payment and no history, it **fails** even at an archive (KB860), which probably explains the wait in [KB521](bugs/kb521-forgotten-duplicate.md) |

KB860 is fixed: an archive looks the reference up in its own index when the index of sales has no match. It returns only unexpired payments, so a printed code does not reveal a shop's history without authorization.

These verdicts on the remainders are from reading, and no fix was built.

| Bug | Argument | Fix left to try |
|---|---|---|
| KB9 | Right for zero references and unbounded time. It omits renewed requests, and a missing proof is a trade-off | Settle a non-zero reference by payer, payee, amount and reference, without the expiry, while the first settlement is retained |
| KB10 | Right until the second shop submits. After that, only the format of earlier tills prevents a fix | An exact payment with the payer's void of the abandoned one, for requests that announce support |
| KB11 | Right while a void of version 1 spends its coin | None |
| KB505 | It covers only proofs that can be replayed | Sampled validators sign their current epoch with the till's nonce, and the sale begins after that epoch. That needs no clock or list, but each sale waits |
| KB330 | Right for unsigned votes, but run 1 exceeds the fault bound and run 2 does not, so it is a choice | The entry's rule of over f reports, in networks that require the register |
