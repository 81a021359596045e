# KB271: a TLS chain loaded without an intermediate certificate in another format

**Found by** a model tester, on a validator process. The intermediate certificate was appended as DER, PKCS #7 or UTF-16, followed other bytes on its first line, or lacked that line.
The reload succeeded, and clients rejected the validator.

**Cause.** `tls.X509KeyPair` skips everything but valid blocks of type `CERTIFICATE`. The fix of [KB222](kb222-partial-certificate-chain.md) counted only the lines that start such a block.

**Fix.** A chain fails to load, with the line number, if it has binary data, a PEM boundary or a base64 certificate outside its blocks. Keys, parameters, requests, revocation lists, text and blocks that are commented out remain valid.

A model reviewer found that the first version also refused text such as `CN=PAY-FRONT-END`, some parameters and an indented key, and skipped an escaped or twice encoded certificate. A second one found that it refused a boundary in a comment, and loaded a zeroed certificate. Those are fixed.

**Cost.** A chain in which the skipped certificate was unneeded used to work, and now refuses the start.

**Test.** `TestChainWithASkippedCertificateIsRefused`.
