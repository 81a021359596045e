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
