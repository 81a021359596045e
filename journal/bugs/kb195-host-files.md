# KB195: certificates, byte order marks and a run as root

**Found by** a model tester, on a validator process.

| Symptom | Cause | Fix |
|---|---|---|
| `healthy` with an expired TLS certificate | Nothing read its dates | The diagnosis `certificate_expired` |
| With TLS, `node status` needed the private key | It loaded the key pair | It reads only the certificate |
| A byte order mark in the configuration, the genesis, the key or a PEM file refused the start | Only descriptors and CSV files were decoded | `inputfile.DecodeText` |
| After one run as root, the service user got `archive_failed` | Root owned the new files | They get the owner of their directory, as in the data directory |

**Tests.** `TestNodeReadsFilesWithAByteOrderMarkAndReportsAnExpiredCertificate` and `TestRootLeavesTheArchiveToTheOwnerOfItsDirectory`.
The certificates of `TestNodeStatusBetweenARenewalAndItsReload` had no expiry date, and now have one.

A model reviewer added the operator token with a byte order mark, which is now read too. The reviewer also noted that the diagnosis missed an expired intermediate certificate, and a certificate that is not yet valid.
It now covers both (`TestDiagnosisCoversTheValidityOfTheCertificateAndItsIssuer`). It ignores certificates above the direct issuer, because chains often keep an expired cross-signature that clients do not need.
