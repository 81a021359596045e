# Wake-ups and CPU per datagram

[process-delay.md](process-delay.md) later replaced the thread policy of section 1 and the period of section 2.

## Problem

At 2,000 validators, sending took 10% of a validator's CPU, and receiving and the scheduler as much again. The
[transport's benchmark](transport.md) could not show why, because its 24 endpoints share one Go scheduler.

`go test ./internal/lab/labnode -run - -bench Host -benchtime 4x` runs four real nodes whose replica is replaced by the traffic of
one validator among 2,000: 5,200 datagrams/s of 900 bytes each way, link delays of 1 to 35 ms, 75 KB of log and one fsync per tick, and 0.16 core
of hashing in handlers and jobs. *Host* is all CPU but that hashing. The *age* of a status runs from its sender's tick until it is handled.

All figures are from real processes on 4 vCPUs of a shared Zen 5 machine with a load average of 10 to 35, in three alternating runs unless
stated. **Compare only within a table.** Nothing here was measured with 2,000 processes.

| All changes | Host, cores | Context switches/s | Age, p50 | Age, p99 |
|---|---|---|---|---|
| Before | 0.171, 0.168, 0.173 | 1,780 to 1,810 | 26.8, 26.8, 27.2 ms | 46.5, 46.0, 46.6 ms |
| After | 0.130, 0.128, 0.133 | 520 to 540 | 25.7, 26.1, 26.8 ms | 43.6, 44.8, 45.3 ms |

Of the remaining 0.13 core, about 0.04 is `sendmmsg` with the loopback delivery, 0.03 the benchmark's own allocations, 0.02 the scheduler
and the monitor thread, 0.02 the transport's code with AES-GCM, 0.01 the log and 0.01 `recvmmsg`. The event loop's `select` is 0.3% of a real validator.

## 1. One thread up to 0.45 core, two up to 1.1

The second thread used to start at 0.25 core, so every loaded validator had it. With it, each handoff wakes a thread, which finds nothing and sleeps again.
By itself, before the benchmark had allocations, one thread took 0.135, 0.121 and 0.126 host cores against 0.190, 0.169 and 0.186, at the same age.

Whole validators, with no faults, 1 million wallets, the continental geography and 1,472-byte datagrams. *Pairs* ran at the same time on the same cores.

| Validators, payments/s | Threads | Cores | p99, ms |
|---|---|---|---|
| 4, 2,500, pairs, final policy | 2 | 0.229, 0.193, 0.213, 0.204 | 325, 322, 324, 323 |
| | 1 | 0.197, 0.161, 0.185, 0.175 | 326, 323, 326, 324 |
| 5, 4,000, pairs | 2 | 0.186, 0.197, 0.191, 0.216, 0.200 | 338, 339, 338, 344, 338 |
| | 1 | 0.166, 0.176, 0.175, 0.196, 0.181 | 341, 344, 342, 350, 343 |
| 5, 6,000 | 2 | 0.417, 0.400, 0.393 | 370, 357, 366 |
| | 1 | 0.372, 0.382, 0.367 | 367, 374, 365 |
| 2, 7,000 | 4 | 0.793, 0.713, 0.782 | 345, 379, 340 |
| | 2 | 0.728, 0.690, 0.728 | 332, 330, 338 |

**One thread is a trade:** 5% to 17% of the CPU for 1 to 6 ms of p99. `runtime.max_procs = 2` takes the other side. Two threads instead of four gain 3% to 8% and cost nothing.

While the machine's host withheld the vCPUs, most runs of either variant collapsed. In two that did not, one thread was clearly worse (p99 of 409 against 362 ms,
and 1,934 against 461 ms). A starved thread is saturated at a low usage, so usage cannot show it. A backlog of the voting path
([overload.md](overload.md)) therefore selects the second thread for 5 s. The gain of that hold under starvation is not measured, and on a machine that stalls often it gives back the CPU.

## 2. A timerfd with one period for the receiver and the delay wheel

Both slept for 2 ms on the runtime's timers, which the timer slack stretched to about 3 ms. Both now wait for multiples of 3 ms on a timerfd.

| One thread | Host, cores | Age, p50, ms | Age, p99, ms |
|---|---|---|---|
| Runtime timers, no allocations | 0.122, 0.112, 0.123 | 26.9, 26.1, 27.7 | 45.5, 44.3, 47.6 |
| timerfd, 3 ms | 0.114, 0.118, 0.125 | 26.5, 26.6, 27.3 | 45.5, 46.9, 47.3 |
| timerfd, 4 ms | 0.103, 0.106, 0.110 | 27.0, 27.8, 27.7 | 45.3, 47.9, 47.6 |
| Runtime timers, with allocations | 0.167, 0.166, 0.175 | 29.1, 29.2, 30.0 | 49.1, 50.2, 56.3 |
| timerfd, 3 ms | 0.160, 0.157, 0.157 | 28.0, 28.1, 28.6 | 47.4, 48.4, 49.2 |

