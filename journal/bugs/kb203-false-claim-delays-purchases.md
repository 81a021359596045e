# KB203: a false claim of a payment delayed every purchase by 2 s

**Found** by a model tester. After any refused payment, one gateway of three claimed that each request was already paid. Purchases took 2.3 s instead of 0.3 s.

**Cause.** The check of [KB9](kb9-second-wallet-file.md) read two answers, and waited 2 s for the proof of any claim. It runs after each stored conflict, because a wallet cannot tell its own void from another file's payment.

**Fix.** It reads answers until two agree. After two denials, a claim gets 500 ms and three round trips. Those purchases take 0.9 s.

**Cost.** A liar still adds that time. The claim is not ignored, because two honest gateways can [lack a payment](kb198-third-gateway-ignored.md).

**Tests.** `TestOneFalseClaimOfAPaymentDelaysAPurchaseByUnderASecond`.

**Successors.** `TestRangedPurchaseOfASecondPhoneMakesNoQuery` replaces `TestOneFalseClaimOfAPaymentDelaysAPurchaseByUnderASecond`. The search for another file's payments is [deleted](../wallet-state-machine.md#replaced-tests).
