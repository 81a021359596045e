# CPU of an idle validator

**Problem.** The target is 1% of a core. The first devnet used 2.4% per validator with 5 validators and 3.1% with 20,
and made 550 context switches a second for 20 ticks and 27 datagrams each way.

All figures are from real processes on a shared 32-core virtual machine with a load average of 30 to 120, as
`schedstat` CPU time over 10 s. The same binary varied from 2.3% to 5.2%, so compare only within a row.

**Wrong guess: too many threads.** GOMAXPROCS 1 gave 2.0% and 2 gave 2.7%, against 2.4% for 4.

**Cause.** `perf` put 39% of the samples in the Go runtime's monitor thread, 22% in the scheduler and 13% in the
event loop. After each wake-up the monitor polls every 20 us, and every such sleep is a costly timer on a virtual machine.

**Timer slack** stretches those sleeps.

| Slack | 50 us (default) | 500 us | 1 ms | 2 ms |
|---|---|---|---|---|
| Idle, first run | 5.2% | 2.9% | | 1.9% |
| Idle, second run | 2.3% | 1.5% | | 1.2% |
| 1,000 payments/s, cores, 3 alternating runs | 0.34, 0.35, 0.32 | | 0.31, 0.28, 0.28 | |
| The same runs, p99 in ms | 347, 351, 358 | | 352, 355, 349 | |

The load runs had 10 validators, 20,000 wallets, no faults, the continental geography and 1,472-byte datagrams.

**Choice.** 1 ms, which is the resolution of Go's timers while idle. A later idle run gave 0.99%, 0.87% and 0.97%
with 5 validators, and 1.13% with 20. Slack is per thread and inherited, and the monitor thread exists before `main`.
Setting it from inside needs CAP_SYS_NICE, a build without cgo, or executing the binary again, so the launcher
sets it: the devnet, and `TimerSlackNSec` in the systemd unit.

**One thread** is now the default at a low load ([cpu.md](cpu.md#second-pass)). A devnet of 20 on a quiet
32-vCPU machine, in three alternating runs of 6 s, took 1.25%, 1.27% and 1.34% at 8d51464, and 0.96%, 0.93% and 1.00% at a4c8fd9, which has other changes too.
That is at the target without a margin. On the shared machine the context switches fell from 235 to 144 a second. The monitor thread is still 20%, sending 12% and fsync 7%.

## Skipping ticks

A system call trace of an idle validator showed 32 ticks per checkpoint. About 20 did nothing, refreshes arrived in ticks of their
own because each validator had its own phase, and four statuses announced one empty batch.

| Option | Verdict |
|---|---|
| `Tick` returns a late time, and the host ticks after any input | Every refresh of a peer would cause a tick, and not an aligned one |
| Every package reports its next deadline | Exact, but each future timer would have to take part |
| **The replica tests one predicate in `TakeOutput`, and moves its tick with `Output.NextTick`** | Chosen. It still ticks for each refresh, so an overlooked timer is at most 400 ms late. A request of any kind keeps all ticks for 1 s |

The batch interval counts ticks, so skipped ones are added. The voter's ticks count rounds, and none is skipped while a batch is open
or active. The pause detection of R13 still measures from the last tick that ran, so it now also takes a pause of 650 ms for one of a second, which is the safe side.
A test runs a network that skips ticks beside one that does not, and requires the same tick for the first reply, the repair of a batch and each checkpoint.

Percent of a core per validator with 20, three devnets at the same time on 4 vCPUs, in three periods of 4 s. Sharing cores makes all three cheaper than alone.

| Version | CPU | Context switches/s |
|---|---|---|
| bb41aa9 | 0.64, 0.56, 0.50 | 137 to 149 |
| Skipped ticks and aligned refreshes | 0.48, 0.34, 0.39 | 85 to 99 |
| And one announcement of an empty batch | 0.42, 0.31, 0.35 | 73 to 84 |

One devnet at a time, in three alternating runs of 5 s, with a load average of about 30 on the other vCPUs:

| Validators | bb41aa9 | Now |
|---|---|---|
| 5 | 0.93, 1.64, 1.54 | 0.75, 0.94, 0.88 |
| 20 | 1.20, 1.44, 1.13 | 0.80, 0.87, 0.51 |

On the quieter machine, one run of `BenchmarkIdleDevnet` gave 0.49% with 5 validators and 0.46% with 20. What remains is mostly the checkpoint every
1.6 s: sending 16%, six fsyncs and their writes 15%, the scheduler 14%, signatures and VRF proofs 14%, the monitor thread 12%, receiving 10%.
