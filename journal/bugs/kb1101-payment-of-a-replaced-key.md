# KB1101: a payment of a replaced key is refused only after its expiry

**Open. Found by** a model in a review of [key replacement](../key-replacement.md#a-payment-of-the-old-key).

**Cause.** A payment ID omits the signer, so the new key can still sign that payment. Until it expires, `pending` is thus its true outcome by submission, cancellation and lookup. An earlier refusal needs a void, which spends a coin of the payer.

**Attempt, not kept.** Batches accepted the payee's void of a payment that the account's first key had signed. Among five replicas, the shop's cancellation then got its refusal in 10 of 10 trials.
But each also refused a funded payment of the new key, with `conflict`. A thief with the old key can be such a payee, and so could block the account's exact payments for ever, against R26.

**Left to try.** A void that records the payment's ID and spends no coin. No entry works that way yet.

**Test.** `TestPaymentOfAReplacedKeyGetsARefusal` is expected to fail.
