# KB20: liars can order memory, disk writes and traffic

**Found by** models that reviewed the code; see [the review](safety-review.md) and [the catch-up](catch-up.md).

**Symptom.** Faulty validators can draw 8 MiB/s of image chunks from each validator without end, make a leader of 2,000 hold 164 MB of reports, delay a catch-up, and put funded rivals into honest lanes.

**Cause.** Each limit is set by what an honest peer can need, and a validator cannot tell who needs it.

**Still open.** No fix was implemented. A quota of one copy of an image per peer would pass the test, but 400 liars would still fill the rate with any image above 5 MiB.
Fixed providers, as for bundles, would bound it, and would slow every honest download.

**Tests.** `TestPeerCannotDrawAnImageWithoutEnd` in `internal/statesync` is expected to fail. The other costs have no such test.
