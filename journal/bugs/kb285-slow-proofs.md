# KB285: a wait omits payments whose proofs take over 5 s

**Closed** by [waits that claim no completeness](../sale-results.md), which deleted the timers and replaced the tests that this entry describes.

**Found by** a model reviewer. A TypeScript client shared its cores with 130 validators, and had 20 waits for a sale with 16 payments. All results were incomplete, with as few as 10, in 2 of 2 runs. One wait alone was complete. **Open.**

**Cause.** Both SDKs return 5 s after the first verified payment, so that an invented one cannot hold the result ([KB198](kb198-third-gateway-ignored.md)). That time includes the client's own verification.

**Not built.** Excluding that verification would not cover a slow gateway, which looks like a liar. `WatchPayments` and `--follow` have no such limit.

**Test.** Expected to fail: `TestWaitOmitsNoPaymentWhoseProofTakesOver5Seconds`.

**Successors.** `TestNoGatewayHidesAPaymentFromAWatch` replaces `TestWaitOmitsNoPaymentWhoseProofTakesOver5Seconds`. A wait now [returns at the first verified payment](../sale-results.md#replaced-tests), and only a watch promises the others.
