# Certificates, page faults and backlogs in the event loop

Code: `certifier/answers.go`, `node/loop.go`, `node/runtime.go`.

**Problem.** [512 real validators congested](full-scale.md#a-smaller-network-for-the-collapse) at 15,000 checkouts/s. This entry covers what their profiles and records show outside the counting of votes.

| Finding | Evidence |
|---|---|
| A gateway rebuilt its list of signatures for each datagram of an answer, in the event loop | `handleAnswer` had 7.9% of the processor time, of which the verification was only 3.5% |
| The first touch of memory is costly on those machines | Copying and clearing memory had 10%, mostly in growing slices. One table's growth suggests 14 us for a page, against 2 us on the development machine. A validator's heap grew by 170 MiB in 10 s |
| The delays belong to a quarter of the hosts | Without faults, datagrams waited 5 to 15 ms for the event loop on 48 of 64 hosts, and up to 274 ms on the others. Those were 81 to 93% busy, although their validators used no more processor time |
| Such a host held a finished status for a whole iteration of the loop | On the slowest, 62 to 230 ms from the status to its release, with an fsync of 5 to 24 ms |

## Changes

**A resident heap saves a tenth of the processor time.** The validator touches 512 MiB in huge pages at its start, and the collector's goal is at least that. [Earlier trials](cpu.md) had rejected huge pages because their faults can stall the loop, which touching them first avoids.
16 processes on 32 cores with AVX2, alternately, continental, 1,472-byte datagrams, no faults: `voltra-lab bench --validators 16 --wallets 1000000 --rate 15000 --ranged-percent 100 --seconds 10 --warm-up 2s`.

| Heap | Cores per validator | Page faults of one validator | p99, ms | RSS at the end, MiB |
|---|---|---|---|---|
| On demand | 1.00*, 1.13, 1.14, 1.14 | 73,000 to 78,000 | 523*, 253, 259, 254 | 315 to 351 |
| Resident | 1.05, 1.02, 1.01, 1.02 | 11,000 to 20,000 | 254, 252, 254, 255 | 619 to 627 |

\* The first run on the fresh machine. It ran without interim steps, so it did less work.

We did not separate the fewer faults, the huge pages and the rarer collections. A validator that allocates less than that heap in two minutes gives a part of it back, because the runtime then forces a collection.

**Certificates are verified once for all datagrams of an answer, in a job.** In the same build, **the loop passes on its output every 2 ms during a backlog.** The two were measured only together.
130 processes on 32 cores with AVX2, alternately: `voltra-lab bench --validators 130 --wallets 20000 --rate 1000 --seconds 12 --checkout`. The hypervisor withheld about 120 s of processor time in the runs marked *, and about 20 s in the others.

| Build | p99, ms | Cores per validator | The event loop's share of one validator |
|---|---|---|---|
| ed888c67 | 1,859*, 1,345*, 663 | 0.167*, 0.165*, 0.187 | 61%*, 49%*, 37% |
| 4639f4a8 | 803*, 580, 607 | 0.173*, 0.189, 0.186 | 26%*, 33%, 18% |

So the loop has half of its work and the tail is shorter, but no processor time is saved at this size, where an answer is two datagrams. With 512 validators it is six.

**An aggregator verifies only the statements that it sends.** It had verified each later one by itself when a request followed it. The gain was not measured.

## The tail of certificates

With those changes and cheaper counting, 512 real validators no longer congested. But with liars, 5.6% of the waits for a proof took over 200 ms, nearly all of them 300 to 350 ms: a retry after three rounds. Without faults, 0.75% did.

| Cause | Change |
|---|---|
| 2.7% of the lanes have at most one honest aggregator among four. A trace of the simulator had nearly all retries in two lanes, each with several faulty aggregators | At least six aggregators, which gives 0.16% |
| An aggregator allowed a gateway 9 requests a second, and an average one needs about 6. The shared part was always used up. Inferred from the rates, and from a slow share that rose from 4.5 to 8.3% with a gateway's load | Twice the mean need, over 2 s. Faulty gateways of 2,000 can then take 3,200 answers a second instead of 2,800 |
| A gateway waited three rounds, although an answer leaves in one burst | An incomplete answer is retried after one whole round |

**Together they take a fifth from the p99.** They were not measured separately. Simulator, continental, 1,472-byte datagrams, no processor costs, seeds 1 to 3:
`voltra-lab simulate --validators 512 --wallets 300000 --rate 12000 --checkout --faulty mixed --double-spend-percent 1 --seconds 2 --warm-up 5s --timeout 2s --convergence-timeout 3s`.

| Build | p99 from the outcome to the proof, ms | p99 of payments, ms | Maximum, ms | Datagrams/s |
|---|---|---|---|---|
| 93be33e5 | 324, 332, 311 | 849, 868, 808 | 1,891, 1,710, 1,638 | 3,882, 3,717, 3,686 |
| de33c6af | 71, 62, 64 | 674, 643, 644 | Over the timeout of 2 s, 1,356, 1,215 | 3,932, 3,816, 3,731 |

Two smaller savings came from the same run's profiles, and their gains were not measured. A signer looked up 65 entries of each undecided batch twice a round, and now looks up 4; all its lookups had 1.9% of the processor time.
The check for a suspend woke the runtime's monitor thread from the event loop, for 0.7%, and now uses a raw system call.

## Why checkpoints take 5 to 13 s

A temporary trace gave each step's time in a congested simulation, whose checkpoints took up to 13 s too:
`voltra-lab simulate --validators 130 --wallets 50000 --checkout --validators-per-machine 8 --processor avx2 --slowdown 9 --rate 1000 --seconds 20 --warm-up 2s --timeout 6s --faulty mixed --double-spend-percent 1 --seed N`.

| Part of an epoch, for the validator at the 60th percentile, seeds 1 and 3 | Time |
|---|---|
| From the previous application to the report | 1.3 to 4.1 s |
| From the reports to the certificate, with one leader | 0.4 to 1.5 s |
| Each view that fails after its leader's proposal | 1.2 to 2.1 s |
| From the certificate to the application | 0.2 to 2.1 s |

*Wrong guess: the agreement is slow.* The largest part is the grace period, which lasts while any confidence of the closing epoch changes. The 512 real validators agree: mostly 1.9 to 4 s to the reports, and from there 0.7 to 1.7 s to the first application at up to 11,250 payments/s.
A shorter grace period would leave more payments to the checkpoint, each with its own attestations. So the work of a round must not grow with the epoch's length.

## Not kept

| Option | Result |
|---|---|
| Each step of a view also gets the queue delay that a third of the sample states (commit "Extend the timeouts of a view by the queue delay of the sample") | Seeds 1 to 3 of that simulation had the same 4, 2 and 2 failed views. The longest intervals were 13.0, 5.8 and 5.7 s, against 12.7, 5.8 and 5.6 s |
| One verification for several certificates | Not built. A signature takes 4.4 us in a group of 96 and 3.9 us in one of 200 with IFMA, and 9.7 and 8.0 us with AVX2 |
| Asking one aggregator instead of two | Not built. With 512 validators, each of four aggregators sent up to 14,000 datagrams a second. *Wrong guess: that delays its host.* Those hosts had the same median time to an entry as the others, 641 against 653 ms, and the same rounds |

## What remains

- **Such an aggregator needs 150 Mbit/s,** or two thirds of that on average with six, against about 50 by calculation with 2,000 validators, whose gateways wait in fewer batches.
- **Attestations are 6% of the datagrams with 512 validators and liars,** and were a sixth in the congestion. In a reduced simulation, most of those after the first two epochs were for contested payments.
- **The signatures of certificates** still take about 0.02 core with IFMA and 512 validators.
- **A validator takes 0.34 core without faults and 0.40 with liars,** against a target of 0.25. In profiles with liars, the event loop has 38%, verifying batches 14%, applying checkpoints 11%, the transport 9%, HTTP 9% and the scheduler 6%.
