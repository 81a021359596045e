# KB38: up to 8 validators, a batcher that forks is never banned

**Found** by a model tester. One faulty validator of five forked its lane in every epoch and kept it. The validator that got the fork served few account reads.

**Cause.** A checkpoint banned a batcher only while a validator without a lane remained, and up to 8 validators each has one.

**Fix.** A checkpoint bans up to f batchers in any case. One without a replacement stays in the schedule, and validators accept no batch of its lane, which gateways avoid like that of a stopped batcher.
A second lane for an honest batcher was not built, because a validator seals and paces only one.

**Cost.** A flag in the version of a proposal, so that stored checkpoints replay to their certified roots. The network has one lane less for each such ban. Below 5 validators f is 0, and nobody is banned.

**Tests.** `TestForkingBatcherWithoutReplacementLosesItsLane` (5 and 8 validators) and `TestBanWithoutReplacementNeedsClosesLanes`.
