# KB1405: a key that was admitted again stayed isolated

**Found** by two model testers on real processes, with the manual's remedy for a lost operator key. `propose admit` first exited with 3 until some further change. Once admitted, the validator stayed `isolated`, on its own directory and on an empty one.

**Cause.** The ledger counted the key among the retired validators, which only the next change clears. The validator kept its peer ID from the genesis, although each admission assigns a new one.

**Fix.** From wire version 10 on, an admission takes the key from the retired validators. A validator's peer ID follows its latest configuration, then its own ledger, and [a join URL](kb1402-false-join-url.md) only while the members do not answer it. It [keeps its data directory](kb1406-corrected-rotation.md).

**Cost.** Until a network has activated version 10, such an admission still waits for a further change. A key replacement still cannot return to the key that the last change has retired.

**Tests.** `TestExpelledKeyIsAdmittedAgain`, `TestKeyThatTheLastChangeRemovedIsAdmittedFromWireVersion10On`.
