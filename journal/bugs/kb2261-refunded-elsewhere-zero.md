# KB2261: `--refunded-elsewhere 0.00` was a usage error

**Found** by a model tester, on real processes. A shop whose account had a payment of another wallet file could not state that nothing of a sale was refunded, and so could not refund it in full.

**Cause.** The flag used the parser of payment amounts, which rejects 0.

**Fix.** That parser returns `payment.ErrZeroAmount` for a valid zero, and the flag accepts it.

**Test:** the end of `checkRefundAfterKeyReplacement`, which gets exit code 2 without the fix.
