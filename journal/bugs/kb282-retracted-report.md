# KB282: a gateway that retracted a report delayed every wait

**Closed** by [waits that claim no completeness](../sale-results.md), which deleted the timers and replaced the tests that this entry describes.

**Found** by a model tester. One of three gateways reported an invented payment, held the request for its proof for 4.7 s, and then answered with only the real payment. Every wait of a kept client was that late, in both SDKs.

**Cause.** Each answer replaced the gateway's report. So no unproven claim remained, and the client never recorded the failure that [KB198](kb198-third-gateway-ignored.md) relies on.
The same replacement lost a real second payment, if an honest gateway's proof of the first arrived after its report of both.

**Fix.** An unverified claim stays in the report until it is proven or dropped as unproven.

**Rejected.** Counting every omission as a failure would suspect that honest gateway.

**Cost.** The first such wait lasts the full 5 s, as with a withheld proof.

**Tests.** `TestGatewayThatRetractsAReportDelaysOneWait`, `TestEarlierProofDoesNotRetractALaterReport`; "a gateway that retracts a report delays one wait" in `clients/typescript/test/wait.test.js`.

**Successors.** `TestNoGatewayHidesAPaymentFromAWatch` and `TestUnprovenClaimDelaysNoWait` replace `TestGatewayThatRetractsAReportDelaysOneWait` and `TestEarlierProofDoesNotRetractALaterReport`. A wait now [returns at the first verified payment](../sale-results.md#replaced-tests), and only a watch promises the others.
