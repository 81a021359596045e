# KB292: the documented copy of a running archive could not be restored

**Found by** a model tester. In 6 of 6 runs with a flush during `rsync`, the restored archive was `archive_failed`; rsync had exited with 0 in three. Its 12 control copies opened.

**Cause.** The manual's advice to omit `checkpoint-count` ([KB80](kb80-unreported-gap.md)) implied that such a copy is consistent. Its `MANIFEST` can name tables that were not copied. The refusal is right.

**Fix.** The procedure now stops the validator or copies a snapshot of the file system. The program is unchanged and has no online backup, as at 78884e1, so there is no new test.

**Cost.** Without snapshots, a backup takes downtime.
