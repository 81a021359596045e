# KB1778: a credit behind a gap holds up its payee's payments in a batch

**Found by** a model tester, on real processes, after the fix of [KB1511](kb1511-batch-voids-funded-payment.md). All funded payments of the payee were unknown at the deadline, in 3 of 3 runs.

**Cause.** A declined payment waits until the entries that pay its payer have their results, whatever their amounts, and even if the decline is false. A credit behind a gap has its result only at its timeout.

**Open.** No money moves, and a later call resolves the payments. A fix would let the payment ask other gateways while it waits, and delay only its void. For an unfunded payment it must also prove that the open credits are too small.

**Failed attempt.** A build stopped waiting for a credit once a gateway reported it behind a gap. The test below passed, but that voids a payment which the credit funds when its gap closes: `TestBatchThatIsFundedInItsOrderIsFinal` and three shared traces failed.

**Test.** `TestCreditBehindAGapHoldsUpNoFundedPaymentOfItsPayee`, an expected failure.
