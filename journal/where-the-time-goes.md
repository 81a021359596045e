# Where the time goes

**This is not the full size, and not real processes.** No cluster was available. The largest size that ran on 7 cores is the reduced simulation: 256 validators, each with the load of one in 2,000.
Its times are virtual, from the costs of the [processor model](processor-model.md). This is one run with the first version of the [windows](bugs/kb23-congested-large-network.md#the-windows), with 15,000 checkouts/s, 1,000,000 wallets, a lying fifth, continental delays and 1,472-byte datagrams. A model made it.

```sh
voltra-lab simulate --reduced --checkout --faulty mixed --double-spend-percent 1 --seed 2 --seconds 8 --timeout 5s --convergence-timeout 4s
```

| Subject | Typical | Tail | Remark |
|---|---|---|---|
| **A payment** | p50 1,329 ms | p90 1,485 ms, p99 1,986 ms | 42 of 120,669 had no outcome in 5 s |
| Its limit | 195 ms | | Counted, not measured: the terminal's round trip of 40 ms, and 10 hops of 15.5 ms, the mean between two sites. Those are a forward, two of the broadcast, five rounds and two of the certificate |
| From admission to the entry | p50 439 ms | p99 724 ms | At the gateway, as are the next two |
| From the entry to the outcome | p50 630 ms | p99 1,105 ms | A round takes 110 ms, with a p99 of 164 ms |
| From the outcome to the proof | p50 169 ms | p99 253 ms | |
| A checkpoint's interval | p50 4,727 ms | At most 5,029 ms | Of 3. 90% of the validators applied each within 1,248 ms |
| Computing | 0.533 cores of a validator's 0.75 | At most 0.868 | Event loop 0.166, verification 0.138, transport 0.101, API 0.067, proofs 0.028, checkpoints 0.025 |
| Its limit | 0.127 cores | | The measured time for the payers' signatures alone |
| Sending and receiving | A machine's queue is 91% busy | At most 95% | 53,583 datagrams/s and 52.2 MB/s for 8 validators. An echo takes 55 ms, and 77 ms on the slowest machine |
| Waiting for a verification | p50 5 ms | p99 145 ms | |
| Waiting for a checkpoint's job | p50 21 ms | p99 1,692 ms | |
| Disk | Not measured | | The model takes 2 ms for an fsync |
| Why the last were last | Not traced | | The slowest machine that was sampled has 2.5 times the unit costs, against a median of 1.5, and was the only one of 15 that lowered its admission limit at second 5 |

The typical payment takes 6.8 times its limit. The run failed its convergence check of 4 s, whose new payment was not final in that time. No speed work followed from this table.
