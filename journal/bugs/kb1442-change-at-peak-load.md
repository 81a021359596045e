# A change of the seats pauses payments at peak load

**Open. Found by** a model, in an audit of [the measurements](../membership.md).

**Cause.** Such a change drains both live epochs.

**Failed attempts.** Three builds shortened the drain. These are the worst window's p99 in the test's network, where 1.7 s would pass:

| Build | Seeds 1, 2 and 3, in s |
|---|---|
| Unchanged | 2.8, 4.3, 2.5 |
| The boundary's epoch is frozen without time to settle | 2.7, 4.0, 2.5 |
| The batchers stop one tick before that, instead of three | 2.8, 4.6, 2.5 |
| The last two epochs have the shortest grace period, so their checkpoints are small | 3.7, 2.3, 2.3 |

None was kept. Each still waits for one whole checkpoint, and then works off that time's payments on busy links.
Only votes that continue across the boundary would end the pause. A handover does that for keys, but [overlapping sets of seats](../membership.md) miss the vote threshold of R8.

**Test.** `TestAdmissionKeepsTheLatencyOnBusyLinks`, an expected failure with 10 simulated validators.
