# A restore from an archive loses two epochs

**Open. Found by** a model, in an audit.

**Cause.** A payment is final before its checkpoint, and an archive holds only checkpoints. The [safety argument](../../docs/safety.md#restores-from-an-archive) says why no other data remains.

A void is lost in the same way, so a payment that was refused as cancelled can become final until it expires.

**For the lost payments, no fix is possible** that lets the network run with one stopped validator. Let the host of the archive be cut off, or let there be no archive. A payment must then become final without it.
If all data directories with that payment are then lost, the remaining data equals that of a run without the payment. The same holds for a backup of an archive, for a void, and for a reserve's top-up or capture.

**Failed attempt for the refused payment.** After a restore, the gateways declined each payment that can predate it: one without `last_epoch`, or with one within 258 epochs. The cancelled payment then stayed unpaid.
But so did a lost final payment that its payer repeated, as the procedure says, and a new payment without `last_epoch`. The restored validators have the same data for all three, and the last kind has no maximum lifetime. The change was discarded.

**Failed attempt for the denied rider.** The depot denied no rider whose balance and journaled captures were together below the endorsed amount. That cleared the rider whose top-up was lost.
It also cleared one who had overdrawn the reserve at a depot with another journal, which would end the bound on that fraud. The second depot has the same inputs in both runs. The change was discarded.

**Tests.** `TestLostPaymentIsFinalAgainWhenItIsRepeatedAfterARestore` and `TestOverdraftAtASecondDepotDeniesTheRider` fail with those attempts.
`TestRestoreKeepsAFinalPaymentWithoutACheckpoint`, `TestRestoreKeepsACancellationWithoutACheckpoint` and `TestLostTopUpDeniesNoRider` are expected to fail.
