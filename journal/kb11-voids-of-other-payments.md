# KB11: a void can refuse another payment than its target (partly open)

**Found by** a model, in a review of the design.

No money moves in either case, and the shop gets a verified refusal.

**A void of an unfunded rival refuses a funded payment,** because it spends their coin. Honest batchers pack no such void while the funded payment has an entry. A validator that has not seen that payment cannot tell this run from one without it,
in which it must vote. So a fix needs a refusal that spends no coin, and with it a record for each refused payment in the snapshot, which anyone could fill; see [voids.md](voids.md#refusals-that-wait-for-the-expiry).
Expected failure: `TestVoidOfAnUnfundedRivalRefusesNoFundedPayment`.

**A used secret cancelled later payments with its reference,** because the proof was the secret itself and named no payment.
The reference is now the hash of a public key, which signs each void (`reference_key`). Tests: `TestUsedSecretCancelsNoLaterPayment`, `TestSecretOfAnEarlierReleaseKeepsItsReference`.

| Option | Why not |
|---|---|
| Gateways remember used secrets | A faulty batcher needs no gateway, and a shop could not cancel a second payment of its request |
| Every secret derives a key | A till that stores only secrets would compute other references for its existing sales. So a prefix marks the new secrets, which leaves 192 random bits |

A secret without the prefix keeps the flaw, because the only proof for its reference is the preimage.
