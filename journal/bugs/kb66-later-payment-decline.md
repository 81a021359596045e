# KB66: a later payment caused a decline

**Found by** several model testers, on validator processes.

**Symptom.** With a balance of 10.00 and sequence number 2 pending for 9.00, number 1 for 2.00 got 422 `insufficient_funds`.

**Cause.** The gateway kept one sum of a payer's pending amounts, with later payments and all rivals.

**Fix.** `gateway/reservations.go` keeps the amounts by sequence number, and sums those before the payment. A coin counts once, with its lowest amount. The sums are cached, because each held payment asks in every tick. They saturate, because they can now exceed the balance.

**Cost.** 24 bytes for each pending payment, and one allocation for each payer with any.

**Tests.** `TestOnlyEarlierCoinsReserveFunds`, `TestReservationsMatchANaiveSum`.
