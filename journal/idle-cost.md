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

**Not tried.** The replica ticks 20 times a second even when idle. Longer idle ticks need a way for it to move
its next tick forward when a message arrives.

**One thread** is now the default at a low load ([cpu.md](cpu.md#second-pass)). A devnet of 20 on a quiet
32-vCPU machine, in three alternating runs of 6 s, took 1.25%, 1.27% and 1.34% at 8d51464, and 0.96%, 0.93% and 1.00% at a4c8fd9, which has other changes too.
That is at the target without a margin. On the shared machine the context switches fell from 235 to 144 a second. The monitor thread is still 20%, sending 12% and fsync 7%.
