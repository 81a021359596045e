# KB1413: a restore stalled if the archive's validator had moved

**Found** by a model tester on real processes. After the loss of all data directories, the others stayed at checkpoint 0.

**Cause.** They knew only its address in the genesis, and answered its handshakes there.

**Fix.** That of [KB1412](kb1412-lost-hosts.md): they also answer at the source. It has no further cost.

**Test.** `TestReplacementIsReachedUntilTheConfiguredAddressAnswers`, in which the peer restarts without any hint.
