# KB193: emptied validators downloaded the discarded history

**Found by** a model tester, on five validator processes. Four operators did step 3 for conflicting checkpoints one after another. The discarded history survived, and the kept validator stopped again.

**Cause.** The step did not say that all stop first. An empty validator cannot know which history the operators keep.

**Fix.** The [step](../../docs/reference/recovery.md#conflicting-checkpoints) now says so. The program is unchanged.

**Test.** `TestKeptHistoryResumesWithoutItsEvidence` has that order.
