# KB2402: a gateway whose clock was ahead declined valid payments

**Found** by a model tester, on five validator processes. With one clock 5 minutes ahead, that gateway declined 5 of 5 payments as `expired` 2 minutes before their expiry. **Fixed:** all 5 are final.

**Cause.** The gateway read the wall clock, whereas the votes use the [network clock](../../docs/safety.md#clocks).

**Fix.** The gateway uses the network clock too. That is the wall clock until the validator's first report with the clocks of a majority, after each start or boundary.

**Cost.** While most clocks are wrong, a gateway with a right one follows them ([KB255](kb255-minority-of-clocks.md)).

**Test.** `TestGatewayWithAWrongClockDeclinesOnlyExpiredPayments`.
