# The soak of 30 minutes

## Problem

Five validator processes, one of them an archive, take 15,000 payments/s for 30 minutes. Payments have created 39 of the 40 million accounts. One validator is killed, and one disk is erased and gets 50 Mbit/s.
Every 10 s window must have a p99 under 1 s. **Neither of the two soaks has passed.**

| Figure | First | Second, at 3e552e86 |
|---|---|---|
| Cores | 18, shared | 9, reserved by agreement only |
| Final payments | All 27,004,881 | All 27,004,881 |
| p50; p99 | 277 ms; 1,636 ms | 172 ms; 604 ms |
| Windows with a p99 over 1 s | **8 of 180**, up to 11.2 s | **1 of 180**, with 2.0 s |
| The erased validator voted after | 447 s | 411 s |
| Violations | 23, all [a defect of the audit](check-of-wire-version-9.md#missing-receipts-after-a-soak) | 0 |

Between them lie the changes below, the [HTTP/2 server](http2-server.md) and changes of admission and of the event loop. None was measured by itself in a soak.

## Suspects

Twelve runs of 36 s had 9 quiet AMD EPYC cores each, 8 million accounts, and a kill or an erased disk.

| Suspect | Finding | Change |
|---|---|---|
| A validator that returns too early | Wrong guess. In the runs without an earlier overload, a kill raised the p99 to 600 ms for 2 s, and the return did not show | None |
| The cold start | Four of the first six runs began in an overload, which lasted 6, 15, 19 and over 36 s. The six later ones on the same virtual machine did not, which fits first-touch page faults of the host; those were not traced | The soak sets [`runtime.resident_heap_mib`](event-loop-costs.md), with 16 MiB more for each million created accounts, whose index is in the heap |
| The archive's import of the prefilled accounts | It takes two cores for 15 to 25 s, and ran during the first windows | The benchmark waits for it, as for the rest of the preparation |
| The generator | By reading: it appended every result to slices that reach 4 GB, mostly of records with a pointer. Each collection scanned them, and each growth copied them in a step that the runtime cannot preempt | The results are in anonymous mappings until the run ends. Its lag in the second soak had a p99 of 6 ms and a maximum of 224 ms |
| Images and fsync | Wrong guess. The mean fsync took 0.8 ms, and tasks waited for I/O in 3% of the worst window | None |

A run of 460 s on cores with a load average of 90 to 330 showed nothing about these: 16% of its payments timed out. Neither did a run of 205 s beside the prefill of another, whose worst window had 1.9 s.

## The window that missed

It began 20 s after the killed validator voted again. A sampler counted the runnable threads of other programs on the 9 cores once a second.
It found more than five in only 11 of 1,850 samples, all within 14 s around that window, and up to 28. They took about 4 cores, and the validators got 3 instead of their usual 3.9.
The gateways answered 429 for 3 s, and the p99 of single seconds was 3.6, 3.0, 2.0 and 1.1 s. A stray process also used one of the cores during the first 20 minutes.

The pressure figures of `--timeline` cover the whole machine, so they did not single out that window. A soak needs a machine of its own, or a cpuset.

## Open

- The soak has not been repeated on cores that no other program can use.
- About once a minute, the requests double or triple for 2 s and fill the 9 cores (KB742). One such burst had 45,000 submissions and 20,000 declines a second, and raised the mean time to finality from 100 to 420 ms.
  They are the hedges and retries of 1,500 terminals, which all see the same short delay. That first delay was not traced. The bursts explain the windows of 500 to 980 ms that were examined, so they leave little margin.
