# KB9: a second wallet file pays a request again

**Closed for requests with a last epoch,** which the ledger settles once for each payer. For the others, a confirmation replaces the search. Tests: `TestRangedRequestIsPaidOnceByAnyFile`, `TestExactRequestNeedsAConfirmationAfterASkippedCoin`. Expected failures: `TestForgottenSaleHidesNoExactPaymentOfAnotherFile`, `TestForgottenSaleHidesNoShortSaleOfAnotherFile`, `TestTwoAmountsThatAreChosenAtOnceArePaidOnce`, `TestUsedFilePaysNoRequestWithAnotherExpiry`, `TestUsedFilePaysNoSecondAmountAfterAnOmittedPayment`.

## Renewed requests

**Invariant: a shop's SDK renews only a request that can no longer be paid, and of which no gateway proves a payment.** Tests: `TestPaidRequestIsNotRenewed`, `renewal.test.js`.
Only the shop knows that a request is a renewal, so only renewals pay for the check, and one honest gateway suffices. The other options were compared by argument, and not built.

My first version took any empty list for an answer. A model's review showed that an honest gateway gives one after a start, and after 267 s at peak load, so a request that was paid early was renewed.
A list now names the checkpoints that it covers, and the renewal fails unless those include every epoch in which the request was payable. The review also found that a request without an expiry counted as expired.

| Option | Result |
|---|---|
| The ledger settles a non-zero reference without the expiry, while the first record is retained | **Unsound.** P1 with last epoch 300 is paid, and its record lasts until checkpoint 332. Its renewal P2 has last epoch 500. In epoch 320, P2 is attested as `duplicate`. The shop keeps P2 and submits it in epoch 340, where it applies. An irrevocable outcome is reversed, and the payer still pays twice |
| The same if the two last epochs differ by at most W, with records retained W epochs longer | A renewal after W is paid twice, and W = 256 is 8.5 minutes. That already raises the set from 8.5 to 16.3 million records at peak load, of a limit of 16.8, and a day needs 27 GB. With today's records it is also unsound: P2 is refused at its last epoch, a later renewal P3 is paid, and P2 would then read as `duplicate` |
| A gateway declines a payment that its index of sales has | As weak as the worst gateway: a client tries the next one after a decline, and a lying or restarted one forwards it |
| Validators withhold votes from it | Safe, but it needs that index on the voting path for every payment, covers the same minutes, and leaves the payment without an outcome until its last epoch |
| The wallet searches before each purchase | The design below. A file cannot know that a second one exists, so every purchase would wait for its slowest gateway |

**Invariant: a file that sees signs of another one signs no request for which a gateway proves its account's payment with another expiry, unless the caller confirms it as unpaid.**
The signs are a skipped coin, or an account read that the file cannot explain. A request with `min_amount` is always searched. Tests: `TestSecondFileAsksBeforeItPaysARequestWithAnotherExpiry`, `wallet.test.js`.
**Cost:** one round trip for each such purchase, and 2 s without a connection. That search needs no answer, so offline purchases still work.

## Another tip on a second device

**Invariant: a wallet signs no other amount for a request whose payment by its account a gateway proves.** Before it signs a request with `min_amount` and `last_epoch` that its file lacks, it asks its gateways for the sale's payments.
It takes the amount of a proven one, so the ledger answers `duplicate`, and no new state or outcome is needed. Tests: `TestRequestWithAChosenAmountIsPaidOnceByTwoFiles`, `TestUnprovenPaymentChangesNoChosenAmount`, `wallet.test.js`.
**Cost:** one round trip for such a purchase, and up to 2 s without an answer.

**Invariant: without an answer to that search, a wallet signs no new amount unless the caller confirms the request as unpaid.** Test: `TestChosenAmountWithoutASearchNeedsAConfirmation`.
**Cost:** every offline purchase with `min_amount` and `last_epoch` asks the user. An unproven claim alone is no answer, so `TestUnprovenPaymentChangesNoChosenAmount` has a second, honest gateway. [KB1502](kb1502-tip-after-an-attempt.md) covers earlier attempts.

**Invariant: for a new payment of a file that sees signs of another one, an answer takes the lists of f+1 gateways, or of all that the wallet has, and an empty one counts only if it starts by the request's first payable epoch.** Before, one empty list sufficed after 500 ms.
Tests: `TestOmittedPaymentAllowsNoSecondAmount`, `wallet.test.js`. A gateway with an unproven claim counts as one of them, which `TestUnprovenPaymentChangesNoChosenAmount` requires.
**Cost:** such a purchase asks the user while one of those gateways is down, for up to 256 epochs after its start, and at peak load, when its index is too short. It also searches twice.
**Failed attempt:** the same rule for every file and for resubmissions stopped the tips of an account's only wallet ([KB2180](kb2180-tip-needs-every-gateway.md)).
**Failed attempt:** the same rule for the payments of the key commands failed `TestKeyIsReplacedAfterALostPayment`, because they cannot be confirmed. They keep the earlier search.

