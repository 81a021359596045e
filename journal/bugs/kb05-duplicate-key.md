# KB5: one key votes in two processes

**Found** by a model tester. In a partition, the operators of four of ten validators started standbys on block replicas, on the side of the other three. Two rivals became final, and the chain forked.

**Cause.** Each side has seven keys, which is a quorum.

**Still open, and no fix is possible.** In run A, the seven lose power, and four of them start again on the same disks, connected to the three. That quorum has intact disks and must resume.
In run B, the seven run on behind a partition, and the four standbys start on replicas from the same moment. The second side has the same disks and messages in both runs.
The first side of B cannot tell it from a crash of the three, which it must survive. So both sides go on.

| Option | Result |
|---|---|
| A lock on the host | No effect on another host |
| A start time in every reservation | It shows two starts only to a validator that hears both. The two quorums share only the duplicated keys |
| A lease that the first process must renew | It renews it with its own side's quorum |

**Detection.** When the partition ends, the side that is behind stops with the evidence, as in [KB1](kb01-old-images.md).

**Tests.** `TestForkedChainStopsValidatorsWithEvidence`. `TestStandbysInPartitionFinalizeNoRival` is expected to fail.

**With a register.** A [fencing register](../fencing-register.md) closes this for the validators that have one. The bug stays open for the others.
