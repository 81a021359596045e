# KB192: a recovery replaced archived checkpoints

**Found by** a model tester, on five validator processes. Four data directories were lost, the fifth was at checkpoint 3, and a running archive had 13.
Every status showed 3. After the steps for stale disks, a rival of an archived payment became final.

**Cause.** Approvals and the diagnosis knew only the data directory.

**Fix.** A validator whose archive is at least two checkpoints ahead withholds its approval, and its vote if it is vouched for. Its diagnosis is `archive_ahead`.
One checkpoint does not count, because a leader can archive a certificate that nobody else has seen, and the survivors then form it again.

**Limit.** The archive does not restore those checkpoints: it has no signatures or batches, so no bundles. Without a data directory that has them, the operators export its statements and set it aside, and its later payments are lost.

**Cost.** A recovery with lost votes waits until each running archive has opened or failed.

**Tests.** `TestRecoveryDoesNotReplaceArchivedCheckpoints`, `TestDiagnosisNamesAnArchiveThatIsAheadOfAStalledNetwork`. `TestRecoveryDoesNotReplaceOneArchivedCheckpoint` is expected to fail; a model reviewer showed that case on processes.
