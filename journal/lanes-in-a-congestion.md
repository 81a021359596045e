# Lanes in a congestion

Code: `snow/lag.go`, `snow/count.go`, `gateway/router.go`, `lane/budget.go`, `checkpoint/balance.go`. The invariant is that the work per payment does not rise when the network slows down.
These changes reduce that rise. **They do not remove it, and a congested network still misses the p99 of 2 s** ([KB23](bugs/kb23-congested-large-network.md)).

## Problem

With 2,000 real validators and liars, a payment had 4.9 forwards instead of 2.1, and up to 1.37 entries. Gateways avoided a lane after one late payment, and only a new batcher had no such mark: one received 10,296 forwards/s.
A lane earned a budget in each live epoch and saved it without limit. Below about 4,000 payments/s, a flooder kept its lane for a term.

## Changes

| Change | It replaces |
|---|---|
| A gateway retries an entry, and a batcher packs a second one, only if the first lags the median lane | A gateway's own guess that the lanes are full. Batchers checked nothing outside an outage |
| A gateway avoids at most the worse half of the running lanes | Forgetting all marks when too few lanes remain; a separate limit for impaired lanes; the immediate retry of every payment in a newly marked lane |
| The timeout of a missing entry includes the gateway's own backlog of verifications | |
| One token bucket for each batcher, with a burst of 1 s, and 2 s at the receivers. A bucket for each lane would let a flooder spend its successor's | A budget for each epoch |
| A lane above 1,500 entries and 3/2 of the median is unbalanced at any load. It has only a unit test | |
| Patterns of exceptions are found by hash | A linear search |

The flood limit widens [KB21](bugs/kb21-faulty-batcher-delays.md): about 750 payments/s in one lane of an idle network replace its honest batcher, twice in a term at most.

## Results

These are single simulator runs with seeds 1, 2 and 3, on processors that are too slow on purpose, with continental delays and 1,472-byte datagrams:

```sh
voltra-lab simulate --validators 40 --validators-per-machine 4 --processor avx2 --machine-cores 0.6 --slowdown 1.6 --checkout --wallets 50000 \
  --rate 1000 --warm-up 2s --seconds 8 --timeout 8s --convergence-timeout 3s --faulty mixed --double-spend-percent 1 --seed 1
```

| Variant | Duplicate entries, % | p99, s | Without an outcome, of about 8,200 |
|---|---|---|---|
| Without the first four changes | 24, 38, 46 | 4.4, 5.9, 7.0 | 33, 33, 65 |
| Without the first | 17, 38, 38 | 4.3, 7.0, 5.9 | 22, 58, 37 |
| **All** | 14, 32, 35 | 4.2, 5.6, 6.4 | 21, 17, 51 |
| Not kept: a retry in one lane while rounds are late | 15, 32, 35 | 4.2, 6.1, 6.3 | 21, 29, 51 |
| Not kept: a timeout of at least five of the latest round intervals | 13, 33, 29 | 4.2, 6.3, 5.4 | 11, 38, 26 |

The second to fourth changes were not measured singly. The remaining duplicates are probably retries of payments without a visible entry, which two batchers pack before either sees the other's batch.

The first version also limited the avoidance of unresponsive batchers to half of the lanes. A crash of all batchers then had a p99 of 2.13 s, so failed lanes are exempt.

The hash lowers the largest case of `BenchmarkCongestedRound` from 13.0 to 8.7 ms of processor time, in one profile each. Wall times on the busy machine overlapped.
The guess that the search dominated was wrong: creating patterns and decoding exceptions take more.

## What still congests

Reduced runs with `--checkout --faulty mixed --double-spend-percent 1 --warm-up 3s --seconds 7 --timeout 8s --slowdown 1.6`, with that first version and before the [failure detector](failure-detector.md):

| Run | p50 | Without an outcome | Duplicate entries | Cores of a validator, mean and maximum |
|---|---|---|---|---|
| Seed 2, without the changes | 3.3 s | 1.1% | 8.8% | 0.67, 0.84 |
| Seed 2, with them | 3.0 s | 0.9% | 6.4% | 0.67, 0.85 |
| Seed 3, which has a flooder, with them | 3.5 s | 11.8% | 13.9% | 0.67, 0.92 |

The median round takes 162 ms, which is its timeout, and the p99 of a verification's delay is 4 to 5 s. A validator has 0.75 cores on average, so the slowest machines are saturated. The inference is that they and the liars
together leave a round too few answers. Datagrams, verification and the event loop take about 0.2 cores each, mostly whatever the retries do, so the next saving must come from those.

**One pair of runs on real processes was worse with the first four changes:** 37% had no outcome, against 0.05% and a p99 of 6.3 s without them. Other work shared the 32 cores, and without `--checkout` this command
has collapsed in one run of three before. So the pair neither shows nor excludes a regression.

```sh
GODEBUG=cpu.avx512f=off voltra-lab bench --validators 130 --rate 1000 --seconds 15 --warm-up 5s --timeout 8s --faulty mixed --double-spend-percent 1 --seed 3 --checkout
```

That command was then repeated on 32 quiet cores with AVX2 only, in two series of three alternating runs, each on another machine. A cell is the worst window's p99, or the share without an outcome.

| Series | Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 1 | Before e6cd3bc3 | 100% | 2.16 s | 1.39 s |
| 1 | e6cd3bc3 | 2.03 s | 1.98 s | 1.07 s |
| 2 | c5a5c14, with the validators of 583932b | 100% | 3.39 s | 2.72 s |
| 2 | 1cda8516 | 6.15 s, and one payment without an outcome | 9.8% | 1.74 s |

So e6cd3bc3 stays. The ranges overlap in both series, so they show no gain, and the target of 2 s is missed. The generator's lag had a p99 of over 3 s in both complete collapses.
The second series also ran `--validators 20 --rate 2000 --seconds 8 --warm-up 3s --checkout`, with 100,000 wallets and no faults. Its p99 fell from 372-376 ms to 323-328 ms, probably because a purchase reads no account.

Not built: a limit on a lane's undecided batches, an early freeze when the lock budget runs low, and an exemption from the balance rule in a congestion. Attestation requests are unchanged.

## Replaced tests

| Test | Reason |
|---|---|
| `TestAvoidanceLeavesEnoughLanesForTheLoad` | It allowed one lane to get all payments. `TestAvoidanceLeavesHalfOfTheLanesAndEnoughForTheLoad` requires half of the lanes too |
| `TestThrottlingLeavesHalfOfTheLanesInUse` | It expected the first half of the impaired lanes to stay avoided. With most lanes equally impaired, it expects none to be |
