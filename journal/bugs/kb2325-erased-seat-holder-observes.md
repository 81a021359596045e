# KB2325: an erased seat holder reported `observing`

**Found by** a model tester, by reading. If all its join URLs had left before its admission, `node status` exited with 0, which silences the alerts. **Fixed.**

**Cause.** An answer without its key counted as proof that the key was not admitted yet (KB1434), however old that validator's state was.

**Fix.** While it waits, it also reads the status of its join URLs. If none has applied a checkpoint for 20 s, it reports `joining`, and asks for the URL of a member.

**Limit.** A join URL that hides `/v1/status` counts for nothing, and one that has just restarted counts as current for 20 s. A newcomer also reports `joining` while the network is halted.

**Test.** `TestValidatorWithOnlyStalledJoinURLsIsNotObserving`.
