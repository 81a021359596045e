# KB130: an open wallet stayed offline

**Found** by a model tester. After a `Send` and a `Sign` in an outage, a wallet with `KeepSigned` sent no request, and its later sales had no outcome.

**Cause.** A failed account query was repeated only after an outcome, and an offline `Sign` has none.

**Fix.** Each purchase that starts over 250 ms after a failed query repeats it. Without a connection, that can cost it 2 s.

**Tests.** `TestOpenWalletSettlesEarlierPaymentsAfterAnOutage`.
