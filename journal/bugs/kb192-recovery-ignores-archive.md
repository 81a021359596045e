# KB192: a recovery replaced archived checkpoints

**Found by** a model tester, on five validator processes. Four data directories were lost, the fifth was at checkpoint 3, and a running archive had 13.
Every status showed 3. After the steps for stale disks, a rival of an archived payment became final.

**Cause.** Approvals and the diagnosis knew only the data directory.

**First fix.** A validator whose archive was at least two checkpoints ahead withheld its approval, with the diagnosis `archive_ahead`. One checkpoint did not count,
because a leader can archive a certificate that nobody else has seen, and the survivors then form it again. A model reviewer showed on processes that such a checkpoint could be replaced.
The archive had no bundles, so it could only block: the operators had to set it aside, and its later payments were lost.

**Fix.** The invariant is that no recovery forms a checkpoint that a running archive holds, and that the archive supplies it instead. [archive-restore.md](../archive-restore.md) has the design and the tests.
