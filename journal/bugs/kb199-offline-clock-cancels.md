# KB199: a wrong clock cancelled a held payment after an offline `Send`

**Found** by a model tester. `payment send --keep-signed` ran without a connection, with a clock 1 h ahead. The next command cancelled a payment that a shop held.

**Cause.** The rule of [KB103](kb103-held-payment-cancelled.md) used the device's clock if no gateway had answered, and the wallet stored the cancellation.

**Fix.** No payment counts as expired for that until a gateway has stated its time.

**Cost.** An offline `Send` reports an expired payment as held by a shop.

**Tests.** `TestOfflineSendCancelsNothingByADeviceClockThatIsAhead`.