Rejected by argument: a signed minimum in the payment, which replaces the amount in the request's ID. That also covers two offline devices. But `duplicate` would then vouch for an amount that nobody has paid,
so a till would book, and could refund, a tip that it never got. Every till that treats `duplicate` as paid would also have to check the new field, or 0.01 would settle its sale.

## A missing account proof

**Invariant: `Sign` passes a coin that a gateway reports as spent only with a current account proof.** With a kept exact payment, no outcome and no proof, it signed the next coin, and the debit was 701 instead of 351.
It now declines. `Send` already needs a verified spend. Test: `TestUnprovenAccountHidesNoPaymentOfAnotherFile`. Offline, the [confirmation of KB10](kb10-abandoned-sale.md) covers it.

## What remains

In each case the wallet has the same file and the same answers in two runs, and must pay in one of them. In two of them, it could ask more.

**Review.** A model found that the argument holds for a zero reference, for 31 days and for a forgotten outcome; a wrong confirmation is the caller's statement. It did not hold for a renewal by the shop, where the wallet did not ask,
or for an omitted payment, where one list sufficed. The searches above are the fixes that the reviewer named. For two amounts at once, the fix below is rejected only for its cost.

| Case | The other run |
|---|---|
| A zero reference | A second purchase of the same amount |
| After 31 days | A new request, because an exact record of random references grows without a bound |
| A renewal that the shop builds itself, if the file does not search or no gateway proves the payment in time | A new sale. A search before every purchase was built, and failed as below. A shop that asks again with a new reference is paid twice under any rule |
| Another chosen amount on a second device whose search precedes the first payment, or gets one empty list in a resubmission or without a sign of the first file, or whose honest gateways lag, cannot prove it, or list only other payments | A first payment. The amount is part of the request's ID, and a rule without it would let 0.01 settle a sale |
| A coin of an own payment that is kept, or is confirmed as submitted | The shop submits it. No proof helps, because the other file can spend that coin after the signature. `KeepSigned` and the confirmation are the caller's statements |
| A coin of an own payment whose outcome is forgotten | The shop has submitted it. A confirmation was built, and made the only file confirm every fare ([KB540](../wallet-state-machine.md#findings-of-the-second-check)). A listed archive forgets no outcome |

**Failed attempt for the last row.** A build let no forgotten outcome explain a coin, and asked for a confirmation instead. Both expected failures of that row passed.
But `TestDailyFareOfTheOnlyFileNeedsNoConfirmation` and `TestFalseClaimOfForgottenRequiresNoLaterConfirmation` failed: the only file of a rider without an archive confirms every fare, and one gateway's claim causes that too.
A rider who always confirms has no protection from a second file at all. No rule passes both pairs for equal amounts, because the wallet gets the same answers. It was not kept.
A fix needs a digest of the account's spends in the ledger, which would show who has spent a coin after the outcome is forgotten.

**Undone fix for a renewal.** Both SDKs searched before every new payment with a reference and `last_epoch`, and `TestUsedFilePaysNoRequestWithAnotherExpiry` passed.
But `TestNewlyOpenedWalletOnlySubmits` and `TestRangedPurchaseOfASecondPhoneMakesNoQuery`, which guards the fix of KB240, forbid any query before such a purchase. A model reviewer measured on real processes, with 2 cores:

| Case | Without the search | With it |
|---|---|---|
| `payment sign` without a connection ([KB2550](kb2550-offline-sign-waits-for-a-search.md)) | 20 ms | 2,024 ms, or a failure with a timeout of up to 2 s |
| `payment send` beside one silent gateway of two | 68 ms | 565 ms |
| 6,000 purchases at once in Go ([KB2551](kb2551-search-slows-concurrent-purchases.md)) | 2.6 s | 7.7 s |
| 10,000 in Go, two runs | None fails | 8,902 and 1,387 fail |
| 2,000 in TypeScript | None fails | 954 fail |

No narrower search passes both sides: before its first query, the file of the renewal's test is like an only file. A search beside the submission comes too late, because the gateway then has the payment.

**Signing a chosen amount without a connection** cannot do without the confirmation under today's rules. The file is the same whether or not another device has paid another amount, and the ledger applies its payment in both cases.

**A fix that is left** for that and for all of the chosen amounts is a rule of the ledger. A payment would list, among its replaced requests, its own request with the amount 0, and apply only while that is unsettled. The second amount would then be refused, which vouches for no unpaid tip.
Released tills can read such a payment. It changes R17 in the fast path, the batchers and the checkpoints, and takes one of the four replacements. An offline wallet would also have to know that the network has that rule.
A prototype had the wallet's part, and the rule only in the mock ledger of the client's tests. `TestTwoAmountsThatAreChosenAtOnceArePaidOnce` and `TestUsedFilePaysNoSecondAmountAfterAnOmittedPayment` passed, and `TestSecondFileAsksBeforeItPaysARequestWithAnotherExpiry` failed.
With the wallet's part alone, both still paid twice. The validators' part was not built, so it was not kept.

For two amounts at once, each wallet could first pay 0.01 to itself with a request that is derived from the shop's, which the ledger settles once. That doubles the payments of every tip, and after a refused attempt
the other device could not pay without a confirmation, which the test of [KB1502](kb1502-tip-after-an-attempt.md) forbids. It was not built.

**Left to try,** by a later review: the validators' part of the rule with the amount 0, and the digest of spends. That digest would change the leaf of each account, whose proof released wallets and tills verify.

## Earlier designs

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found** by a model that listed the documented limits as bugs.

**Cause.** The ledger does not compare references.

**Fix.** Partial. A wallet that has skipped a coin that it did not sign asks for the request's final payments before it signs, and records a verified one of its account as its own.
It asks the validators and the listed archives, for at least 31 days. A `Send` waits for an answer. After a mere conflict, it asks for 10 minutes. See also [KB215](kb215-archive-excluded.md), [KB216](kb216-error-counted-as-unpaid.md) and [KB217](kb217-conflict-searches-no-archive.md).

**Failed attempts.** Each of these first versions still paid twice.

| The check | Paid again |
|---|---|
| Started only when a signed payment followed a gap | In a new process, after an adopted payment. A model tester found that |
| Started only after a skip | After an offline `Sign` had taken the other file's coin. A model tester found that too |
| Lasted for 10 minutes | After those, although the gateways listed the payment |
| Was omitted without an answer | When an outage ended during the `Send` |
| Ended when the file was rewritten, after about 2,000 payments | After that: 100 of 100 repeated requests on a devnet. A record in the rewritten file now continues the check, and none was paid again. c669790 read such a file whole |
| Asked no archive | Beyond the validators' retention |
| Gave an archive 500 ms and three round trips of the nearest validators | With an archive 200 ms away. A model tester found that, and that a silent gateway delayed every purchase |

**Open.**

| Part | Why it stays |
|---|---|
| The first payment is still at a shop, or no gateway that answers in time has it | No wallet can fix that. It gets the same answers whether the other file paid this request or another of the same amount, and in the second case it must pay. That includes `Sign` without a connection |
| A zero reference | No fix is possible: a repetition and a second purchase of the same amount are the same call |
| The same reference with a new expiry, after 31 days | No fix is possible with a bounded disk, in a wallet or in the ledger, because an exact record of random references grows with their number. `Retention` sets the bound |
| A request is repeated over 10 minutes after a mere conflict | A choice, not a proof. A build that asked for 31 days passed its test. But the file cannot tell another file's payment from a void, so each cancelled sale of a payer with one file would slow a month of purchases. With three gateways 50 ms away, in virtual time, `Sign` in a new process took 150 ms instead of 50 ms; 200 ms with an archive, 300 ms with one gateway down, and 750 ms with a silent one. It was not kept |

A ledger that refuses a repeated reference would cover the first and the last row. It would change which payments are valid and every snapshot, and was not built.

**Cost.** One round trip and three queries per purchase in that period. After a skip, each process also asks up to 16 gateways whether they are archives, and a silent one adds 500 ms and three round trips to each command, and to an open wallet's purchases once a minute. One that answers as an archive can add 2 s.
With 256 concurrent calls, and five validators on the same three cores, one run fell from 1,203 to 923 payments/s; sequential calls stayed at 5.0/s.
A `Send` of such a file without a connection signs nothing. `payment.Key` has a new method, `GetSeed`, for the archive's authorization.

**Tests.** `client/wallet_reference_test.go`, `client/wallet_archive_test.go`. Expected to fail: `TestSecondWalletFilePaysOnceBeyondTheRetention`, `TestRestoredWalletFilePaysOnceLongAfterAConflict`.

**Successors.** `TestRangedRequestIsPaidOnceByAnyFile` and `TestExactRequestNeedsAConfirmationAfterASkippedCoin` replace `TestSecondWalletFilePaysOnceBeyondTheRetention` and `TestRestoredWalletFilePaysOnceLongAfterAConflict`. The search for another file's payments is [deleted](../wallet-state-machine.md#replaced-tests).
