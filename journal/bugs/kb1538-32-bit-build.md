# KB1538: the Go SDK does not compile for 32-bit terminals

**Found by** a model auditor: `GOARCH=arm go build ./client` failed.

**Cause.** Three constants beyond 32 bits were passed as `int`. A shift in the tree of created accounts overflowed too, which the SDK's tests showed under `GOARCH=386`.

**Fix.** Those have explicit types.

**Test.** `.ci/run lint` builds the SDK for `arm`.
