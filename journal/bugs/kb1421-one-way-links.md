# Links that fail in one direction stop the network

**Open. Found by** a model in an audit, and shown by another on real processes. With the links 0 to 1, 1 to 2 and 2 to 3 down, 5 validators stopped within 8 s, in 7 of 7 runs.

**Cause.** By reading, a validator opens an epoch only after a round trip with quorum - 1 others (R13), and validators 1 and 2 have one with only two. Votes and acks are never relayed.

**Left to try.** No fix was built. A relay of sealed packets through a third validator would cover every message, and the handshake. It needs a new frame, and a budget for each peer.

**Test.** `TestCheckpointsContinueWithThreeOneWayLinks` is expected to fail.
