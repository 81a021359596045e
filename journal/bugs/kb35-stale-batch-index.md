# KB35: a stale index panicked a batcher

**Found by** a model tester, on 129 validator processes.

**Symptom.** A burst of about 45 payments, 12 of them cancelled 3 ms later, ended batchers with `index out of range` in `Batcher.isCoinSelected`.
One faulty validator ended 52 of 129 that way.

**Cause.** Above 128 validators, `deferNewest` shortens a batch that is slightly over a datagram. It deleted from `selected`, and left the old indexes in
`selectedCoins`. The void batcher reads both while the batch's signatures are verified. An index beyond the end panicked.

An index that had only shifted gave a wrong "not selected", so a chain could get a payment and its void. That ends the lane, and `addBatch` then dropped
the batcher's own batches after their broadcast. Each had the same height: a fork proof against an honest batcher. The tester suspected this by reading,
and a test confirmed that the batcher goes on signing.

**Fix.**

- Two functions change `selected`, and both change its index with it.
- `canExtendChain` is false for an ended lane, so no cause of rivals can make a batcher fork.
- A batcher packs no payment of a coin that has a void in its chain. It had asked only its voter, which does not list a void that it opposes.

The other three users of `hashindex` only append to their slice, and reset it with the index. A search for deletions from slices, with a reading of
those in the validator that sit beside an index, found no second case.

**Cost.** One more pass over a shortened batch, and one map lookup per payment in an epoch with voids.

**Tests.** `TestVoidsSkipExactlyTheCoinsOfAShortenedBatch` and `TestBatcherPacksNoRivalOfAnOpposedVoidInItsChain` in `internal/gateway`;
`TestBatcherSignsNoBatchAfterItsLaneHasEnded` in `internal/replica`.
