# KB2001: a vouch skips a stale survivor that stops

**Found** by a model tester, on real processes. Four of five disks were lost, and the fifth was a complete copy. Its validator was killed within 4 s of the vouched starts. The others went on 10 s later, and 20 of 20 final payments were lost, although no vouch had `--skip-offline`.

**Cause.** The answer of a stale validator without a veto expired after 10 s. The fix of [KB1](kb01-old-images.md) had made only the wait for a first answer depend on that flag.

**Fix.** Without `--skip-offline`, no answer expires. The diagnosis names the flag.

**Cost.** If such a survivor is lost for good, the operators vouch again with that flag.

**Test.** `TestRecoveryAwaitsAStaleSurvivorThatStopsBeforeItsVeto`.
