# KB2403: an archive never proved the refusal of an old cancelled purchase

**Found by** a model tester, on real processes without a fault. A ranged payment was cancelled, and submitted to an archive after the validators had pruned its epochs. The command exited with 5 after its whole timeout.

**Cause.** The proof of [KB492](kb492-old-unpaid-request.md) shows that no spend of the payable epochs has the request. The void has it, so the gateway sent nothing.

**Fix.** If one of those spends is the request's void, the archive sends only its proof. Attestors already derive the refusal from that. The limits of KB492 still apply to the search.

**Test.** `TestArchiveProvesThatAnOldPurchaseWasCancelled`, with two signatures of one request.
