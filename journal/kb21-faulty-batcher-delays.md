# KB21: what a faulty batcher can delay

**Found by** a model, in a review of the design.

## A payment stayed unpacked in an outage: fixed

**Cause.** While the rounds stall, a gateway did not retry a payment with an entry, and in an outage batchers packed no second one. A faulty batcher gave its batch only to them, in every epoch, and each checkpoint left it out.

**Fix.** An entry does not count for those two rules if its lane has a batch that at most half of the sample holds after 7 rounds (`snow/withheld.go`). Beyond half, the honest holders suffice for the repair to spread it.
The exception is off if it would cover over half of the lanes, so that a slow network gets no duplicates. **Cost:** one count of holders for each chain and tick of a stall.
**Test:** `TestFaultyBatcherCannotKeepAPaymentUnpackedInAnOutage`.

## Reads at 503: open

A batch that only one validator holds stays open there, so that validator cannot tell that its accounts are current until the checkpoint. It could skip a batch that alpha members had not locked.
That was not built: the same open entries cover the payments that only a checkpoint makes final, so it changes the argument for current reads, and divided votes on a double spend would still hold the account.
Expected failure: `TestBatchThatOnlyTheReaderHoldsDelaysNoRead`.

## Free payments replace a batcher: open

A proposal cannot tell a flooding batcher from payers who flood an honest lane. [lane-balance.md](lane-balance.md) has the options, and the cost of having no such rule. Expected failure: `TestFreePaymentsReplaceNoBatcher`.
