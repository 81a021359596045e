# KB209: with a clock behind, an expired payment blocked `Send`

**Found** by a model tester. With `KeepSigned` and a clock 1 h behind, an expired payment still counted as held by a shop, and the error named no clock.

**Cause.** The rule of [KB103](kb103-held-payment-cancelled.md) corrected only a clock that is ahead.

**Fix.** If at least two gateways have answered and all are ahead of the device, the earliest of their clocks decides. Otherwise the error names the clock.

**Cost.** Two lying gateways can have a held payment cancelled, if no other has answered.

**Tests.** `TestKeptPaymentExpiresByTheClocksOfTwoGateways`.
