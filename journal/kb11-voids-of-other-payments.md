# KB11: a void can refuse another payment than its target (open)

**Found by** a model, in a review of the design.

No money moves in either case, and the shop gets a verified refusal. Both were examined on paper only.

**A void of an unfunded rival refuses a funded payment,** because it spends their coin. Honest batchers pack no such void while the funded payment has an entry. A validator that has not seen that payment cannot tell this run from one without it,
in which it must vote. So a fix needs a refusal that spends no coin, and with it a record for each refused payment in the snapshot, which anyone could fill; see [voids.md](voids.md#refusals-that-wait-for-the-expiry).
Expected failure: `TestVoidOfAnUnfundedRivalRefusesNoFundedPayment`.

**A used secret cancels later payments with its reference,** because the proof is the secret itself and names no payment.

| Option | Why not |
|---|---|
| Gateways remember used secrets | A faulty batcher needs no gateway, and a shop could not cancel a second payment of its request |
| The reference is the hash of a public key, which signs each void | Sound, and the design to build. It needs a fifth authority with a proof of 96 bytes in batches, checkpoints and both SDKs. References of released tills would keep the flaw |

Expected failure: `TestUsedSecretCancelsNoLaterPayment`.
