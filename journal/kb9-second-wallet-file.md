# KB9: a second wallet file pays a request again

**Found** by a model that listed the documented limits as bugs.

**Cause.** The ledger does not compare references.

**Fix.** Partial. For 10 minutes after it has skipped a coin that it did not sign, a wallet asks for the request's final payments before it signs. It records a verified one of its account as its own. One gateway's unproven claim delays the purchase by 2 s.

**Open.** The query misses a payment that is not final yet or that the gateways no longer list. A zero reference identifies no request, and a reference with a new expiry is forgotten after the retention. No wallet can fix those: a file that has not made the payment gets the same answers from the validators whether the other file paid this request or another one of the same amount,
and in the second case it must pay. Only a ledger that kept every reference for ever could compare them.

**Cost.** One round trip and three queries per purchase in that period.

**Tests.** `TestSecondWalletFileFindsARecentPaymentOfTheRequest`. Expected to fail: `TestSecondWalletFilePaysOnceBeyondTheRetention`.

**Independent test.** A model tester showed that a restored file paid its second repeated request again in a new process, because the adopted first payment hid the skipped coins. A stored count above the signed payments now also starts the period (`TestReopenedSecondWalletFileFindsEachRecentPayment`).

A restored file that first signed offline took the other file's coin, so it never skipped one and paid again. The period now also starts when a cancelled payment's coin was spent before its void (`TestRestoredWalletFileFindsAPaymentAfterAnOfflineSign`).
