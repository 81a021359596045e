# KB11: a void can refuse another payment than its target (partly open)

**Found by** a model, in a review of the design.

No money moves in either case, and the shop gets a verified refusal.

**A void of an unfunded rival refuses a funded payment (open),** because it spends their coin. For an exact rival whose void precedes the funded entry, no fix is possible. A validator that has not seen the funded payment cannot tell this run from one without it,
in which it must vote. And the void must spend the coin: released wallets then sign the next sequence number, and released clients take the void's receipt as the refusal of every payment of that coin.
That does not cover a ranged rival, whose void settles a request (`TestVoidOfAnUnfundedRangedRivalRefusesNoFundedPayment`, expected to fail).

For that rival, a prototype gave no vote to a void without a proof. Among five replicas in virtual time, the funded payment was then final, but after 15.65 s, and an unfunded purchase was refused after 205 s, at its last epoch, instead of 0.4 s.
That breaks the promised 5 s for the most common refusal, so it was not kept. A void with a proof would still take the coin.
A void that spends no coin was rejected by argument. Only the order of a payer's coins keeps a void and its target from both becoming final, so it must still occupy one until its checkpoint, and holds up the payer's next payment for that time.
Released clients take its receipt as the refusal of each exact payment of that coin, which could now become final. And released verifiers reject a statement with two debits of one sequence number.

One attempt was built: a validator opposes a void without a proof while it holds an entry of a payable rival. The table counts the funded payments that became final, of 20 each, with five replicas in virtual time and a tick of 50 ms.

| The void follows the funded payment after | 0, 20 or 40 ms | 60, 80 or 100 ms | 150 or 200 ms |
|---|---|---|---|
| Through an honest gateway, with or without the attempt | 20 | 20 | 20 |
| From a faulty batcher | 0 | 0 | 20 |
| The same, with the attempt | 0 | 20 | 20 |

It was not kept. It changes R14, and a faulty batcher that sends its void two ticks earlier loses nothing. Expected failure: `TestVoidOfAnUnfundedRivalRefusesNoFundedPayment`.

**A used secret cancelled later payments with its reference,** because the proof was the secret itself and named no payment.
The reference is now the hash of a public key, which signs each void (`reference_key`). Tests: `TestUsedSecretCancelsNoLaterPayment`, `TestSecretOfAnEarlierReleaseKeepsItsReference`.

| Option | Why not |
|---|---|
| Gateways remember used secrets | A faulty batcher needs no gateway, and a shop could not cancel a second payment of its request |
| Every secret derives a key | A till that stores only secrets would compute other references for its existing sales. So a prefix marks the new secrets, which leaves 192 random bits |

A secret without the prefix kept the flaw, until it could cancel nothing (see the successors). Once it is public, nothing else helps: the shop and an observer then know the same, so validators cannot accept the shop's cancellation of a later payment and reject the observer's.
Released clients publish it. A new client could avoid that only with a zero-knowledge proof of a SHA-256 preimage, which was not built; a new secret has the same effect.

**Cost.** Earlier commands and SDKs cannot cancel with a new secret.

**Successors.** `TestOnlyAStoredVoidCanHoldItsSecret` replaces `TestSecretOfAnEarlierReleaseKeepsItsReference`. Such a secret now cancels nothing, and its reference must stay valid only in a stored void.
