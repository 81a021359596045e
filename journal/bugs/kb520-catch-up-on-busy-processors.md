# KB520: busy processors stop a catch-up

**Found by** a model tester, on validator processes without idle cores. It was a regression of the [egress scheduler](../egress.md), and was never released. A restarted validator voted after 95 s instead of 8 s, and an archive got a permanent gap.

**Invariant.** A validator that is behind catches up at any queue delay, and a low rate causes no further copies.

| Cause | Fix |
|---|---|
| Echoes waited 0.10 to 0.15 s for processors, which held the rate at its least value on an idle link | A delay that does not drain is ignored: three times the least of the last 5 to 10 s, up to 250 ms |
| State sync charged the link 32 KiB for each reply, so it sent one in 2 s | It charges the bytes that it sends |
| Offers waited for the upload of chunks, beyond their timeout | They have their own queue and flow |
| A provider kept a request for 11 s, although the peer asks the next one after 0.7 s, so several sent each bundle. This one was found by reading | It drops the request after 0.7 s |
| After those fixes, an archive on overloaded cores still got only 15 checkpoints in 100 s. It asks one peer at a time, and the least rate assumed twelve | State sync has its own class, whose least rate is 2.7 times the growth of the log |

**Cost.** Within their quotas, liars can draw that least rate from a congested link.

The simulator had shown the first cause in a mild form: 27 ms of noise halved the growth of the rate. The author took that for a small cost.

**Tests.** `TestNoiseDoesNotHoldTheRateDown`, `TestSmallRepliesArePromptAtALowRate`, `TestProviderSendsNoBundleAfterThePeerHasAskedAnother`.
