# KB446: a kept payment hides the payment of another file

**Found** by a model tester, on five validator processes. With honest gateways, 8 s after the first payment, a request of 50.00 was paid again. 583932b returned the first payment, and a deleted test required that ([KB219](kb219-pending-payment-hides-coin.md)).

**Cause.** `isObservationDue` is false for `Sign`, so the kept payment explains the coin, although every gateway can prove its refusal.

**Fixed.** Before an exact payment with a reference, the wallet asks for the outcome of each kept payment whose coin a gateway reports as spent. See [the options](../wallet-state-machine.md#findings-of-the-independent-check).

**Tests:** `TestKeptPaymentHidesNoPaymentOfAnotherFile`.
