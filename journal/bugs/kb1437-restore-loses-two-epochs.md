# A restore from an archive loses two epochs

**Open. Found by** a model, in an audit.

**Cause.** A payment is final before its checkpoint, and an archive holds only checkpoints. The [safety argument](../../docs/safety.md#restores-from-an-archive) says why no other data remains.

A void is lost in the same way, so a payment that was refused as cancelled can become final until it expires.

**Left to try.** Nothing, short of storing each payment in an archive before it is reported as final.

**Tests.** `TestRestoreKeepsAFinalPaymentWithoutACheckpoint` and `TestRestoreKeepsACancellationWithoutACheckpoint` are expected to fail.
