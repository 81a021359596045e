# KB1860: the 401 of a lagging archive ends a follower with a valid key

**Found by** a model tester, on real processes, as a regression of [KB1522](kb1522-denial-behind-an-outage.md). One archive was cut off before a replacement of the key. When the other one stopped, the follower with the new key exited with 401.

**Cause.** Only a later success refuted a denial, and a follower asks no other archive while the first delivers.

**Fix.** In both SDKs, the 401 of an archive whose coverage ends before the follower's checkpoint is a temporary failure. An archive that has applied a revocation is past every checkpoint that the revoked key has read, so its denial still ends the follower.

**Cost.** While only lagging archives answer, a follower with an ended access reports the failures and keeps trying.
A denial still counts if the follower's own checkpoint also precedes the replacement and no archive delivers, or if a faulty archive claims the coverage.

**Tests.** `TestDenialOfALaggingArchiveEndsNoFollower`, and `history.test.js`.
