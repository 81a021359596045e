# KB443: a distant last epoch blocks all exact payments

**Found** by a model tester, on five validator processes. After `payment send` or `payment sign` with `last_epoch=99999999`, and after the expiry, `wallet cancel` exited with 4, `wallet discard` with 1, and an exact purchase with `earlier_payment_pending`. A ranged purchase took 2.2 s.

**Cause.** The wallet does not bound the last epoch. Validators accept no void of it, and attest no refusal before that epoch.

**Fixed.** A payment that cannot take a coin reserves none and blocks nothing. A current certified checkpoint shows that, and the file stores it. See [the options](../wallet-state-machine.md#findings-of-the-independent-check).

**Tests:** `TestDistantLastEpochBlocksNoExactPayment`.
