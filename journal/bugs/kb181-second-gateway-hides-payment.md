# KB181: the second of two gateways hid a payment

**Closed** by [waits that claim no completeness](../sale-results.md), which deleted the timers and replaced the tests that this entry describes.

**Found** by a model, from a lead about [KB128](kb128-cached-proof-hides-payment.md). The honest first gateway was 220 ms away, and the second, 80 ms away, proved only one of two payments. `payment wait` and a new TypeScript client each missed the other in 4 of 4 waits.

**Cause.** The only honest gateway was the collecting one. It was asked for a report when the 200 ms for a second gateway had already begun.

**Fix.** Both SDKs ask it from the start if fewer than three gateways are listed, and otherwise at the first report of any gateway. No wait then missed a payment.

**Limit.** That of [KB48](kb48-hidden-second-payment.md) remains: with no delay at all to the liar, the honest report was over 200 ms late, and the payment stayed hidden.

**Cost.** With two gateways, a wait holds three requests instead of two. With more, it usually sends one further request, which is answered at once.

**Tests.** `TestSecondGatewayHidesNoPaymentFromTheCollectingOneOnASlowLink`, `TestNearerOfTwoGatewaysHidesNoPayment`, and "a wait with two gateways asks the collecting one for a report before the other has answered" in `wait.test.js`.

**Successors.** `TestNoGatewayHidesAPaymentFromAWatch` replaces `TestSecondGatewayHidesNoPaymentFromTheCollectingOneOnASlowLink` and `TestNearerOfTwoGatewaysHidesNoPayment`. A wait now [returns at the first verified payment](../sale-results.md#replaced-tests), and only a watch promises the others.
