# KB2470: the burst of an honest batcher exceeds the limit of its receivers

**Found by** a model, in a simulated trace of [KB1904](kb1904-busy-payer-after-a-pause.md). No release has it. **Fixed.**

**Symptom.** After a partition, one batcher sealed 6,650 payments of a backlog in 300 ms. Its later batches then reached almost no validator, and its lane settled nothing for 3.5 s.

**Cause.** A lane whose entries are all recent has unlimited credits, but receivers reject the broadcasts of a lane with over 12 full batches of unsettled entries. Repair fetches only what the sample holds, so the gap lasted until the next epoch.

**Fix.** A batcher stays one full batch below that limit (`countOwnCredits` in `fastpath/window.go`). The same seed then drained its backlog without a gap. It was not reproduced on processes, whose links had no delay.

**Test.** `TestBurstOfAPromptLaneStaysBelowTheLimitOfItsReceivers`.
