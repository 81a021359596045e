# KB1101: a payment of a replaced key is refused only after its expiry

**Open. Found by** a model in a review of [key replacement](../key-replacement.md#a-payment-of-the-old-key).

**Cause.** A payment ID omits the signer, so the new key can still sign that payment. Until it expires, `pending` is thus its true outcome by submission, cancellation and lookup. An earlier refusal needs a void, which spends a coin of the payer.

**Attempt, not kept.** Batches accepted the payee's void of a payment that the account's first key had signed. Among five replicas, the shop's cancellation then got its refusal in 10 of 10 trials.
But each also refused a funded payment of the new key, with `conflict`. A thief with the old key can be such a payee, and so could block the account's exact payments for ever, against R26.

**A void that spends no coin** was rejected by argument, and not built. The snapshot would have to record the payment's ID until its expiry, which its signer chooses. The thief of the old key can sign any number of payments to itself and cancel each, at no cost and without any balance.
So the state would have no bound, which is [KB740](kb740-deposit-passed-on.md) again. A limit for each account lets the thief use it up before the shop. A record that the shop pays for is bounded, but costs it a deposit and needs its key, for an answer that the expiry gives for nothing.
A ranged payment already gets that answer within 256 epochs.

**Test.** `TestPaymentOfAReplacedKeyGetsARefusal` is expected to fail.
