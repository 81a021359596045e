# Checkouts, repeats and second devices in the lab

## Checkouts

**Problem.** Benchmarks only submitted payments. In a shop, a wallet is opened and a till waits. In [the full-size run of 583932b](processor-model.md), account reads for a quarter of the payments
raised the p99 to 5.9 s, and with tills 64% had no outcome.

`--checkout` has both, and its latency runs until the wallet and the till have verified the outcome. What a newly opened wallet does depends on the commit:

| Commit | Validators | Wallet's requests |
|---|---|---|
| 1707332 | Those of 583932b | An account read at three gateways, then an exact payment |
| c5a5c14 | The same behavior. It adds the processor model, the epoch summaries and the event loops | The same |
| From cde6477 on | With ranged payments | A ranged payment. Only a file's first payment reads the account, which a checkout omits |

**1707332 is the baseline for comparisons,** and c5a5c14 for those in the simulator. `TestNewlyOpenedWalletOnlySubmits` fails if the wallet gains a request.

Opening a real `Wallet` for each payment was rejected: it would measure the load host's fsync. Two costs of a real shop are still missing. A wallet in a new process has a new client, which sends its
first payment to three gateways. And a till that calls `ComputeLastEpoch` for each sale downloads and verifies a certificate, which has 77 kB with 2,000 validators.

## A request is paid at most once

Three checks cover the rule, and each finds something that the others cannot:

| Check | Knows a request by | Also finds |
|---|---|---|
| The simulator's, after every step | Its request key | One payment at two coins, and a settlement after a replacement or the last epoch, on any honest validator |
| The history's, at the end | The workload's own index | A defect in the request ID; a second debit, by the balances |
| That of `promises`, on processes | The recorder's own number | Defects in HTTP, storage and receipts |

The sequence number of a ranged payment is not attested. So in `promises` all ranged payments of a payer have one amount, and the account must show as many debits as there are final requests.

Honest batchers rarely give one request two entries, so a flooding batcher also replays the ranged payments that it has received, at the payers' next coins. A mode of its own would have changed what the seeds of the random scenario draw.

**Result.** No violation in 1,310 seeds of `simulate --random-faults`, with 5 to 11 validators, without liars and with `flood`, `equivocate`, `false-voids`, `losing-side` and `mixed`. For example:

```sh
voltra-lab simulate --validators 7 --lanes 7 --wallets 32 --rate 20 --warm-up 0 --faulty flood --double-spend-percent 5 --random-faults 5 --vouch-after 15s --seed 1000 --seeds 100
```

`TestRequestIsPaidAtMostOnceUnderRandomFaults` detects each of the seven mutations of R17 that we tried:

| Mutation | Failing seeds of 20 |
|---|---|
| One checkpoint settles a request twice | 3 |
| A later checkpoint settles a request again | 2 |
| A replaced request is paid in the same checkpoint | 1 |
| A settled request becomes final again | 3 |
| Only the snapshot settles a request | 20 |
| A replacement cancels a paid request | 3 |
| A replaced request is a duplicate | 12 |

Not covered: a `min_sequence` above 0, unfunded ranged payments, and in `promises` cancellations and replacements.
