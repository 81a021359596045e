# KB222: a TLS chain loaded without its intermediate certificate

**Found by** a model tester, on validator processes. The second block of the chain was truncated, or followed a byte order mark. The reload succeeded, terminals rejected the validator, and it stayed `healthy`.
The case of the byte order mark was a regression of the fix of [KB195](kb195-host-files.md).

**Cause.** `tls.X509KeyPair` skips a block that it cannot parse.

**Fix.** Every byte order mark is removed. A chain with a malformed block fails to load, so a reload keeps the previous one, and a start is refused.
A model reviewer added a block with a missing line or dash, a `TRUSTED CERTIFICATE`, and the byte order marks for `node status`.

**Cost.** A chain whose malformed block was an unneeded root used to work, and now refuses the start.

**Test.** `TestChainIsLoadedWholeOrNotAtAll`.
