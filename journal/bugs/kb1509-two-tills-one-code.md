# KB1509: two tills with one printed code both accept one payment

**Open.** **Found by** a model auditor, and shown by a model tester on real processes. Both tills began a sale, one customer paid, and both exited 0.

**Cause.** A payment names its request and no till.

**Tills that share nothing cannot fix it.** Two tills with the same request and starts receive the same proofs, and each receives what it would receive alone. A till that is alone must accept, so both accept.
Something that both can write must therefore choose one. Even that cannot know at which till the customer stands, so it would give half of such sales to the wrong till.

| Option | Verdict, by reasoning |
|---|---|
| A file of accepted IDs | It covers only tills on one host |
| An authenticated claim service of the shop, like the refund service | It covers several hosts and lets only one till accept, but in half of the cases the wrong one. It was not built |
| A gateway gives the payment to the first wait | Tills ask different gateways, and anyone who can read the code could take the sale from the real till |
| The till claims the payment on the ledger | It needs a key and a second payment for each sale, and still chooses the till at random |
| A reference for each till | It works, and is what the manual directs. The printed code itself must differ, which no software at the till can check |

**Review.** A model found that the argument holds for tills that share nothing, and added the claim service.

**No service fixes it either.** Take two runs that differ only in the till at which the customer stands. The wallet scans the same code in both, so every program, shared or not, gets the same messages and chooses the same till. In one run, that till hands over goods for which nobody has paid, and the other one asks a customer who has paid to pay again.
So the only correct answer is to refuse the second sale of a code while one is open. That needs tills that are configured to share something, and a till without that setting still cannot tell that it is not alone. It is then no default, and no less work than a reference for each till.
The validators are shared by default, but whoever can read a code could hold its sale open there.

**Test.** Expected to fail: `TestOnePaymentPaysOnlyOneOfTwoTills`.
