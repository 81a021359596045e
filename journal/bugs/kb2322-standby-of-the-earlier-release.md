# KB2322: a standby of the earlier release stopped its seat

**Found by** a model tester, on real processes. After the activation of wire version 10, a standby with dce93572 fenced the voting process, and then exited with "install a later release". **Fixed.**

**Cause.** No upgrade step named standbys, and a start acquires the register before it can know the active wire version.

**Fix.** From the activation on, a process writes the register's value with version 2, which has the same fields. The earlier binary rejects that before it writes, so the first process keeps voting. Until the activation, the version stays 1, and such a standby can take over.
The upgrade steps now name standbys, which must still be upgraded to take over.

**Limit.** If that upgrade step is skipped, a standby that starts in the 8 checkpoints before the activation still fences its seat, and exits at the boundary (a second model tester, 2 of 2 runs).
The earlier binary's error advises `register reset`, which does not help. After `register init` or `reset`, the version is 1 until the next start.

**Test.** `TestRegisterRejectsTheEarlierReleaseFromTheActivationOn`.
