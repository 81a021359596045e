# Cost of attestations

**Problem.** At 2,000 validators attestations took 1,100 datagrams a second of a budget of 5,500. At 64 validators and 60,000 payments/s, each
validator would handle 29,000 requests of 105 bytes a second, and verify the signatures of every other validator in every round.

Simulations have the continental geography unless noted, seed 1, and one run each; the simulator is deterministic.

## Why 1,000 requests a second and not 720

7.5 payments/s times 96 attestors is 720. Hedges, probes and new terminals make that 1.12 to 1.16 requests per payment, or about 820,
which is what runs with `--faulty mixed` show. With `--faulty silent` the simulator averages over the four fifths that send, and they serve all
terminals: 720 x 1.12 x 1.25 is 1,008. No request was repeated by mistake.

## Changes

1. **Ask the fastest.** Up to about 256 validators, any f+1 of the named attestors suffice, so a gateway can use the same near ones for all
   terminals. Their messages are then full, and few signatures cover a round. In a larger network it chooses among the first 96.
2. **Name the entry.** 5 bytes replace 105, and the attestor watches the payment of its own batch, whose ID, hashes and account index it has.
   The watches of one message are one allocation. An attestor that lacks the batch keeps the name for 8 rounds.
3. **Open the window at the first payment.** Requests used to leave in every (beta-2)th round. Now they leave when the oldest has waited that long.

They were built together, and are not measured apart. The columns show 1 in the count of attestation messages, and 2 in the bytes of requests.

| Validators, rate, faults | Request datagrams/s | Request kB/s | Attestation messages/s | p50 / p99 / p99.9, ms |
|---|---|---|---|---|
| 64, 4,000, `mixed` | 789 to 253 | 240 to 21 | 788 to 273 | 332 / 387 / 425 to 325 / 377 / 422 |
| 128, 1,500, `silent` | 648 to 284 | 121 to 13 | 524 to 285 | 330 / 375 / 428 to 324 / 365 / 444 |
| 128, 1,500, `mixed`, worldwide | 542 to 352 | 103 to 16 | 523 to 359 | 722 / 862 / 906 to 683 / 837 / 866 |
| 128, 1,500, `mixed`, up to 80 ms of reordering | 603 to 390 | 147 to 29 | 580 to 418 | 622 / 712 / 734 to 613 / 701 / 726 |
| 1,000, 7,500, `silent` | 529 to 354 | 122 to 15 | 625 to 557 | 440 / 513 / 525 to 441 / 515 / 526 |
| 1,000, 7,500, `mixed` | 431 to 287 | 100 to 13 | 606 to 457 | 437 / 483 / 531 to 437 / 485 / 688 |

The last two rows have the load per gateway of 2,000 validators, with `--datagram-bytes 4400 --defer-statuses` for 3 s after 4 s. Their datagrams of both kinds fell from
1,044 to 812 and from 929 to 662 a second. The aim was 800. Those runs end before the first probes of attestors that were not chosen.

A profile of `simulate --validators 64 --rate 40000 --faulty silent --ed25519`, both versions at once, put 25.4 s and then 14.1 s in the gateway, the attestor and
`Watcher.HandleFinal`: about 147 and 81 us per payment. Handling requests fell from 6.6 to 1.7 s, and handling answers from 10.2 to 5.4 s.

20 real processes at 1,200 payments/s with a silent fifth, both versions at once on 7 shared cores, twice: 0.149 and 0.124 against 0.144 and 0.122 cores,
p99 771 and 453 against 663 and 471 ms. No large network of real processes has run this. There attestors are late far more often than in the simulator, so the margin
will be larger and the saving smaller.

## The margin

The first version asked 3 more than required, or an eighth more. p99 in ms at 128 validators, for 8 s:

| Fault | Before | Fixed margin | Margin for unexposed faults and losses (kept) |
|---|---|---|---|
| A fifth crashes at mid-run | 374 | 586 | 363 |
| A silent fifth, and loss rises from 0.5% to 5% | 415 | 552 | 511 |

A crash took more attestors than the margin at once, and half a second of payments needed the retry. So the margin now covers the part of a fifth
that the gateway has not yet seen fail. The last figure comes from the 2 s after the loss starts, with a p99 of 580 and 510 ms. The later seconds have 390 to 411 ms, against 392 to 426 before.

Faulty attestors can answer first, get chosen, and then withhold. Each delayed collection widens the margin by one, and 333 timely ones narrow it again,
which bounds the delayed share at about 0.3%. A unit test shows that; no mode of the lab does it.

## Review

**A sudden loss raised the p99.** With a fifth known to be faulty, the margin was 3 until measurements showed the loss. Now a fifth of the asked attestors can always miss.
128 simulated validators, 1,500 payments/s for 6 s, a silent fifth, and 5% loss during the run:

| Version | p99, ms | p99 of the worst second | Datagrams/s per validator |
|---|---|---|---|
| Fixed attestors | 365 | 375 | 3,495 |
| Fastest attestors | 487 | 560 | 3,204 |
| 12% can miss | 430 | 465 | 3,175 |
| 20% can miss (kept) | 365 | 378 | 3,192 |

Seeds 2 and 3 gave 365 and 363 ms, against 370 and 368 with fixed attestors. Without loss the reserve costs 51 datagrams a second at 64 validators and 4,000 payments/s, and 84 at 1,000
and 7,500, both `mixed`. The p99.9 of 688 ms in the first table did not recur: 540 ms without the reserve, and 535 with it.

Two more defects were shown by unit tests. No mode of the lab exercises them, and their fixes changed no simulated percentile beyond noise.

- One gateway could fill the list of entries that have not arrived, and limit the others to 64 entries a round. Each gateway now has its share of both limits.
- If the attestors never received the named entry and a retry won, they were asked again only 600 ms after the outcome. They now get the payment once another entry leads.

A name cannot produce a wrong outcome: the attestor signs the ID of the payment in its own batch, and a fork only costs the retry.

**What remains.** Between about 25 and 256 validators, a fifth that answers first and then stops at once can exceed the margin. By the code, the collections in flight then take the retry,
about 0.2 s more, and the margin widens by their number. That is about 0.3% of the payments over time, but can be over 1% in a window of 10 s. Asking f more than required would prevent it, and undo most of the saving.

## Not built

- **Requests by ID prefix.** The attestor would need an index of all recent final payments, which costs every validator more than a large network saves.
- **Relays for requests.** They lower the mean, but each relay would send to every validator in every round.
- **Asking only the first 29.** All must answer, and 0.5% loss each way fails a quarter of such collections.
- **Hashing outcomes 16 at a time, and reusing the attestor's buffers.** By the profile each gains about 4% of what is left.