In another series, 2 ms cost 0.01 core more than the runtime's timers, and was 1.2 ms faster. So a wake-up costs about 75 us.

**Wrong guess:** I expected the gain from the monitor thread, which every runtime timer wakes. There was none until the benchmark allocated.
By the runtime's source, the collector's idle worker yields to the network poller but not to timers, so on one thread it stopped both.
Part of the lower age is the emulation: the wheel used to release late, and now rounds to the nearest 3 ms without bias.

## 3. Cold session state

`go test ./internal/transport -run - -bench ColdPeers -cpu 1` times everything but the system calls with 2,000 peers and evicted caches.
Loading the peers, sessions and round keys of a whole batch first gains about 0.9 us per pair of datagrams, or 0.005 core. Seven alternating runs:

| Nanoseconds per datagram, median (range) | Receive | Send |
|---|---|---|
| Before | 1,700 (1,520 to 2,070) | 1,290 (1,220 to 1,410) |
| After | 920 (710 to 1,600) | 1,120 (890 to 1,220) |

## 4. No epoll registration between waits

A disarmed one-shot registration still runs a callback for every datagram sent or received. Removing the socket after each wait took
`sock_wfree` and `sock_def_readable` from 1.1% to 0.3% of one profile each. That is below the noise of the totals.

## Tried and not kept

| Variant | Result |
|---|---|
| UDP segmentation offload, with up to 16 datagrams per peer and turn (commit e427def) | `sendmmsg` fell from 4.0% to 3.5% of a validator among 5 at 7,000/s, which has as many datagrams per peer as one among 20 at 60,000/s. Sizes differ and the emulated jitter splits the runs. A large network has no runs |
| Yielding before the fsync, so that the sender runs first on one thread | p99 1 to 2 ms above that of two threads, with and without it, in four pairs each |
| 128 MiB of collector headroom instead of 32 | 0.226, 0.230, 0.244 against 0.228, 0.235, 0.246 core at 4,000/s, for 90 MiB of a memory budget that is nearly spent |
| Huge pages for the heap, collapsed after each cycle | 3% in the one undisturbed pair, and 5% in one pair with the larger headroom. It needs the heap's addresses from `/proc` |

Not built: one goroutine for receiving, the loop and sending. On one thread it would save only handoffs that need no system call, and a slow
loop would leave load shedding to the kernel, which drops statuses too. Connected sockets could save the route lookup, which is 8% of `sendmmsg`.
Publishing the final payments takes 0.3% of a validator at 7,000/s and the log 1.3%, so both are unchanged.

## 5. Waking only at multiples of a slot (not kept)

With 40 validators at 15,000 payments/s, `perf` put 14% of a validator in the scheduler and the monitor thread, mostly around single HTTP requests.
The prototype (commit 7a5a6ac) keeps the only thread in a raw `nanosleep` until the next slot or tick, so that the input of a slot shares one wake-up.
Real processes, continental geography, 4,400-byte datagrams, 1 million wallets, 32 vCPUs of Zen 5. The first two rows are pairs that ran at the same time. The others are one run each.

| Validators, payments/s | Slot | Cores without | Cores with | Cost |
|---|---|---|---|---|
| 14, 5,000 | 3 ms | 0.149, 0.106 | 0.131, 0.095 | 4 to 8 ms of p50 and p99 |
| 14, 5,000 | 6 ms | 0.104 | 0.085, 0.086 | 11 to 16 ms |
| 20, 15,000, a fifth silent | 5 ms | 0.189 | 0.165 | p99 from 356 to 386 ms |
| 30, 15,000, a fifth silent | 5 ms | 0.166 | 0.154 | p99 from 364 to 394 ms |

The gain shrinks as a validator's share of the submissions does, and the p99 comes first, so it was removed.

With the pacer on, 12 validators at 8,000/s in simultaneous pairs also tried:

| Variant | One version | The other | Verdict |
|---|---|---|---|
| Huge pages for the heap through `MADV_COLLAPSE` | 0.129, 0.129, 0.124 | 0.131, 0.126, 0.126 | No gain |
| The same on all mappings | 0.127, 0.132, 0.131 | 0.128, 0.135, 0.131 | No gain |
| Profile-guided optimization from a 6 s profile, with and without | 0.130, 0.128, 0.123 | 0.132, 0.130, 0.127 | 2% at most; not worth a profile in the repository that every change outdates |
