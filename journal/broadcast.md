# The broadcast

## Problem

80 to 160 batches per second of 9 to 19 KB, and checkpoint payloads of 80 KB to 8 MB, must reach 2,000 validators in two
hops while a fifth of the relays drop everything. A datagram costs about 9 us to send and receive, almost regardless of
its size, so the datagram count comes first. A shard is lost with probability 1 - 0.8 x 0.99^2 = 21.6%, and the parity is
the least that keeps the binomial tail under 0.3%. docs/formats/shard.md has the resulting sizes.

Fewest datagrams is not fewest bytes. A 15 KB batch takes 26 datagrams and 2.3x its bytes with a limit of 1,440 B, 10 and
2.7x with 4,200 B, and 4 and 4.0x with 60,000 B. The caller chooses by `MaxMessageBytes`.

## Partition into shares

5,000 payloads of 15 KB in 26 shards, 2,000 validators, 20% faulty relays, 1% loss per hop:

| Relays | Validators that cannot decode | Worst payload | Payloads that 200 or more miss |
|---|---|---|---|
| One per shard | 0.12% | 2,000 | 18 |
| Eight per shard, the same shares for all shards | 0.13% | 294 | 39 |
| Eight per shard, new shares for each shard (**chosen**) | 0.13% | 108 | 0 |

The mean is the same, but repair pulls from peers, so it matters that failures are not correlated. Relays are independent
draws from a hash. An affine permutation would make them distinct, but a small stride puts all of them into one block of
faulty indexes; it was rejected without a measurement.

With 15,000 shards, eight relays each would make the origin send 122,000 datagrams and would not lower a relay's mean total.
Such payloads use two shares, and the origin sends 30,485.

## Codec

Reconstruct a fifth of the shards and encode again, shards of 1,088 B, one core of a loaded AMD EPYC:

| Codec | 14+11 | 120+60 | Setup |
|---|---|---|---|
| Vandermonde | 24 us | 2,405 us | 13 ms for 120+60 |
| Cauchy | 21 us | 2,620 us | 0.09 ms |
| Leopard GF(2^8) (**chosen**) | 13 us | 89 us | 0.07 ms |
| Leopard GF(2^16) | 772 us | 1,098 us | 605 ms and 73 MiB, once per process |

The first plan was one GF(2^16) codeword for payloads over 256 shards. An ordinary checkpoint payload has that many, so every
validator would pay the setup. Stripes of at most 128 data shards cost 4% more datagrams at 250 KB (356 against 341) and 17%
more at 8 MiB (15,247 against 13,062).

## Cost per validator

`go test -bench Receive ./internal/broadcast`, without the one signature verification:

| Payload | Message limit | Time |
|---|---|---|
| 15 KB | 1,440 B | 102-139 us; 54% is SHA-256 and 15% is coding |
| 15 KB, with the simulator's cache | 1,440 B | 13-14 us |
| 250 KB | 1,440 B | 2.4 ms |
| 8 MiB | 1,170 B | 133 ms |

At 80 batches per second that is about 0.01 core. Payloads over 64 KiB are decoded in a job. Not done: reusing the hashes of
received shards when encoding again, which by the profile would save about 15 us per batch.

## A relay must verify the signature that it forwards

Validators ignore a sender for 10 s after an invalid signature. If a relay skipped verification whenever the root was
known, a faulty origin could send it a known root with an invalid signature, and others would then ignore the honest relay.
So a root's identity includes its signature.

## Relay groups

**Problem.** Shards were 4.4 of a validator's 5.5 MB/s at 2,000 validators, against a target of 4.7. A batch of 9.4 KB made three shards of 4 KB, and
three need five more for a fifth of faulty relays. Ten need nine, but every shard was a datagram, and those were over their budget too.

| Option | Bytes, times the batch | Shard datagrams/s | Verdict |
|---|---|---|---|
| Before: 3+5 shards | 2.8 | 1,280 | |
| Four lanes, 5+7 | 2.5 | 960 | Not built. Three of four batchers would be faulty 2.7% of the time, and one lane carries half of the peak |
| Shards inside statuses | | 0 | Not built. The origin would send to all 2,000, or a third hop would wait for a tick |
| Half-aggregated payers' signatures | a third less | | Not built. It changes the stored batch, and nobody could check one payment by ZIP-215 again |
| Shards without the signature | 6% less | | Not built. A relay could then forge a payload, or use up an honest lane's budget |
| Eight lanes share relays, 25+17 | 2.3 | 840 | Not built: the signature and the path are then a quarter of a shard |
| **Four lanes share relays, 10+9** | 2.2 | 760 | Chosen |

