# KB1533: SIGHUP ends the refund service, and it reads a TLS file of any size

**Found** by two models as testers.

**Cause.** The service loaded its certificate once, with `tls.LoadX509KeyPair`, and handled no SIGHUP.

**Fix.** It reads the files as a validator does, with the same limit and checks, and reloads them on SIGHUP. A failed reload keeps the previous certificate.

**Test.** `TestRetailCommands/certificate_of_the_refund_service`.
