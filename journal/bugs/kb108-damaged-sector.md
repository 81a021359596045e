# KB108: one damaged sector discards the rest of its segment

**Found by** a model tester, who zeroed 512 bytes of an old entry. In `log/` the disk became stale and lost three checkpoints. In `history/`, 100 of 100 payments of undamaged checkpoints lost their receipts.

**Cause.** The scan stopped at the first invalid frame header, because each header's checksum continues from the previous one, and the start discarded the rest.

**Fix.** The checkpoint log and the history search the synced part of the file for the next frame. It must have a later number and a valid payload checksum,
and its stored header checksum must seed the following frame, unless it ends at the synced end. The entries in between read as damaged. The format is unchanged.
The write-ahead log still keeps only its valid prefix, and a lost bundle that the replay needs still marks the disk stale.

**Cost.** The damage stays in the file, so each start warns until the segment is pruned. A single intact entry between two damaged headers is lost with them, and a damaged segment header still loses its segment.

**Tests.** `TestDamagedSectorsLoseOnlyTheirEntries`, `TestResumeNearDamageDiscardsEveryLaterEntry`.
