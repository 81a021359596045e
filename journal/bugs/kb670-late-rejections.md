# KB670: rejections are late on a busy machine

**Found by** models, in the [scenarios of saturation](../connection-turns.md#turns-of-a-rejecting-reader). **Open.**

**Cause** of one part. A connection rejects submissions after 400 ms of backlog, and a single long step counts as 100 ms, so that a pause is no overload. If other programs take the cores when a surge starts, the first 429 can therefore come after over a second.

**Attempt, not kept.** The whole pause counted once the backlog had lasted for a further 100 ms. All tests of `httplimit` passed, and so did the expected failure. But a pause without a surge then caused more rejections, and longer waits.
Five processes at 12,000 payments/s were stopped for 0.8 s, in alternating runs on 7 cores. The p99 was 5.6 and 6.9 s with the attempt, and 2.4 and 1.8 s without it. The scenarios themselves need 10 cores, and were not run.

**A second attempt, not kept.** It assumes that a process is fast after a pause, but stays slow on a busy machine. So `pauseFilter` keeps the time that it has omitted, and adds it to the next step of at least 50 ms within a second. A drained socket clears it.
The expected failure and all other tests of `httplimit` then pass. On 10 cores it does no harm after that pause: the p99 was 1.34 and 1.38 s with it, and 1.41 and 1.33 s without. But it does not help the scenario, whose late rejections occur throughout the surge.

**A third attempt, not kept.** A reader with over 400 ms of backlog got turns of up to three times its wait.

These are single surges of `saturation-5`, with ten busy loops on the validators' two cores. Every request got an answer.

| Variant | p99 of status 429 |
|---|---|
| Unchanged | 1,057 ms |
| The second attempt | 1,109 ms |
| The third attempt | 1,189 ms |

**The earlier release does not differ in alternating runs.** These are all surges of `saturation-10` on 10 cores of a busy virtual machine. The steal time is the mean of the whole run on those cores.

| Code | p99 of status 429 in ms, and steal time |
|---|---|
| dce93572 | 767 (2.7%); 779 (0.3%); 777 (0.8%) |
| d43539fc; the runs with 555 and 759 alternated with the last two above | 1,207 (0.0%); 555 (0.0%); 759 (0.4%); 2,304 (3.6%) |
| 3d98feae | 970 (0.1%) |
| The third attempt | 634 (0.1%); infinite (5.7%) |

In the run with 2,304 ms, the recorder's eight cores were 80 to 97% busy for 5 s, against 50 to 70% otherwise, and it left up to 1 MB unread in a socket.

**Expected failure.** `TestSurgeOnABusyMachineIsRejectedWithinASecond`.
