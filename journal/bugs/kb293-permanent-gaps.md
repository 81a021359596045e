# KB293: a permanent gap also affected the checkpoints around it

**Found by** a model tester, each part in 2 of 2 runs. **Fixed.** The invariant is that each past checkpoint is in exactly one range or gap, and in a range if a peer can prove it.

| Symptom | Cause | Fix |
|---|---|---|
| The checkpoint before a gap was in no range and no gap | Ranges and gaps came from two functions | One loop computes the gaps as the complement of the ranges |
| Its payments had no receipt, and a statement with it was refused | Its proof is the certificate of the gap's first checkpoint | The archive requests that certificate alone. A validator's history outlasts its bundles, and another archive can have it too |
| A new archive got nothing that another one holds between such a gap and its own start | Filling executes each checkpoint on the state before it | An archive serves the image of the first snapshot of each span, and the requester starts a span there |

Filling backwards, by undoing payments, would need no image. It was not built, because a snapshot has parts that cannot be undone, such as pruned records.

**Limits.** A liar can make an archive store one certified image for each image interval of a gap that nobody else can fill. Only archives supply such an image, so the bundles after a validator's older image are not used.

**Tests.** `TestEveryPastCheckpointIsInOneRangeOrGap` (1,000 random sets of spans) and `TestCertificateOfAPeerProvesTheCheckpointBeforeAGap` replace the expected failure `TestCheckpointBeforeAGapIsCoveredOrReported`.
`TestNewArchiveGetsTheCheckpointsAfterAPermanentGap` now also exports a statement. `TestGapsAreFilledFromLogsAndFromArchives` expects each gap to start one checkpoint earlier, which is the fix.
