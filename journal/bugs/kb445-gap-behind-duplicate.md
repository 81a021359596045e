# KB445: an exact payment waits behind a duplicate

**Found** by a model tester, on five validator processes. A second phone sent a paid request and an exact payment at once. The latter was unknown after 10 s.

**Cause.** The wallet reserves a coin for the ranged payment, a duplicate spends none, and `recordOutcome` does not fill the gap.

**Fixed.** Each reserved coin that turns out free gets a filler. See [the options](../wallet-state-machine.md#findings-of-the-independent-check).

**Tests:** `TestExactPaymentDoesNotWaitBehindADuplicate`.
