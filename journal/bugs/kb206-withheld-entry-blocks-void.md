# KB206: a withheld entry blocks a cancellation

**Found** by a model tester. In each epoch, a faulty batcher sent an entry of a funded payment only to the other batchers. With 30 and 40 validators, its cancellation stayed pending for the whole 40 s, and so did the wallet's next purchases.

**Cause.** A void waited for any live entry of its payable target. Too few validators held this one to decide or to spread it.

**Fix.** A void does not wait for an undecided entry in a lane with an old batch that at most half of the sample holds. **Cost:** if congestion delays a broadcast that much, a cancellation becomes a rival of its target instead of waiting.

**Tests.** `TestWithheldEntryDelaysNoCancellation`, and `TestWithheldVoidDelaysNoRefusal` for a withheld entry of the void itself, which delayed a refusal by up to 15.5 s with 130 validators.
