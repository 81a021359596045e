# KB197: one gateway's 503 delayed requests to all

**Found** by a model tester. The first gateway answered 503 with `Retry-After: 4`, and up to 69 of 100 concurrent payments took 4.6 s, in both SDKs.

**Cause.** Without a budget, that header applied to every gateway. The exemption of [KB167](kb167-retry-pacing.md) covers only 429.

**Fix.** After a 503, it does not apply to an untried gateway that has been delivering. The slowest payment then took 1.7 s.

**Cost.** If all gateways start to answer 503, a payment can send one request a second until each has lost its rank.

**Tests.** `TestRetryAfterOfA503DelaysNoRequestToAnotherGateway`, and "no payment waits for the Retry-After of the leading gateways" in `overload.test.js`.
