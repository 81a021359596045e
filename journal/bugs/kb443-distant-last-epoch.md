# KB443: a distant last epoch blocks all exact payments

**Found** by a model tester, on five validator processes. After `payment send` or `payment sign` with `last_epoch=99999999`, and after the expiry, `wallet cancel` exited with 4, `wallet discard` with 1, and an exact purchase with `earlier_payment_pending`. A ranged purchase took 2.2 s.

**Cause.** The wallet does not bound the last epoch. Validators accept no void of it, and attest no refusal before that epoch.

**Proposed fix, not built.** A payment whose last epoch is over 256 beyond a recent certified checkpoint can take no coin now, so it should neither reserve one nor block a purchase. With a connection, reject the request before signing.

**Expected to fail:** `TestDistantLastEpochBlocksNoExactPayment`.
