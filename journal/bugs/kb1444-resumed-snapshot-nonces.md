# A resumed memory snapshot repeats nonces

**Open. Found by** a model, in an audit.

**Cause.** A session's nonce is a counter in memory.

**Left to try.** No fix was built. New keys after a detected resume leave the packets before the detection. A cipher that tolerates a repeated nonce would close it.

**Test.** `TestResumedSnapshotRepeatsNoNonce` is expected to fail.
