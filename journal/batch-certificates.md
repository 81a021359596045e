# One certificate for each batch

Code: `batchcert`, `certifier`, `gateway/certificates.go`, `failover/batch_certificate.go`, `batch_certificate.ts`. The rule is [R23](../docs/safety.md#batch-certificates).

## Problem

Each terminal had about 77 validators attest its outcome, and each till did so again. With 2,000 validators at 15,000 checkouts/s, that was 28% of a validator's datagrams.
A slow network caused hedges, and each hedge [another collection](processor-slack.md#4-fewer-datagrams). The work for proofs should depend on neither the number of terminals nor the latency.

## Result

**Proofs take 59% fewer datagrams, and that number no longer rises in a congestion. The p99 falls by 2 to 11%. The median is unchanged,** because the hop through an aggregator cancels the shorter rounds.

`voltra-lab simulate --reduced --checkout --faulty mixed --double-spend-percent 1 --seconds 6 --warm-up 6s --timeout 4s --convergence-timeout 3s --seed N`: the load of 2,000 validators, 1 million wallets,
15,000 payments/s, continental, 1,472-byte datagrams, 6 cores with AVX2 for 8 validators. Each cell is one run of 15ec077 and one of 5b5753f. No network of that size had run certificates when this was written.

| Seed, faulty batchers | p50, ms | p99, ms | No outcome in 4 s, of 91,000 | Datagrams/s: proofs | All | Round, ms | Outcome to proof, p50 in ms |
|---|---|---|---|---|---|---|---|
| 2, one | 1,262 to 1,275 | 1,670 to 1,593 | 4 to 0 | 1,061 to 449 | 3,797 to 3,252 | 123 to 115 | 116 to 172 |
| 3, three with a flooder | 1,432 to 1,410 | 2,830 to 2,509 | 136 to 8 | 1,032 to 397 | 3,902 to 3,204 | 129 to 126 | 122 to 158 |
| 4, none | 1,421 to 1,386 | 2,204 to 2,151 | 36 to 0 | 1,045 to 460 | 3,697 to 3,161 | 133 to 125 | 124 to 159 |
| 5, a flooder | 1,429 to 1,485 | 2,565 to 2,349 | 64 to 6 | 1,070 to 438 | 3,876 to 3,133 | 134 to 131 | 125 to 163 |

Bytes and processor time are unchanged, at 3.2 MB/s and 0.53 core. A reply has about 19 kB instead of 14, and a terminal verifies about 206 signatures instead of 61.
With `--slowdown 2.1` and seed 3, c3ac828 congests: the median is 2.6 s, and 9% have no outcome. Proofs then take 386 datagrams a second.

Statements cost the same at any load. 2,000 simulated validators with `mixed-basic`, 300 checkouts/s for 1.5 s and no machine queues each sent 151 statements a second and 6 other datagrams of proofs. A certificate followed the outcome by 35 / 69 ms (p50 / p99).
That run ended one checkpoint short of convergence in the 3 s that it allowed.

*Wrong guess:* a first comparison showed a median of 1,780 against 1,440 ms. Its two runs were 15 minutes of other changes apart, and its baseline still sent statements.

**With 130 validators, certificates win nothing clear.** Attestations there share the datagrams of statuses, and a gateway asks the nearest attestors.
130 processes on 32 cores without AVX-512, alternately: `voltra-lab bench --validators 130 --rate 1000 --seconds 15 --warm-up 5s --timeout 8s --faulty mixed --double-spend-percent 1 --checkout --seed N`. Each run draws its own batchers.

| Proof | p50 of seeds 1, 2, 3, ms | p99, ms | Outcome to proof, p50 in ms | Cores | Load generator, cores | A flooder has a lane |
|---|---|---|---|---|---|---|
| Attestations | 1,612; 561; 599 | 4,321; 884; 1,577 | 45; 32; 37 | 0.199; 0.201; 0.198 | 2.07; 1.34; 1.54 | No; no; yes |
| Certificates | 868; 495; 678 | 2,017; 706; 2,109 | 68; 51; 63 | 0.206; 0.202; 0.204 | 1.20; 1.16; 1.25 | Yes; no; yes |

The generator fell 0.9 s behind in the first run. The simulator has no such noise: with 130 validators, `mixed-basic` and 1,000 checkouts/s, certificates raise p50 / p99 from 378 / 432 to 397 / 450 ms, and worldwide from 1,027 / 1,238 to 1,104 / 1,428.
So networks of up to 128 validators keep attestations. Certifying only batches of 16 payments or more would give a lightly loaded network the faster proof; it is not built.

## The claim

Commit 83dd180 has the experiments, with seed 4 of the first table. They let a gateway reply without its own outcome. Their early claims ignore the payer's earlier payments, so they are unsafe, and bound the gain from above.

| Members sign | p50 / p99, ms | Datagrams/s | Verdict |
|---|---|---|---|
| Finality | 1,386 / 2,151 | 3,161 | **Kept** |
| The same, and the gateway does not wait for its own outcome | 1,394 / 2,052 | 3,179 | Within the noise, and that gateway would report `pending` after `final` |
| Confidence 4, for which 122 of 192 still give 2^-129 | 1,294 / 2,344 | 3,158 | 7% at the median. The checker found 2 violations of this unsafe version |
| Confidence 3 with 122 of 192, which is unsound | 1,133 / 1,923 | 3,159 | Shows what two rounds are worth |
| Confidence 3 with the traffic and the gateway's verifications of the 302 of 412 that it needs | 1,433 / 3,078 | 3,448 | Slower: rounds take 151 ms. The larger replies are not even included |

Confidence 4 would also weaken R16. No signer holds the payment as final, so none vetoes its reversal beyond the fault bound. Nor can it veto for a confidence of 4, which one validator can have for an entry that a valid checkpoint omits.

## The signers

| Option | Verdict |
|---|---|
| Any 402 validators, with no seed and no probability | 26 kB. Half-aggregated it has 13 kB, but WebCrypto cannot verify that, and one signature takes 10 ms in BigInt. A gateway would spend 0.04 core by calculation |
| BLS | 300 bytes, but new keys for every validator, and pairings in the browser |
| The gateway's own sample signs its statuses | No datagram and no hop. But a faulty gateway knows all its future samples, and needs to corrupt only 120 validators |
| A committee from the hash of the statement | The forger chooses the statement first, and then whom to corrupt |
| A committee from every 256th checkpoint, whose certificate a terminal downloads | A wallet that pays once a day would download 77 kB each time, or keep attestations |
| **A committee from the latest checkpoint, proved by the votes of the terminal's own order** | Chosen. It adds 5.5 kB to a reply, and needs no state in a terminal and no new message |

A certificate with a bare quorum has 84 of a terminal's 160 attestors with probability 98.2%. The gateway knows that before it asks, and uses attestations for the others.
The threshold holds against 2^128 attempts at every size, so no rule depends on who can bias a seed. 108 of 160 would be an eighth smaller, but would wait for 84% of the honest members instead of 79%.

## Aggregators

| Decision | Reason |
|---|---|
| 16 for each lane, which rarely change | A gateway makes about two requests a second in a lane, so it cannot learn anything about aggregators that change with each epoch |
| A gateway asks two | One answer has six or seven datagrams, and lacks one 3% of the time. That would set the p99 |
| Each member lists what it excludes, and signs again when that shrinks | Members decide contested entries in different rounds. A member sends about 1.4 statements for a batch |
| A gateway verifies an answer in one group | A group for each datagram took 0.044 core for the fixed cost of groups, against 0.017 |
| A gateway replaces a stored statement if the new one covers an awaited entry | The first version kept the one with fewer exclusions. A faulty member could then give an honest aggregator a long list, and a faulty one a short list with that entry |
| Only a full answer ranks an aggregator | The first version accepted half, so a faulty aggregator could keep its gateways and complete nothing. Preferring the fastest gained 2 to 5 ms with the four aggregators of 130 validators, and is not measured with 16 |
| Timeouts count rounds from the gateway's own outcome | A fixed time would add requests when the network slows |

**Failed attempt for KB902.** With 3 reserved answers for each gateway in 2 s instead of 10, and half of the shared ones, a faulty fifth orders no more than the peak load does.
But while they take the shared part, an honest gateway with its mean rate of 1.9 requests a second was refused 782 times of 2,000, instead of 5. An aggregator cannot tell the two apart, so the budget stays.

## Not built

- **Certificates of payments that only a checkpoint makes final** (KB900). With 30% cut off, a committee has 134 running members on average, and too few 1.7% of the time. A certificate would wait for nearly the last of them, and add a hop.
  A build whose gateways awaited certificates in a stall too gained nothing: 34.1 attestations per validator and second in the test, against 34.0. Members sign only entries that are final in a live epoch.
- **Omitting a seed that the terminal has verified.** It changes with each epoch, so only a terminal with a sale every 2 s would gain.
