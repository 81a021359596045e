# KB1901: an overload gives the first ranks to silent gateways

**Found by** a model, in simulated traces of the payments that were still late 10 s after a cut ([KB23](kb23-congested-large-network.md#further-bounds)). Some went to a silent or stalling gateway alone, and were hedged after up to 3 s.

**Cause.** Status 429 moved a gateway to the last rank, and only running gateways send it. The wait for the admission also counted as latency, which raised the hedge delay to its limit.

**Fix,** in both SDKs. A gateway that has been delivering moves only behind the other such gateways, and to the last rank once another one delivers that payment. The latency of a rejected payment counts from its successful request.
With the other changes of KB23, seven seeds with liars had 0.1 to 10.5% late payments, and 0.1 to 24% without this one.

A gateway that rejects a batch's payments a second time moves to the last rank at once. Its first, partial answer counts as a delivery, so `TestGatewayThatAlwaysRejectsMostPaymentsLosesItsRank` failed in 2 to 24% of the runs without that, and in none of 1,000 with it.

**Attempt, not kept.** The same for gateways that have never delivered. Faulty ones then kept the first ranks with 429, and three tests of `failover` failed.

**Tests.** `TestRejectionKeepsAProvenGatewayAheadOfSilentOnesAndKeepsTheHedgeDelay`, and `rejection.test.js`, which also has the second rejection of a batch.
