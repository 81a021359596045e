# KB9: a second wallet file pays a request again

**Closed for requests with a last epoch,** which the ledger settles once for each payer. For the others, a confirmation replaces the search. What stays open: a file whose outcomes are forgotten, an offline signature and two files that send at the same moment rely on own payments without an outcome, and bounded state cannot remember a request for ever. Tests: `TestRangedRequestIsPaidOnceByAnyFile`, `TestExactRequestNeedsAConfirmationAfterASkippedCoin`. Expected failures: `TestForgottenSaleHidesNoExactPaymentOfAnotherFile`, `TestForgottenSaleHidesNoShortSaleOfAnotherFile`.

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
