# The highest rate of five validators

## Problem

The targets are a p99 under 1 s at 60,000 payments/s by single submissions, and at 120,000/s in batches. **Both are missed.** The [benchmarks](../docs/reference/benchmarks.md#submissions) have the final runs.
All figures are from real processes on 32 vCPUs of AMD EPYC with AVX2 only, with 2 million wallets, continental delays and 1,472-byte datagrams.

## The limit is the event loop

A temporary patch logged each input of the admission's queue delay. In batches, the overloads began with a backlog of submissions before the event loop, of up to 0.5 s, while the machine was 35% busy.
The waits for a thread had a p90 of 4 ms.

| One validator at 55,000/s, one run | Cores | Per payment of the network |
|---|---|---|
| Jobs, mostly signatures | 0.94 | 17 us |
| HTTP handlers and connections | 1.00 | 18 us, or 91 us for each of its own submissions |
| Event loop | 0.70 | 13 us |
| Garbage collector | 0.12 | 2 us |

The loop's share includes interim steps, which stop under a backlog. Without them it took about 10 us a payment, so one thread has a roofline of 100,000/s.
A loop that is 60% busy on average already has those backlogs, presumably around checkpoints. 120,000/s would therefore need about 5 us.

No function dominates: the gateway's tick takes a fifth, admitting submissions, attestations and finality about an eighth each, and packing a tenth.
**The next step** is to run the gateway on a thread of its own, which would take about half of the work from the loop. It reads the voter and the tracker directly, so that is a redesign, and was not built.

| Tried at 55,000/s, one run each | Cores per validator | p99, ms | The host withheld, s |
|---|---|---|---|
| Defaults | 3.00 | 266 | 6.8 |
| A resident heap of 1.5 GiB | 2.88 | 243 | 4.6 |
| That, and a profile-guided build | 2.75 | 235 | 0.5 |

The profile-guided build was not kept. Its gain is within what the host's waits explain, and the loop took no less time. Three earlier runs at 60,000/s with the resident heap had a p99 of 3,219, 2,263 and 1,924 ms.

## Signatures with AVX2

**Wrong guess:** that they are still a third of a large network's validator. In the profiles of 2,000 congested validators, payers' signatures took 14%.
Within the verifier, bucket additions are 46%, square roots 30% and bucket sums 10%. [The kernels](processor-slack.md) are near the limit of the floating-point ports. Nothing below was built.

| Option | By count |
|---|---|
| Affine additions with a shared inversion | 6 multiplications instead of 7, with special cases for equal points: at most 9% of a signature |
| One sum of the commitments for each batch, which keeps their coefficients short | Its further bucket sums cost what it saves |
| Weights of 64 bits for the batches of a group | 6%, for a weaker bound |
| Scalar squarings beside the vector ones | At most 6%, and less if the sibling thread is busy |

Each would save about 1% of a validator.
