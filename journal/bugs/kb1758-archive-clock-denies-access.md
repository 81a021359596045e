# KB1758: an archive with a wrong clock denies every request

**Found by** a model tester, on real processes. Its clock was 6 minutes slow, and `statement list` was told to check the right clock of its device.

**Cause.** The archive compared the expiry of a signature with its wall clock.

**Fix.** It subtracts its measured offset from the checkpoints. A signature also passes by the uncorrected clock, because the offset outlasts a correction while no checkpoint forms. A grant expires by the corrected one.

**Limit.** After a start, the offset needs two checkpoints with the validator's own report.

**Test.** `TestArchiveWithAWrongClockAcceptsARightOne`.
