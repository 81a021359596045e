# KB1754: a refund that starts with a slow clock can never be paid

**Found** by a model as a tester. A refund began without a connection and with a clock 40 days slow. Its ID then stayed unknown, and its amount reserved, although the wallet had verified its refusal.

**Cause.** A refund that was older than the retention was rejected by its age alone.

**Fix. Invariant: a refund is unknown only if the wallet has no record of its payment.** With a record, a repeated call ends like `Send`.

**Tests.** `TestRefundWhosePaymentIsInTheFileEndsAfterAnyDelay`. `TestRefundFromBeforeTheRetentionIsNotSignedAgain` now lets the index drop the payment, and also checks the debit.
