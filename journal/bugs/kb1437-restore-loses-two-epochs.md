# A restore from an archive loses two epochs

**Open. Found by** a model, in an audit.

**Cause.** A payment is final before its checkpoint, and an archive holds only checkpoints. The [safety argument](../../docs/safety.md#restores-from-an-archive) says why no other data remains.

A void is lost in the same way, so a payment that was refused as cancelled can become final until it expires.

**Left to try.** None of these was built, so this is a trade-off and no proof that a fix is impossible.

- The lost payments: store each one in an archive before it is reported as final.
- The refused payment that becomes final: a restore could exclude each payment that can predate it, until that expires.
- The denied rider: the depot could compare the endorsed balance with the ledger.

**Tests.** `TestRestoreKeepsAFinalPaymentWithoutACheckpoint` and `TestRestoreKeepsACancellationWithoutACheckpoint` are expected to fail.
