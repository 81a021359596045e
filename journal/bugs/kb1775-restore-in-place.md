# A backup that is restored in place needs no checksum

**Found by** a model, as the tester of the fix of [KB1](kb01-old-images.md). A backup of a running validator was restored over its directory. The vouch took it for the original, and with all five validators, 20 of 20 payments were lost.

**Cause.** The vouch compared only the seal's inode and birth time, which such a restore keeps. That was meant to spare a directory whose owner had changed after a crash.

**Fix.** It applies the whole check of a start. The cost is that such a directory now needs `--accept-lost-votes`.

**Test.** `TestBackupOfARunningValidatorOverItsFilesIsAnUnverifiedCopy`.
