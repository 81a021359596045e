# KB139: `node status` failed between a TLS renewal and the reload

**Found by** a model tester, on a validator process. The command called a healthy validator `unreachable`.

**Cause.** It accepted only the certificate that is in the configured file now.

**Fix.** It also accepts one that shares a name with that, and prints that a reload is due. The answer's network and index are still [checked](kb89-wrong-side-in-diagnosis.md).

**Cost.** A process that holds the validator's port can fake a status, with that warning, as it can without TLS.

**Test.** `TestNodeStatusBetweenARenewalAndItsReload` in `cmd/voltra`.
