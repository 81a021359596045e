# KB670: rejections are late on a busy machine

**Found by** models, in the [scenarios of saturation](../connection-turns.md#turns-of-a-rejecting-reader). **Open.**

**Cause** of one part. A connection rejects submissions after 400 ms of backlog, and a single long step counts as 100 ms, so that a pause is no overload. If other programs take the cores when a surge starts, the first 429 can therefore come after over a second.

**Attempt, not kept.** The whole pause counted once the backlog had lasted for a further 100 ms. All tests of `httplimit` passed, and so did the expected failure. But a pause without a surge then caused more rejections, and longer waits.
Five processes at 12,000 payments/s were stopped for 0.8 s, in alternating runs on 7 cores. The p99 was 5.6 and 6.9 s with the attempt, and 2.4 and 1.8 s without it. The scenarios themselves need 10 cores, and were not run.

**A second prototype, not merged.** It assumes that a process is fast after a pause, but stays slow on a busy machine. So `pauseFilter` keeps the time that it has omitted, and adds it to the next step of at least 50 ms within a second. A drained socket clears it.
The expected failure and all other tests of `httplimit` then pass. So did the first attempt, whose harm showed only on real processes. That comparison needs idle cores and was not repeated, so this one is unproven.

**Expected failure.** `TestSurgeOnABusyMachineIsRejectedWithinASecond`.
