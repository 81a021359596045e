# KB1302: a deposit or a key record that did not apply blocked its repeat

**Found** by a model's [check of the clients](../check-of-the-clients.md).

**Cause.** A repeated call used the same reference, so the wallet returned the forgotten or cancelled payment for 31 days.

**Invariant: a payment that cannot apply any more blocks no later one.** A reserve file [records its deposit](kb1609-deposit-blocks-top-ups.md). The key commands take the next reference of a series once the earlier payment is refused, or once a checkpoint from its last epoch on lacks its effect.

**Tests:** `TestReserveIsOpenedAfterAForgottenDeposit`, `TestKeyIsReplacedAfterALostPayment`, and `key_records.test.js`.
