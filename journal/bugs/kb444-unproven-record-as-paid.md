# KB444: a verifying wallet reports an unproven record as paid

**Found** by a model tester, on five validator processes. The repeated `payment send` exited with 0 and the status `final`, while three honest gateways knew no payment and the balance was unchanged. 583932b submitted the payment and verified it.

**Cause.** `describeRecord` falls back to the record whenever the observation has no outcome, which [KB294](kb294-version-1-outcomes.md) needs only for a forgotten one. `Send` and `FindPaid` set `IsRepeatVerified` for any record.

**Fixed.** A verifying wallet acts only on verified outcomes. That also covers an unverified refusal, after which it had signed the request again. A forgotten outcome in a file of version 1 is still returned, marked as unverified. See [the options](../wallet-state-machine.md#findings-of-the-independent-check).

**Tests:** `TestVerifyingWalletReportsNoUnprovenRecordAsPaid`.
