# CPU per validator

Changes 1 to 6 led to the release 8d51464. The [second](#second-pass) and the [third pass](#third-pass) have the later ones.

## Problem and first result

The targets were 0.25 core at 15,000 payments/s, 60,000 payments/s with 20 validators of one core each, and 1% of a core
when idle. **None of the three is shown.** The only quiet machine had no AVX-512, and the one with it was never quiet.

| Machine | Processor | Other load |
|---|---|---|
| A | 32 vCPUs of AMD EPYC with AVX2 only | none inside it, but its host sometimes withheld the vCPUs |
| B | 32 vCPUs of Zen 5, with AVX-512 IFMA | load average 20 to 150 |

Cores per validator on A, real processes, no faults, continental geography, 1,472-byte datagrams, in alternating runs of
`voltra-lab bench --validators 20 --wallets 1000000 --rate 15000 --double-spend-percent 1 --warm-up 3s` for 5 or 6 s.
A run marked * fell behind the load (p50 over 700 ms), so its figure is not comparable. The others had a p99 of 394 to 441 ms.

| Series | Version | Cores |
|---|---|---|
| 1 | `baseline` | 0.47*, 0.99, 1.01 |
| 1 | 1f89b6b, before this work | 1.01*, 1.13*, 1.00 |
| 1 | 49fd8bc, changes 1 to 4, with the profiler on | 0.99*, 0.98, 0.96 |
| 2 | `baseline` | 0.74*, 0.98, 0.92* |
| 2 | the parent of cb9cad6 | 0.89*, 1.03*, 1.06* |
| 2 | cb9cad6, change 5 | 0.78*, 0.89*, 0.74* |
| 2 | cb9cad6 with change 6 | 0.86, 0.86, 0.90* |

So on A all changes together gain about 13%, from few valid runs. In series 2 the vCPUs waited up to 102 s for the host per group of runs.
One run at 60,000 payments/s on A finalized next to nothing. There the signatures alone need half a core in each of 20 validators.
Runs on B fell behind too, at 0.49 and 0.62 core; they show only the shape of the profile.

## Roofline

Milliseconds of CPU per second at 15,000 payments/s and n = 2,000. This is unit cost times count, not a measurement of such a validator.

| Work | Count per second | With IFMA | AVX2 only |
|---|---|---|---|
| Payers' signatures, in batches of 94 | 15,000 | 35 | 215 |
| Datagrams, each way, with wake-ups ([transport.md](transport.md)) | 5,900 | 90 | at least 90 |
| Decoding, finality, outcomes, payment tree | 15,000 | 15 | at least 15 |
| Signing attestations | 600 | 8 | at least 8 |
| Signatures of shard roots, one by one | 160 | 6 | 6 |
| Signatures of certificates | 2,000 | 3 | 18 |
| Sum, without statuses, shard hashes, execution, the log and the collector | | 157 | at least 352 |

At n = 20 a validator also serves 750 HTTP requests a second and a large share of all attestation requests. In profiles on B, HTTP/2 and its
handlers took 30% to 40%, all signature checks 15%, and attestations about 15%. On A, before change 5, checking batches took 40%.

## Changes

Changes 1, 2 and 4 are in nanoseconds of process CPU per payment on B, from three alternating runs of a temporary harness at 1f89b6b and 49fd8bc: 300,000
payments in batches of 94, 10 million accounts in a flat array, the collector off, and caches flushed before each epoch. Each row times only the code of its change.

| | Change | Before | After |
|---|---|---|---|
| 1 | 16 SHA-256 at a time (needs AVX-512): `Sealed.Decode` | 412, 392, 360 | 226, 212, 167 |
| 1 | The same for `merkle.Build` | 238, 235, 204 | 83, 75, 65 |
| 2 | Independent loads before dependent ones: `Tracker.AddDecided` | 861, 915, 716 | 363, 280, 301 |
| 4 | Recent outcomes in order of arrival, with prefetching | 1,051, 955, 773 | 564, 408, 439 |

Together that is about 1.4 us a payment, or 0.02 core. The same techniques went into the history rows, the coin index and the watcher without a measurement of their own.

**3. The batcher's signature joins the payers'.** One single verification (36 us) becomes one more item of a batch, 160 times a second. By
that count it gains 0.005 core; it was not timed by itself. A batch with a forged batcher's signature now costs as much as a valid one.

**5. AVX2 kernels.** The first run on A showed 0.40 core in signatures, and not every machine of a fleet has IFMA. The new kernels keep the memory layout
(radix 2^51, 8 lanes) and the limb bounds, which the generator proves. They cut each limb into two digits for `VPMULUDQ` and join the columns again
without a serial carry chain. So the verifier above them is unchanged, and every test runs with both sets. `FuzzVerifyAll` ran 52,000 inputs with them.
Microseconds a signature on A, from `go test ./internal/edverify -run - -bench VerifyAll -cpu 1`:

| Batch | voi | AVX2 |
|---|---|---|
| 64 | 26.8, 30.6, 21.7 | 14.3, 14.3, 14.4 |
| 96 | 27.8, 27.5, 21.1 | 15.2, 14.3, 12.7 |
| 200 | 26.0, 25.5, 19.3 | 11.9, 11.3, 12.0 |
| 1,201 | 19.1, 18.6, 17.0 | 10.6, 8.5, 8.8 |

A call costs about 270 us, and 16 signatures took 31 us each against voi's 29 (B with AVX-512 off). So fewer than 20 stay with voi.

**6. The receiver waits in the Go poller.** `perf` put 27% of an idle validator in the runtime's monitor thread. It sleeps only while no processor is
busy, and a goroutine in a blocking `recvmmsg` keeps its processor for up to 10 ms. The receiver now parks on a private epoll instance that
watches the socket only during a wait, and calls that cannot block are raw. An idle devnet on A, as `schedstat` time over 4 s:

| Validators | Before, % of a core | After | Context switches a second |
|---|---|---|---|
| 5 | 1.14, 1.08, 1.18 | 0.95, 1.08, 0.88 | from 244-270 to 191-205 |
| 20 | 1.62, 1.75, 1.56 | 1.43, 1.41, 1.44 | from 308-331 to 229-246 |

`baseline` had 1.53, 1.55 and 1.83 with 20. The effect under load is not separated from change 5.

## Tried and not kept

Series 1 on A, against 0.99*, 0.98 and 0.96 for the same code with the profiler on:

| Variant | Cores | Verdict |
|---|---|---|
| 96 MiB of collector headroom instead of 32 | 0.96*, 0.96, 0.95 | Within the noise, for 62 MiB more memory |
| Huge pages for the Go heap | 0.98*, 0.96, 0.98 | No gain |
| 2 threads instead of 4 | 1.07*, 0.96, 0.90 | Perhaps 4%; not shown, and no gain when idle |
| 1 thread | 0.91*, 0.91*, 0.93* | Fell behind in every run |

## Not built

- **Pooling the batches of a tick.** By the tables it would gain up to 0.01 core with IFMA and 0.08 with AVX2. But a tick's batches arrive over tens of
  milliseconds, so pooling delays the first round. Fewer lanes or a longer batch interval gain the same way.
- **Status counting.** Its 27% in the simulator comes with 2,000 replicas sharing one cache. A real validator with a sample of 20 spent under 1% there; with 192 it is not measured.
- **Longer idle ticks.** They came later: [idle-cost.md](idle-cost.md#skipping-ticks).

## Second pass

The release used 0.37 core at 2,000 validators and about 0.7 at 20, at 15,000 payments/s. Two profiles gave the order of work.
With 5 validators at 5,000/s, HTTP/2 and its handlers took 45% and the Go scheduler 15%. With 256 validators on 64 machines at 15,000/s with
mixed faults (three validators, 0.42 core each): batch verification 17%, status counting 11%, sending 8%, checkpoint execution 8%, finality 6%,
the collector 5%, allocation 5%, the scheduler 4%.

### Result

Machine A, quiet, real processes, no faults, continental geography, 1,472-byte datagrams, three alternating runs of
`voltra-lab bench --validators 20 --wallets 1000000 --rate 8000 --warm-up 6s --seconds 8`. a4c8fd9 has changes 7 to 12, and other work on the protocol.

| Version | Cores per validator | p99, ms |
|---|---|---|
| 8d51464 | 0.594, 0.575, 0.590 | 355, 353, 352 |
| a4c8fd9 | 0.387, 0.399, 0.403 | 353, 355, 356 |

**Neither 0.25 core at 15,000/s nor 60,000/s is shown here.** Two other series on A, at 15,000 to 45,000 payments/s, are void: its host withheld the
vCPUs for up to 800 s a run, and 10 of the 12 runs fell behind. The two that kept up were 3b2721d at 15,000/s, with 0.75 core, half of it AVX2 signatures.
Seven cores of B could not hold five validators and the generator at 15,000/s.

### Each change by itself

Alternating runs on B were useless: one binary took 0.34 to 0.46 core within three minutes, with the other load. So the two versions
ran **at the same time** on the same seven cores, as two networks of 5 validators with 4 million wallets, no faults, the continental geography and
1,472-byte datagrams, for 10 s after 6 s. Pairs then agree within about 2%. Cores per validator, in three pairs:

| | Change | Rate | Before | After | Gain |
|---|---|---|---|---|---|
| 7 | One signature for up to 8 attestation messages | 2,500 | 0.385, 0.402, 0.375 | 0.383, 0.398, 0.375 | within the noise |
| 8 | An HTTP/2 server of our own, since removed ([api-cost.md](api-cost.md)) | 2,500 | 0.388, 0.417, 0.428 | 0.283, 0.308, 0.315 | 26% |
| 9 | One thread while that suffices, against `GOMAXPROCS=4` | 4,000 | 0.338, 0.352, 0.358 | 0.274, 0.279, 0.291 | 19%, for 1 to 3 ms of p99 |
| 10 | Applied payments are not indexed a second time | | | | not measured by itself |
| 11, 12 | Fewer cache misses in finality and watches; shared Reed-Solomon buffers | 4,000 | 0.273, 0.286, 0.260 | 0.269, 0.278, 0.260 | 1% together, within the noise |
| 13 | Submissions are verified every 10 ms instead of 4 | 4,000 | 0.304, 0.308, 0.302 | 0.282, 0.284, 0.280 | 7%, for 3 to 6 ms of p99 |

Five validators exaggerate 8 and 13, and understate 7, 11 and 12.

**7.** Five validators send few attestation messages. At 2,000 the count says 600 signatures a second become about 85, which is 0.007 core.
A single tree per tick would save 0.001 more, but would add 192 instead of 96 bytes to each of a terminal's 29 to 86 attestations. The released format
has a leaf index and a leaf count, and a tree of unequal subtrees has neither. But any path is also a path of the complete tree of its height, so no range proof
and no new format is needed. The gateway still verifies: it returns only as many attestations as the terminal needs, so one bad signature would fail the answer.

**9.** With an idle processor, each handoff between the receiver, the loop, the log and the sender wakes a thread, which spins and sleeps again.
Fixed counts, 5 validators at 8,000/s, alternating:

| Threads | Cores | p99, ms |
|---|---|---|
| 4 | 0.543, 0.532, 0.552 | 349, 345, 354 |
| 2 | 0.513, 0.495, 0.519 | 359, 342, 347 |
| 1 | 0.459, 0.459, 0.438 | 385, 380, 359 |

We attribute the tail of one thread to checkpoint jobs, which hold it for whole time slices. So they get a second thread while they run, and a validator above 0.7 core gets
all. The first pass dismissed one thread because its runs needed more than one core. **A failure:** the runtime does not flush the cleanups of a processor that
`GOMAXPROCS` removes. The collector's tuning, which was a chain of cleanups, seems to have stopped that way in 2 of 410 validators, which grew by 800 MiB. It and the account memory now use finalizers.

With 256 validators on 32 machines at 15,000/s with liars, two networks ran at once, one with this policy and one with two threads. The p99 was 1,407, 916 and 1,345 ms
against 923, 748 and 1,383 ms, and the CPU 0.387, 0.373 and 0.386 against 0.361, 0.388 and 0.424 cores. One machine of the first was slow, so this is weak evidence, but latency
comes first: a validator now gets the second thread above 0.25 core. Without change 8 and with this threshold, the final comparison has 0.53 to 0.56 core ([benchmarks](earlier-benchmarks.md#cost)),
and an idle devnet of 20 has 1.4 to 1.6% on B. The 0.93 to 1.00% of a4c8fd9 was on A, so the two are not comparable.

**11.** The tracker compared keys through a pointer into an old batch (2% of the profile of 256), and one blocked entry made every final payment search the
blocked entries (2%). **12.** Each Reed-Solomon layout had a pool of its own, which the collector emptied between uses: 14% of all allocated bytes.
The effect of both at that size is not measured.

### Tried and not kept

Simultaneous pairs as above, at 4,000/s for 20 s:

| Variant | Without | With | Verdict |
|---|---|---|---|
| 128 MiB of collector headroom instead of 32 | 0.254, 0.245 | 0.259, 0.243 | No gain, for 87 MiB. We had expected 3% |
| Huge pages for the Go heap | 0.280, 0.249 | 0.273, 0.240 | 3%. Not adopted: a fault of 2 MiB can stall the event loop for compaction, which these runs cannot show |

### What is left

In a later profile of 256 validators, with change 9: batch verification 17%, status counting 16%, sending 10%, checkpoint execution 7%, shards 7%, finality 6%.
Signatures cost 4.3 us each there, against 2.3 in the benchmark. Verifying a tick's batches together just before the round could save about 4%, by the table of batch sizes. In a small
network the gateway looks up the entries of every pending payment in every round, which was 7% in an overloaded run at 5,000 submissions a second.

## Third pass

The profile above was flat, so each part got its own entry: [status counting](status-counting.md), [work per payment](payment-pipeline.md), [wake-ups](wake-ups.md),
[idle cost](idle-cost.md), [API cost](api-cost.md), [attestations](attestations.md) and [relay groups](broadcast.md#relay-groups). Their gains are from micro-benchmarks; on networks they were only measured together
([benchmarks](earlier-benchmarks.md#cost)). On B, 34 validators at 15,000/s without faults then took 0.24 core, where 48 had taken 0.45 before. **That did not repeat:** later the same binary took 0.30, and the final one 0.30, 0.30 and 0.31, while the generator too needed a quarter more.
With 40 validators and a silent fifth, three runs took 0.38 to 0.39, at a p99 of 423 to 429 ms. So the target of 0.25 core is missed.

### 60,000 payments/s

Twenty validators cannot do it on one core: 3,000 submissions a second alone cost a third of it, and more with what they cause in the scheduler and the collector. So we used more validators.
Every run on separate machines, in order. All have Zen 5 cores, 8 million wallets, 4,400-byte datagrams and the continental geography, and last 12 to 20 s. The last rows of the series are in the manual.

| Validators | Cores per machine, validators on it | Change | Faults | p50 / p99, ms | Cores | At 15,000/s |
|---|---|---|---|---|---|---|
| 72 | 8, 3 | | mixed | 4,254 / 11% unanswered | 1.85 | 0.48 |
| 48 | 8, 2 | | none | 367 / 478 | 1.18 | |
| 96 | 8, 3 | Reed-Solomon buffers are kept | silent | 766 / 3,885 | 1.54 | 0.39, no faults |
| 96 | 8, 3 | More collector headroom | silent | 578 / 1,740 | 1.33 | 0.37, no faults |
| 96 | 8, 3 | | mixed | 2,050 / 12,647 | 1.77 | |
| 64 | 4, 1 | | silent | 960 / 5,597, then 1,254 / 5,167 | 1.62, 1.95 | 0.45 |
| 64 | 4, 1 | Huge pages for everything | silent | 456 / 1,577 | 1.28 | 0.42 |
| 96 | 8, 2 | 16 million wallets | none, silent, mixed | lost | 1.05, 1.23, 1.56 | 0.39, 0.39, 0.47 |
| 96 | 8, 2 | No relay group for large batches, and audits end before the next run | none, silent, mixed | [manual](earlier-benchmarks.md) | 1.00, 1.09, 1.27 | 0.39, 0.40, 0.49 |

- **None of these differences is established.** Each is one run, and a later run on the same machines also finds their memory already backed by the host.
- **The headroom was kept** although two earlier trials at a low load had shown nothing: at this rate the collector was 6% of the profile. Huge pages were not, for the reason above.
- **Wrong guess: one validator to a machine is cheapest.** It was the most expensive. A 4-core machine spends much of itself on the tunnel, and the hosts withheld up to 38% of the time.
- **The slow runs were slow machines, not the protocol.** The simulator has 362 / 449 ms with a silent fifth and 366 / 458 ms with liars, at 64 validators and 60,000/s.
- **Our mistakes.** One run stopped its validators before the load began, and one lost its terminals' records to the size limit of a fetch, for the second time. They cost 56 of the 181 core-hours.

### What is left

One of 48 validators at 60,000/s, 17.5 us a payment: HTTP/2 and its handlers 22%, batch verification 18%, the scheduler 7%, allocation 7% (also counted in its callers), the collector 6%, execution 6%, datagrams 8%, finality 5%,
attestations 6%, shards 3%, storage 3%. The roofline's 0.17 core at 15,000/s has no HTTP, scheduler or collector, and assumes unshared cores. Nothing that remains is above 3% by itself, apart from net/http and the signatures.

## Fourth pass

The changes are in [work per payment](payment-pipeline.md#gateways-attestors-and-execution), [wake-ups](wake-ups.md#5-waking-only-at-multiples-of-a-slot-not-kept), [API cost](api-cost.md#reading-a-busy-connection-every-5-ms) and [traffic](traffic.md).
`perf record -a -g` of 40 validators at 15,000/s with a silent fifth gave: HTTP 24%, transport 15%, scheduler and monitor thread 14%, batch verification 12%, gateway and attestor 9%, checkpoints 6%, finality and voting 5%, shards 4.5%, the collector 2%.

On A, in alternating runs at 15,000/s with 20 validators and `mixed`, the pass lowered the p99 from 364, 367 and 362 ms to 342, 345 and 346 ms, **and did not lower the CPU:** 0.638, 0.680 and 0.676 core at ff79f8b, and 0.653, 0.700 and 0.712 at 083f66d.
On B, four networks of 14 validators ran at the same time, at 5,000/s with a silent fifth, seeds 1 to 3. That resolves each group of changes, and gives 5% in all:

| Commit | Adds | Cores | p99, ms |
|---|---|---|---|
| ff79f8b | | 0.257, 0.263, 0.263 | 361, 359, 361 |
| d56733c | The work per payment | 0.248, 0.256, 0.256 | 360, 361, 359 |
| edbaf2d | Decisions between ticks, with their second fsync | 0.254, 0.262, 0.263 | 330, 334, 331 |
| 083f66d | The API's read interval and shedding | 0.243, 0.250, 0.247 | 333, 339, 333 |

An idle devnet at 083f66d used 0.62% of a core with 5 validators and 0.77% with 20, while a fault check ran on B.

### The machine matters more than any change

The same binary (ff79f8b) on B, 40 validators at 15,000/s with a silent fifth, took 0.453 core in a first run under `perf`, and 0.159, 0.161, 0.162 and 0.165 thirteen minutes later. `mixed` then took 0.178, 20 validators 0.189, and 30 took 0.166.
After a restart of B, `mixed` took 0.308 at d56733c, and two hours later 0.36 to 0.42 at 083f66d. The load generator, whose code did not change, moved with them: 247, 152, 213 and 255 us a payment. We attribute this to other tenants of the host's cores and caches, which a guest cannot see.

One part can be seen. A virtual machine's first write to a page took 14 to 37 us, against 2 to 5 us later. On fresh machines the first of several equal simulations took up to a quarter more user time and twice the wall time, and the first run at 15,000/s fell behind in both series.
A long-running machine does not pay that, so the final runs on separate machines first wrote 10 GiB on each. That is one of the differences from the runs before them, so their gain is not the code's alone:

| 96 validators, 60,000/s | fb8235b: p99, ms | Cores | 083f66d: p99, ms | Cores |
|---|---|---|---|---|
| No faults | 4,922 | 1.00 | 420 | 0.90 |
| `silent` | 671 | 1.09 | 473 | 1.01 |
| `mixed` | 756 | 1.27 | 906 | 1.23 |

At 15,000/s the CPU did not change: 0.39, 0.40 and 0.49 core before, and 0.36, 0.40 and 0.51 after. The p99 was 388, 420 and 425 ms, and is 479, 388 and 414 ms. We did not examine the 479 ms of the first phase.

### 60,000 payments/s do not fit one machine

20 validators and the generator on an otherwise free B sustained 40,000/s once (0.47 core, p99 377 ms), and collapsed in every run at 60,000/s and in one at 45,000/s. A timeline of the generator shows the onset at about 53,000/s in the warm-up:
latency passes the hedge delay, the requests triple within a second, and the machine is 90% busy.

| Wrong guess | Test | Result |
|---|---|---|
| The generator's collections start it | A prefaulted heap of 6 to 8 GB, with no collection before the onset | The same onset; 120 to 137 us a payment instead of 165 |
| The single tick loop of `multiplex` | 4 or 8 loops, by host | The same onset |
| The generator waits for the validators' threads | 12 cores for it and 20 for them | The same onset, with the validators' cores saturated |

None of these was committed.

### A slow host

Two days later B took about 50 us for the first write to a page. 40 validators at 15,000/s used 0.43 and 0.45 core with a silent fifth (a048138; p99 416 and 765 ms).
With `mixed` and seeds 1 to 4 (2acd409) they used 0.53, 0.52, 0.56 and 0.53 core, at a p99 of 1,822, 677, 3,096 and 1,065 ms. The p99 of the generator's own lag was 463, 33, 469 and 151 ms.
One of those 720,000 payments was falsely declined. 25 validators with a silent fifth had a p99 of 343 ms over 70 s at 0.48 core, and of 1,254 ms while `perf` ran.

In the profiles the kernel took 7 to 10% for new pages, and 9 to 11% for switching and waking threads. Payers' signatures were 9%. 60 validators at only 5,000/s still used 0.27 and 0.31 core, so on this host most of the target is spent on work that does not grow with the payments.

| Tried, as simultaneous networks of 10 validators at 4,000/s | Without | With | Verdict |
|---|---|---|---|
| `GODEBUG=gcshrinkstackoff=1` | 0.306, 0.309, 0.286 | 0.322, 0.308, 0.280 | No gain |
| `GODEBUG=madvdontneed=0` | The same | 0.311, 0.304, 0.280 | No gain |

Not built: evicting the checkpoint log's pages after each append, and reusing the buffer of a bundle's encoding. Each is at most 2% of the profile, and the first would make peers and the archive read from the disk.

### Against the baseline and the release

Alternating runs on A, real processes, with the [manual's command](earlier-benchmarks.md#cost). An earlier series of the first pair had 0.64 to 0.67 core for the baseline, and 0.40 to 0.42 at 083f66d.
In this one the vCPUs waited 2 to 52 s a run for the host, and the cores of ff85ab3 follow that wait.

| Load | Commit | Cores | p99, ms |
|---|---|---|---|
| 8,000/s | 69373b2 | 0.655, 0.628, 0.612, 0.676 | 361, 354, 358, 364 |
| | ff85ab3 | 0.409, 0.515, 0.433, 0.334 | 329, 348, 329, 327 |
| 15,000/s, `mixed` | ff79f8b | 0.667, 0.663, 0.725 | 368, 372, 392 |
| | ff85ab3 | 0.672, 0.672, 0.700 | 357, 352, 349 |
