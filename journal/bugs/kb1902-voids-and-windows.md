# KB1902: voids bypass the window of a lane

**Found by** a model tester, by reading the [windows](kb23-congested-large-network.md#the-windows). No run showed it.

**Cause.** A batcher sealed voids without credits, although they counted as unsettled entries, so they could displace all payments. A batch of voids can also join the closing epoch late. Its checkpoint then counted all earlier batches of the open epoch as settled.

**Fix.** A lane without credits takes one batch of voids at a time, so that payments cannot delay a cancellation either. A batch overtakes only those of its own epoch and of earlier ones.

**Tests.** `TestFullWindowTakesOneBatchOfVoids`, `TestLateBatchOfAnAppliedEpochSettlesNoneOfTheOpenEpoch`.
