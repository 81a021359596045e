# KB444: a verifying wallet reports an unproven record as paid

**Found** by a model tester, on five validator processes. The repeated `payment send` exited with 0 and the status `final`, while three honest gateways knew no payment and the balance was unchanged. 583932b submitted the payment and verified it.

**Cause.** `describeRecord` falls back to the record whenever the observation has no outcome, which [KB294](kb294-version-1-outcomes.md) needs only for a forgotten one. `Send` and `FindPaid` set `IsRepeatVerified` for any record.

**Proposed fix, not built.** Submit an unverified final payment again. Fall back to its record only if a certified account shows its coin as spent, and never mark that repeat as verified.

**Expected to fail:** `TestVerifyingWalletReportsNoUnprovenRecordAsPaid`.
