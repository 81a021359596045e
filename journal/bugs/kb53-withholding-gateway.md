# KB53: a gateway that withholds payments keeps the first rank

**Found by** a model tester, in both SDKs. The first gateway held each payment until another had submitted it, and then answered correctly.
The hedge delay rose with the latencies, until 31 of 32 payments took 2.7 s.

**Cause.** The client compared the times of the answers. Such a gateway learns the outcome as early as the one that submits the payment.

**Fix.** The first gateway gets the last rank if it had a payment alone until the hedge, whenever it answers, provided that a proven gateway can replace it.

**Cost.** An honest gateway now also loses its rank after one slow payment; the model's limits on requests for each payment still hold.

**A failed first version** made `TestAllPaymentsLeaveASilentGateway` fail for two seeds. A demotion erased the gateway's unanswered requests, so the other payments
that waited for it no longer saw its silence. That was an older defect, and a demotion now keeps them. Over 1,000 seeds, the most slow payments in one failure fell from 7 to 5.

**Tests.** `TestWithholdingGatewayLosesTheFirstRank`, and its counterpart in `faulty_gateway.test.js`, fail without the fix.