Those are calculations. Smaller shards only pay with a shorter path: nodes of 9 bytes instead of 32 save a tenth. That gave up "one root, one payload", which
nothing used, since an origin can sign two roots. So a receiver no longer encodes the payload again.

Simulator, 600 validators, a fifth silent with two batchers among them, 15,000 payments/s, continental, 4,400-byte datagrams, 2 s, seed 1. The p99 of such short runs varies by 30 ms.

| Version | Hold | Batch delay | p50 / p99, ms | Shard datagrams/s | Shard MB/s |
|---|---|---|---|---|---|
| Before | | | 418 / 535 | 1,187 | 4.26 |
| Groups | 20 ms | 0 | 461 / 541 | 1,136 | 3.33 |
| Groups | 30 ms | 0 | 461 / 557 | 964 | 3.35 |
| Groups | 30 ms | 15 ms | 446 / 568 | 987 | 3.42 |
| **Groups** | **30 ms** | **25 ms** | 438 / 580 | 964 | 3.36 |
| Groups | 12 ms | 25 ms | 439 / 559 | 1,250 | 3.36 |

**Groups cost latency.** A receiver now needs two thirds of the honest relays, not half, and a relay waits for its slowest lane. That pushed most batches past
the next tick, by a little. Sealing half a tick later uses the rest of that tick ([tick.md](tick.md#sealing-between-ticks)). At 600 validators 20 ms remain lost.
At 2,000 the old broadcast missed that tick too, because of its relays' bursts (seed 2, one silent batcher):

| Version | p50 / p99, ms | Shard datagrams/s | Shard MB/s |
|---|---|---|---|
| Before | 443 / 504 | 1,225 | 4.40 |
| Groups, batch delay 15 ms | 449 / 494 | 881 | 3.44 |
| **Groups, batch delay 25 ms** | 439 / 488 | 880 | 3.45 |

**Wrong guess: the late seal helps wherever there are relays.** Other runs showed 20 to 60 ms more in networks of a few hundred. p50 / p99 in ms, and shard MB/s, 4,400-byte datagrams unless stated:

| Validators, payments/s, faults | Neither | Late seal | Groups | Both |
|---|---|---|---|---|
| 140, 6,000, none, 1,472 bytes | 346 / 386, 1.8 | 371 / 409, 1.8 | no groups | no groups |
| 140, 6,000, silent | 353 / 423, 2.5 | 375 / 416, 2.5 | 391 / 443, 2.0 | 376 / 431, 2.1 |
| 270, 15,000, mixed | 354 / 431, 3.8 | 378 / 425, 3.8 | 395 / 456, 3.2 | 382 / 459, 3.3 |
| 1,000, 15,000, none | 406 / 456, 4.3 | 431 / 477, 4.3 | 441 / 504, 3.4 | 431 / 482, 3.4 |

So only a batcher whose last batch was in a group seals late. Groups are a real trade-off, about 25 to 30 ms at the median for a fifth of the shard bytes. The default datagram size forms none and keeps the lower
latency. An operator who raises that size does so to cut traffic, and gets them.
A reviewer's run of 1,000 simulated validators with `mixed` and 4,400-byte datagrams had a p50 / p99 of 440 / 492 ms, against 413 / 459 at bb41aa9. Groups are the probable cause; that was not isolated.

**Worldwide they are a loss.** The lanes' shards reach a relay up to 150 ms apart, so few share a datagram: at 600 validators 2,136 datagrams/s instead of 1,131,
and a p99 of 1,467 instead of 1,425 ms. A batcher with a distant sample therefore forms no group.

**Nor do large batches gain much.** At 60,000 payments/s a batch of 38 KB became 66 shards, and handling 10,000 a second was 5.6% of a profile, for a tenth fewer bytes by calculation. A batch over seven datagrams now forms no group.

**What remained** at 2,000 validators is the subject of [traffic.md](traffic.md). Liars exceed both budgets. A flooder adds its lane's full capacity, and only a rule that replaces it in the checkpoint could end that;
such a rule would change the snapshots of stored checkpoints, so it needs a version of its own. Statuses alone are 4,070 datagrams/s at a 50 ms tick, and a 60 ms tick puts the median over 500 ms.
The continental `mixed` figure has one seed: a run with seed 2 was killed for lack of memory beside three other simulations, and was not repeated.
