# KB1518: a wrong clock at the first start ends the trust for good

**Found by** a model tester, on real processes. A terminal stored its first state with a clock in 2000. With the right clock, it verified nothing.

**Cause.** The 400 days started at the later of the confirmation and the first load, and the wrong clock had dated both.

**Fix.** Both SDKs correct the time of the load, as [Safety](../../docs/safety.md#terminals) describes. That also repairs stored states, and ends a state that was first loaded with a clock far ahead. The format is unchanged.

**Rejected.** The time of a header would let validators whose clocks are ahead extend the period. The floor alone fails in a network whose genesis is much older than its start.

**Limit.** A clock that is over 400 days slow but after the genesis is corrected only if the floor lags by less than 400 days.

**Test.** `TestCorrectedClockRestoresTheCertificatePeriod`, and `updates.test.js`.
