# KB1873: a resumed key command missed a second successor

**Found** by a model that read R26 for [KB1872](kb1872-rotation-after-a-handover.md). It was shown only on the fake ledger, which checks no authority.

**Cause.** A recovery account can name two successors within two epochs. If they are in different checkpoints, the first one has the authority for one epoch. Its rotation in that epoch applies, and the second successor can replace that key without any payment of the first.
A resumed call of the first then reported success, and so did a resumed `set-recovery-key` for the first successor.

**Invariant: a resumed call succeeds only if no account can have replaced its record.** No proof shows that a record is the latest, but two facts exclude a second successor. Both SDKs check them.

| Fact | Evidence |
|---|---|
| The payer has made no other payment, now also for a handover | Its receipt and its proven account |
| The record that names the payer precedes the payment by three checkpoints. The predecessor could name another only in the next one, which R26 has then applied | The record's index is below the account count of that certified header |

A first recovery account has no such record. Its absence needs the reports of enough gateways to include an honest one.

**Cost.** One account proof and one header for a resumed call. A resumed handover fails with "already recorded" if the recovery account has made any other payment.

**Tests.** `TestRepeatedReplacementFailsAfterAHandoverByThePredecessor`, which now creates the payer's record, `TestRepeatedReplacementOfAnEstablishedSuccessorSucceeds`, `TestRepeatedHandoverSucceedsOnlyWithoutASecondSuccessor` and `key_records.test.js`.
