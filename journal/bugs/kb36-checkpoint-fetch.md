# KB36: one faulty validator stops checkpoints

**Found by** a model tester, with five real validators. A faulty batcher gave one validator an empty fork, and the others a long chain.
That validator needed the chain for its checkpoint vote. No checkpoint formed for 51 to 111 s, and every payment then got 429.

## Causes

1. `fetchBatches` requested up to 256 batches every 100 ms from three holders. A holder charges every request, so the honest requester
   used up its share for the minute everywhere. Lost answers have the same effect, with no faulty validator.
2. A pull accepted any height as its answer, without the lane's budget. So the batcher made its chain as long as the genesis allows.

## Fix

- An attempt requests at most 2 MiB, and the next follows as soon as those have arrived. A token bucket limits the unanswered requests to half
  of the rate at which all shares are renewed (`checkpoint/fetch.go`). The holders' charges are unchanged, so liars get no more than before.
- A pulled batch must be below a chain length that over 30% of the sample claims (`snow/repair.go`, `replica/repair.go`).
- The holders of one request are drawn independently. They were adjacent indexes, which often fail together.

## Attempts and cost

Virtual time to fetch 5.1 MB from a quorum whose faulty members never answer, one run each:

| Variant | 5 validators | 200 | 200, after 20 s of lost answers |
|---|---|---|---|
| 78884e1 | 0.35 s | 0.8 s | Shares used up. With 5 and 20 validators, 40.6 s |
| Every unanswered byte delays the next attempt | 1.55 s | 7.55 s | 11.75 s |
| A token bucket | 0.8 s | 1.55 s | 12.35 s |
| **That, with independent holders** | 0.8 s | 1.05 s | 2.75 s |

Charging pulled batches to the lane's budget was rejected by reasoning: a validator that opens an epoch late would then reject the honest broadcast.
So a batcher can still use the budgets of several honest validators in turn. The fetch copes with such a chain.

## Tests

`TestFetchOfALongChainLeavesAShareAtEveryHolder` and `TestPullAcceptsOnlyTheHeightsThatAnHonestMemberClaims` fail at 78884e1. The tester's case passes.

The change moved the simulator's schedule, so that no liar led a checkpoint in the 6 s of the `large-envelopes` case of `TestAttacksReachHonestValidatorsAndDelayNoPayment`,
and its attack never started. That case and its control now run for 30 s, with the same seed and assertions.
