# KB1835: with a slow clock, every fence has expired

**Found** by a model as a tester. With a clock 2 minutes slow, 24 of 100 concurrent payments were final.

**Cause.** A fence expired one minute after the device's time, although the requests had their own expiry.

**Fix.** A fence lasts at least as long as the request that needs it.

**Cost.** None.

**Tests.** `TestFenceOfASlowClockIsFinal` (in the traces).
