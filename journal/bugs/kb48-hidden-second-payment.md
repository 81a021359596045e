# KB48: one gateway hides a second payment

**Closed** by [waits that claim no completeness](../sale-results.md), which deleted the timers and replaced the tests that this entry describes.

**Found by** model testers, in both SDKs. The collecting gateway omitted one of two final payments. With the honest gateways 40 to 50 ms away, nearly every wait returned one payment.

**Cause.** An honest gateway reported the second payment, and was asked for its proof only 120 or 240 ms later. The timer of 200 ms ended the wait first.

**Fix.** That timer no longer ends a wait while a reported payment awaits its proof. A failed proof or 5 s end it.
At first, so did two gateways that agree ([KB198](kb198-third-gateway-ignored.md)).

**What remains** is the documented condition: an honest gateway must report within 200 ms of the first verified payment. A silent gateway and a slow one look alike,
so any wait that returns with one gateway has such a limit. `WatchPayments` has none.

**Cost.** A reported payment without a proof can delay the result by 5 s.

**Tests.** `TestWaitProvesASecondPaymentThatADistantGatewayReports`, and "a wait proves a second payment that the collecting gateway omits" in `wait.test.js`, fail without the fix.

**Successors.** `TestNoGatewayHidesAPaymentFromAWatch` replaces `TestWaitProvesASecondPaymentThatADistantGatewayReports`. A wait now [returns at the first verified payment](../sale-results.md#replaced-tests), and only a watch promises the others.
