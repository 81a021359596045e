# KB2323: the earlier `checkpoint verify` calls an intact image damaged

**Found by** a model tester, in one run. After the activation of wire version 10, `checkpoint verify` of dce93572 exited with 5.

**Cause.** The upgrade steps named only the programs that run `voltra validator`, although an image holds the governance state too.

**Fix.** The step names that command. A released binary cannot be changed, so there is no test.
