# Delay inside a validator process

## Problem

A round fits one tick only if the process adds a few milliseconds to the network's delay. Nothing measured that, and
[wake-ups.md](wake-ups.md) had traded delay for CPU in small networks, whose rounds have slack.

The histogram `voltra_delay_seconds` now has the stages. *Status* runs from the scheduled tick until the last status datagram has left,
*receive* from the kernel's timestamp of the oldest datagram of a read until it is handled, and *verify* from a batch's arrival until it is added.

**Setup,** unless stated: 16 real validators, 15,000 payments/s, 4 or 8 million wallets, no faults, continental geography, 1,472-byte datagrams, a 70 ms tick,
8 to 10 s, on an otherwise idle virtual machine with 32 AMD EPYC cores. A patch of `voltra-lab bench` sent all submissions to eight of the validators. It measured the
other eight, which `taskset` confined to 7 cores, like the eight validators of one machine at full size. Runs alternated. **Compare only within a table.**
These validators are in fewer samples and batch more often than one among 2,000, and nothing here was measured at that size. All times are in ms.

## 1. Up to four threads under load (kept)

Below 0.45 core, all Go code ran on one thread. In an execution trace, a verification job took 2.2 (p99 11), and the Go scheduler preempts only after 10.
The log writer was runnable but waited for 5.5 at p90, and the receiver's timer for 8.8 at p99. With four threads these were 1.7 and 1.5.

| Threads | Status, mean | Status, p99 | Receive, p99 | Verify, mean | Payments, p99 | Cores |
|---|---|---|---|---|---|---|
| 1, or 2 during checkpoint jobs | 4.4, 3.9, 4.4 | 19.5, 14.9, 13.3 | 12.1, 11.5, 11.1 | 4.5, 4.3, 4.1 | 431, 423, 423 | 0.40, 0.37, 0.37 |
| 4 | 2.8, 3.1, 3.3 | 9.6, 10.3, 11.0 | 7.5, 7.1, 7.2 | 6.0, 6.2, 6.0 | 409, 412, 411 | 0.39, 0.40, 0.38 |

*Verify* rose, probably because the batches now wait in the job queue, where they are timed, instead of in the socket.
Only an idle validator keeps one thread. That removed the rules for long jobs and backlogs, and the two stops of the world around each checkpoint job.

## 2. A lower priority for checkpoint jobs (kept)

All validators of a machine execute a checkpoint at the same time, for about 100, which takes every core.

| Checkpoint thread | Status, p99 | Verify, p99 | Checkpoint job, mean | Payments, p99 |
|---|---|---|---|---|
| Normal | 14.1, 13.0, 12.4, 10.5 | 46, 30, 29, 27 | 34, 19, 20, 20 | 417, 409, 411, 414 |
| Nice +5 | 8.5, 10.6, 10.6, 7.9 | 29, 31, 29, 29 | 23, 24, 22, 25 | 411, 415, 414, 412 |

It takes 3 from the tail of a status and nothing from the payments, whose rounds have slack here. An earlier series ran on a noisier host, with AVX2 verification:

| Variant | Status, p99 | Verify, p99 | Payments, p99 |
|---|---|---|---|
| Normal | 19.3, 21.2, 11.0 | 42, 55, 38 | 443, 441, 421 |
| Checkpoints at nice +10 | 15.1, 13.7, 16.9 | 35, 40, 32 | 422, 416, 417 |
| A 10 ms scheduler slice for both workers, so that any other thread preempts them | 14.5, 16.4, 6.8 | 54, 56, 30 | 454, 425, 414 |
| Both, and verification at nice +3 | 20.9, 10.5, 13.4 | 54, 39, 30 | 459, 427, 415 |

Nice +10 would leave checkpoints a tenth of a saturated core, which is less than their share of the work, so the increment is 5.

## 3. Reading every millisecond (kept)

The receiver and the link emulation woke every 3 ms.

| Period | Receive, mean | Payments, p50 | Payments, p99 | Cores |
|---|---|---|---|---|
| 3 | 2.0, 2.1, 1.8, 1.9 | 358, 359, 359, 360 | 411, 415, 414, 412 | 0.44, 0.44, 0.42, 0.42 |
| 1 | 0.7, 0.7, 0.7, 0.6 | 352, 356, 355, 352 | 405, 407, 410, 403 | 0.45, 0.45, 0.48, 0.44 |

That is 7 of p99 for 0.03 core. By calculation, an idle validator among 2,000 wakes about 60 more times a second for its refreshes.
An idle devnet of 20, on a busy machine, took 1.16% and 1.20% of a core per validator before these three changes, and 1.29% and 1.19% after them.
A period of 3 ms only while idle gave 1.30% and 1.27% there, and was not kept.

## Tried and not kept

**A worker for the batcher's own payments** (commit 993f021). I expected them to queue behind the other lanes' batches and miss the relays' next status.
In the reduced simulation with a fifth silent, the p99 was 1,003, 1,029 and 1,027 with it and 993, 1,028 and 1,016 without. Even with free verification
it was 1,020 and 1,019 in the last two, so the machines' queues decide there. With 132 real validators at 2,000/s, the host was saturated and showed no difference.

**Writing batches to the log at arrival.** Eight processes called `fdatasync` at the same instant, in two runs of 480 calls per variant:

| Unsynced data | Mean |
|---|---|
| 65 KB, in allocated blocks | 1.60, 1.50 |
| The same, with writeback started 15 ms earlier | 1.40, 1.26 |
| 300 bytes | 1.41, 1.29 |
| 65 KB that extend the file, as in the first use of a slot | 2.35, 2.14 |

The flush is the cost, and 0.2 is not worth a second path.

**A round that waits for running verifications,** for at most 15 after the tick, was only simulated, as above: p50 of 901 and 911 against 915 and 921,
and p99 of 1,004 and 1,017 against 1,029 and 1,027. That is about 1%, and within the spread of the other variants.

## What remains

A status takes about 3.2: 1.3 from the tick until it is built, and 1.8 for the fsync, whose p99 of 6 to 9 is the largest tail.
Verification takes 7 to 8, with a p99 of 29, and is most of the CPU. More threads cannot shorten it on a machine whose validators all verify at once.

Suspects that the traces cleared, or showed to be small:

- The commit of a checkpoint stalls the event loop for 3 to 8, once in 23 ticks. The samples were in `Tracker.Advance`.
- The collector ran 3 or 4 times in 10 s, and marked concurrently for 8.
- Finalizing a tick's payments takes about 0.5, and mostly runs between two ticks.
- With 132 validators, a gateway verifies the attestations of one payment on the event loop in about 1.4, and sending a status takes 0.3 until the link emulation has it.
