# KB1406: a corrected `rotate-key` left the new validator isolated

**Found** by two model testers on real processes. The second request gave the same key another peer ID, and the validator kept the first, also after a restart.

**Cause.** The stored peer ID was never questioned, and the data directory was bound to it.

**Fix.** A candidate that the members do not answer [asks its join URLs for its peer ID](kb1402-false-join-url.md). A data directory records its key at each start, and then opens under any peer ID of that key. Its layout is unchanged.

**Cost.** The validator restarts within its process. If such a directory later loses its `metadata` file, its logs count as damaged, and it downloads them again.

**Tests.** `TestNewcomerReplacesAFalsePeerID`, `TestDirectoryFollowsItsKeyToAnotherPeerID`.
