# KB1513: one gateway with old proofs makes `payment sign` fail

**Found** by a model as a tester. One of three gateways served account proofs up to 9 s old, and 10 of 10 valid purchases failed.

**Cause.** Each query asked for only one checkpoint more than the last proof had, so that gateway could answer all of them until the timeout.

**Fix. Invariant: after the first proof, a query accepts only a checkpoint that the purchase needs.** The first query still takes any, because a current one shows a last epoch as too distant.

**Test.** `TestOldProofsOfOneGatewayFailNoSign`.
