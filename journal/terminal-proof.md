# The terminal's proof at 2,000 validators

**Problem.** With batches inside statuses, attestations are nearly all other datagrams. On real machines with liars a validator sent 600 answers,
275 entry requests and 260 full requests a second. The gateway waited 85 to 140 ms for them, and terminals sent 1.3 to 1.5 requests per payment.

**Result.** Attestations stay. They now take about 530 datagrams a second, also when queues are long. The changes barely move the simulated p99
of a network that keeps up. Signed statuses would gain 4% or more, and 8% or more if they sign confidence beta-1. Neither is built.

Figures are from the simulator, one run each. *Reduced* is `simulate --reduced --faulty mixed-basic --double-spend-percent 1 --tick 80ms`: the load of
2,000 validators at 15,000 payments/s, 8 to a machine, continental, 1,472-byte datagrams, measured for 3 or 4 s. No real process has run these changes at that size.

**The reduced run is noisy.** Nearly identical versions differ by 40 to 130 ms in the time from entry to outcome, and fewer datagrams can give a higher latency.
Statuses per second move with it, so the cause is probably the timing of rounds. Datagram counts are reliable, and differences in p99 under 5% are not.

## Where the extra requests came from

Counters in a throw-away build, and the code, showed four causes.

| Cause | Evidence | Change |
|---|---|---|
| Hedges while the latency rises | Extra requests were 35 to 120% of the payments for 3 s after the load's ramp, and 4% later. A hedge that arrives after the outcome costs 96 full requests and unshared answers | The delay is 9/8 of the p95, follows every payment, and starts from the lowest latency |
| A duplicate entry that ties with the named one | It counted as a new leader, and 80 attestors got the payment | Only an entry that overtakes an unconfirmed one counts |
| The margin | Every collection that was 30 ms late widened it, so queueing made gateways ask all 96 | Only a retry widens it. The predicted spread is deleted |
| Contested payments | Each had datagrams of its own | They share those of the other requests |

**Wrong guess.** The retry 150 ms after the first answers looked like the main feedback. In the continental reduced run it never fired. It now waits until
answers have stopped for 150 ms. With 64 validators, full requests fell from 73 to 4 a second worldwide, and from 253 to 120 with 80 ms of reordering (all changes together).

## Each change

| Change | Measurement |
|---|---|
| Hedge at 9/8 of the p95 | Failover model: 1.17 to 1.08 requests per payment. Reduced, during the transient: no gain (725 to 755 datagrams/s, p99 1,710 to 1,701 ms) |
| Update the delay after every payment | Failover model, 150 payments: 1.43 to 1.27 requests with a step of 300 ms, and 1.42 to 1.35 with a ramp |
| Retry, margin and ties | Reduced: requests 269 to 232 datagrams/s, p99 1,701 to 1,680 ms |
| Payments without an entry join due requests | Reduced: requests 159 to 119 datagrams/s, p99 1,169 and 1,178 ms. Shorter rounds leave less time to merge otherwise, so the gain should then grow |
| One shared path node instead of three | An answer falls from 246 to 184 bytes. By calculation a reply falls from 16 to 11 kB, and an attestor signs 230 times a second instead of 70 |
| The whole order at once if under 64 of the first 96 answer | 30% cut off, 600 payments/s, no machine queues: retries in the last 5 s 103 to 68, the stage's p99 548 to 501 ms, the terminal's unchanged. A limit of 68 gave the same retries with four times as many wide requests |
| The first five together | Reduced: 662 to 538 datagrams/s, p99 1,220 to 1,203 ms. Before half-aggregation, when shards needed datagrams of their own: 873 to 609, and 1,714 to 1,536 ms |

**What failed.** The later hedge alone broke the model's limit of 1 s (1,004 ms), because a slow gateway sets the p95 and hedges had exposed it by chance. The winner
of a race now takes the first rank, so one probe replaces all slow gateways: 709 ms. Starting from the *highest* of the first latencies let a slow gateway hide (1,370 ms).
Probing every 64th payment instead of every 32nd saved 0.01 requests per payment and also broke the limit.

**Cost elsewhere.** p99 in ms before and after, without machine queues. A payment that meets a failing gateway waits an eighth longer for its hedge.

| Validators, payments/s, faults | Before | After |
|---|---|---|
| 20, 1,200, `mixed-basic` | 328 | 326 |
| 64, 2,000, `mixed-basic`, three seeds | 349, 339, 344 | 360, 338, 346 |
| 64, 1,500, `mixed-basic`, worldwide | 830 | 835 |
| 64, 1,500, `mixed-basic`, 80 ms of reordering | 706 | 717 |
| 128, 1,500, `silent`, 5% loss | 354 | 353 |
| 128, 1,500, `crash` | 432 | 452 |

## Bounds on other proofs

Throw-away builds of the reduced run, after the changes above. *Free* messages take no time in a machine's queue.

| Experiment | It bounds | p50 / p99, ms, seed 1 | Seed 2 | Echo p50, ms |
|---|---|---|---|---|
| None | | 1,055 / 1,178 | 1,157 / 1,422 | 45, 44 |
| Free requests | Standing requests, or requests outside the status burst | 1,133 / 1,243 | | 40 |
| Free requests and answers | Any saving of datagrams | 991 / 1,158 | | 37 |
| Also: answers leave with the next status, which has 64 more bytes; a 13 kB reply | Statuses that sign what is final | 1,015 / 1,130 | 1,034 / 1,150 | 37, 35 |
| No attestations: the gateway replies at its own outcome; 64 more bytes; a 13 kB reply | Statuses that sign confidence beta-1 | 953 / 1,082 | 947 / 1,096 | 36, 41 |

The experiments leave out the terminal's 119 or 140 signatures, the VRF proof, a root of payment IDs in each batch, and the larger sample that beta-1 needs.
With shorter queues, signing what is final would lose more to its tick.

**Signing what is final** gained 4% with one seed and 19% with the other, whose unchanged run had a round timing that was 70 ms slower. **Signing beta-1** gained 8% and 23%.
It removes the last hop, which takes 80 ms (p99 152 ms), so its gain does not depend on that noise. It is the version to build. It needs, and there was no time to review:

- a recent seed for the sample that the terminal has verified, or a gateway can corrupt its members in advance;
- a claim that includes the funds check, since confidence alone does not make a payment final;
- a new proof in the API and both SDKs, while released SDKs, refusals and checkpoint outcomes keep using attestations.

## Not built

- **Standing requests.** An attestor must learn which payments are a gateway's, which needs a tag of 2 bytes in each entry of 61. It would save 120 of 3,450 datagrams a second.
- **Replying before the gateway's own outcome.** Attestations met a threshold first for under 0.5% of the payments.
- **Answering once a tick, or late requests at once.** An answer holds 1.7 outcomes, about what one message a round gives. Requests after the outcome are now about 0.1%.
- **A smaller margin.** With a fifth exposed, asking 70 instead of 77 saves 45 datagrams a second, and gives up the reserve for [sudden loss](attestations.md#review).
