# Half-aggregated signatures

## Problem

A batch travels as one shard in each status datagram. At 93 bytes a payment, the shard and the status overflow 1,472 bytes, and a second datagram per
subscriber doubles the packet rate that limits 2,000 validators. 64 of the 93 bytes were the signature.

## Result

A typical payment takes 61 bytes, and a batch 34 more for its prefix and response. **Verification costs about 20% more for a group of 8 batches (13 to 31% below);** the aim was no more.

Microseconds a signature, best / median of 12 alternating runs of 100 ms. Zen 5 with IFMA, one core of a machine with a load average of 50.

| Benchmark | Whole signatures | Half-aggregated |
|---|---|---|
| `edverify`, 8 batches of 150 in one equation | 1.45 / 1.65 | **1.72 / 1.99** |
| The same, 4 batches at a time | | 1.78 / 2.12 |
| 2 at a time | | 1.98 / 2.19 |
| Each by itself, with short coefficients | | 2.04 / 2.31 |
| `ComputeVerdicts` with decoding and a cold cache, 8 batches of 94 | 1.69 / 2.09 | 2.21 / 2.54 |
| The same, each by itself | 2.43 / 2.85 | 2.81 / 3.36 |
| 8 batches of 375 | 1.63 / 1.93 | 1.91 / 2.18 |
| The same, each by itself | 1.87 / 2.14 | 1.96 / 2.38 |

That is 0.3 to 0.6 ms for the 1,200 payments of a tick, and under 0.01 core at 15,000 payments/s. What the smaller batches save in Reed-Solomon decoding and in the log was not measured.
Whole signatures now use the same equation code, at the same speed (1.47 against 1.45 us).

## Why a group costs more

The coefficients z of a half-aggregate are public, so the verifier needs a secret weight w for each batch. The scalar of R becomes w × z, with 252 bits instead of 128.
A payment then takes 4 bucket additions of a half scalar instead of 3, and those additions are 45% of the time. The hash that derives z adds 4%.

| Option | Verdict |
|---|---|
| One equation with weights, and weight 1 for one batch | **Chosen.** A single batch keeps short scalars, and any group is faster than its batches singly |
| Each batch by itself | 16% slower than the group: 150 payments are too few for 8-bit windows |
| No weights | Wrong. Two batchers can add opposite errors to their responses, so the verdict depends on the group. A forger can also search each batch's coefficients separately, which is a generalized birthday attack |
| Sum the R terms of each batch separately, then apply w | By count 3.75 to 4 vector additions for each R, against 3.75 now. Not built |
| Weights of 64 bits | By count 5% faster with another digit layout, but an invalid batch passes with probability 2^-64. Not built |

The earlier coefficients were 128 random bits minus a constant that depended on the window widths. A stored format cannot depend on those. 126 unsigned bits fit every layout, need
no sign handling, and keep w × z below the group order. Guessing one takes 2^126 hashes, against 2^125.8 steps for a discrete logarithm.

## The version of a body

The header could not get a version, because reports, proposals and chain messages rebuild headers from their fields. A first byte could not mark it either: a faulty batcher can have stored a
body with any first expiry. But the released decoder rejects padded varints, so no stored valid body starts with `82 00`. Version 1 stays valid between validators. Otherwise the batches in the logs at an
upgrade would be evidence against honest batchers. Voids use it too, since they need whole signatures.

## Rivals that a checkpoint leaves out

Gateways used to resubmit the rival with the lowest ID, with the signature from its batch. Nothing else read a signature from a batch, except a tie-break between equal payments in the ledger, for which R suffices.

The table gives the time in ms from when a gateway finds its contested payment without an entry until its outcome. Simulator, 150 validators, 30 `echo` liars, worst split, continental, 150 payments/s with 20% double spends,
seeds 3 and 7. All rows use the new format; the first reads the signature from a table that only this experiment had.

| Rule | Payments | p50 | p90 | p99 | p99 of all double spends, by seed |
|---|---|---|---|---|---|
| The lowest rival, as before | 381 | 325 | 419 | 627 | 3,544 and 4,390 |
| **Its own payment, at once** | 532 | 326 | 435 | 538 | 3,532 and 4,716 |
| Its own, after a timeout if it knows a lower rival | 377 | 332 | 390 | 526 | 3,531 and 4,439 |

With 120 payments/s, 30% double spends and four seeds, 53 payments took 348 / 650, 344 / 650 and 348 / 750 ms (p50 / p99). The runs diverge after the first resubmission, and how many later
double spends miss the rounds varies widely between them, which the last column shows too.

We expected two resubmitted rivals to split the votes again. But both go to the payer's home lane, where an honest batcher packs only the first. A faulty batcher that colludes with the payer has both anyway.
So the rule was deleted. Its absence also lets a shop's payment win against a lower rival that no shop holds.

## Other bytes

| Field | Now | Alternative | Verdict |
|---|---|---|---|
| Expiry | 1 byte | | The base is now the median instead of the first payment's, whose payer could lengthen every other payment |
| Two indexes, sequence, amount, expiry | 12 to 13 bytes | Bit fields with widths per batch and an escape: by calculation 1.5 to 3 bytes less | Not built. The larger figure needs the lab's small sequence numbers and equal expiries |
| Reference | 16 bytes | Omit leading zeros | Rejected: only the lab's references have any |
| Header | About 135 bytes a batch | Omit the body hash, which the receiver computes | 0.3% of a batch of 150. Not built |

## The lane budget

The budget was 112 bytes for each payment of the genesis cap, so small payments could exceed the cap by 30%, and by 110% with the new format. It is now 66 bytes, and each payment is charged at least that.
The cost is that a lane of payments to new accounts, at 90 bytes each, carries 73% of the cap instead of 92%. The lab's flooder names its payer by key, so it now packs two thirds of the cap instead of four fifths, which is again just within the budget.
