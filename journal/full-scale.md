# The full size on separate machines

The figures of the final runs are in [docs/benchmarks.md](../docs/benchmarks.md). This entry has how we got there. The work used 964
core-hours of machines: 50 before the first full run, 254 for that run, 588 for the second, and the rest for rehearsals and fault tests.

## Rehearsal

256 real validators at 15,000/s had a p99 of 1.8 to 5.3 s. At that size each validator signs eight times the attestations of one among
2,000, so it was not a fair model. A private build with the sample and the attestation load of 2,000 gave p99 810 to 860 ms with a fifth silent
([tick.md](tick.md)), and 1,003 ms with mixed liars.

Rehearsal also showed single payments of 7 to 12 s. They came from terminals whose first four gateways were all silent; see
[gateway-failover.md](gateway-failover.md).

## First attempt: collapse

The simulator predicted p50 537 ms and p99 601 ms. The run had a p50 of 14.5 s, and one checkpoint took 30 s. The prediction did hold the
warning, and we had started the run without reading it: 10.2 MB/s per validator, or 650 Mbit/s a machine. The simulator gives each validator a
125 MB/s link and free processors, so traffic does not show up as latency.

| Cause | Evidence | Fix |
|---|---|---|
| Flooders asked everyone for the latest checkpoint, and each validator served up to 12 MiB/s | 3.8 MB/s per validator in the simulator | An upload limit that shrinks with the validator count |
| The status budget was the datagram size, so a lane full of rivals filled it | 2,170 bytes a status, 3.9 MB/s | A budget of 900 bytes, and 280 bytes of exceptions per lane |
| Payments without an entry still asked 96 to 160 attestors, once per hedge | 3,500 requests/s per validator, against 720 expected | Attestors are asked once an entry exists |

The first fix was wrong in its first form. With 128 KB/s per validator, simulated validators that had fallen behind never caught up: neither
after a partition nor under a flood. Each peer and checkpoint now has five providers that serve it once at full speed. Liars that use their
providers can still draw about 1.5 MB/s from each validator at peak load (by arithmetic; no lab mode does it).

## A hole that only 2,000 validators showed

With 30% cut off, checkpoints stalled through 15 views in the simulator, though they worked at 200 validators. The broadcast's parity
assumed 20% faulty relays. A proposal has many shards, so at 30% a large share of the majority could not decode it, and the leader could not serve
them all. Checkpoint payloads now have parity for 39%, and checkpoints follow each other every 0.65 s during the cut.

## Second attempt

| Prediction | Result | Why it was wrong |
|---|---|---|
| Simulator: p99 about 550 ms | 2,657 ms | No model of shared processors or links. Also, the seed of that prediction may have had no faulty batcher: seed 1 of the later runs had none, which we found late. Summaries now print the count |
| Rehearsal: p50 about 800 ms and p99 1.3 s with liars | p50 1,447 ms | 250 machines were slower than 32. Even at 1,000/s a round took about 90 ms with a 60 ms tick |
| A 120 ms tick would relieve the machines | It collapsed; 100 ms later held | The tick was not the cause. That run had 19,461 contested coins where the workload makes 9,000, so a flooding batcher held a lane. Terminals then sent 4.1 requests per payment. It recovered within 20 s of the load dropping |

We changed the schedule while it ran, lowering rates after the collapse, and repeated the headline run once. Both results are reported.

## Open

- **A flooding batcher is the strongest attack on latency.** One lane of rivals doubles every status. A batcher that packs two rivals in its own chain
  is provably faulty, so ending its lane would force liars to hold two lanes for this. That guess was wrong; see [status-size.md](status-size.md).
- **Shards take 2.4 to 2.7 times the payments' size**, 4 of the 5.3 MB/s. The design assumed 1.6 to 1.9, which needs larger batches or more datagrams.
- **A few validators stayed behind for one to two minutes** after the overload, stuck at the two largest checkpoints, and one erased validator was still
  behind after 60 s. The first group recovered by itself. [catch-up.md](catch-up.md) has the probable cause and the fix.
- **Hedging feeds overload.** When latency rises for everyone, every terminal passes its p95 at once.

## Power loss

Four recorders sent 3,750 payments/s each to 20 validators on 20 machines with a 1,500-byte MTU. The faults were power loss on four machines, 5% loss
with reordering and duplication, power loss on all, and a slow disk. No safety promise failed. The check did fail on the time to a 429 answer, with a p99 of 4 s
and 113 s in the two finished records, and the backlog of the outage took 35 s to drain at one recorder and did not drain during the load at the other. The recorders
themselves reached 14 and 26 GB on that backlog, and two never finished, so we cannot say how much of this is the validators'. The test was not repeated.

The load records of the 10-minute run at 40 million wallets were too large for one fetch, and we released the machines before noticing. Only the validators'
records and one load machine's log remain, so that run has no per-window latency.

## Comparison with the baseline

Three alternating runs each of 69373b2 and 3e904c7, on real processes on a 32-core AMD EPYC without AVX-512 IFMA. The p99 was 352 to 359 ms and
352 to 353 ms: unchanged. CPU per validator was 0.68 to 0.78 and 0.62 to 0.68 cores. The ranges touch, so we claim no gain.

## Repeat of the long promise check

On the code of 67d70f2 with `--parallel 6`, 31 of 33 scenarios passed, against 33 at ea3c7b8 with `--parallel 4`. `overload-10x` had a p99 of 2.66 s
after the overload. In `partition-outbound`, validators 3 and 6 served checkpoint 2 as the latest when 3 was expected. No safety check failed. We have not
separated the higher parallelism from a regression; the catch-up change 46904d4 is the first commit to test.
