# KB1710: a pending payment of a replaced key blocks the new key

**Found** by a model while it fixed [KB1528](kb1528-refund-after-key-replacement.md). With the old key's wallet file, a purchase of the new key was unknown after 60 s.

**Cause.** The wallet resubmitted the old key's pending payment, which gateways decline, and left it its coin.

**Fix. Invariant: a replacement key submits no signature of an earlier key.** Its wallet cancels such a payment, and signs an exact request again if the caller repeats it. If the payment became final before the replacement, the cancellation shows that.

**Tests.** `TestRetailCommands/key_replacement`, and `TestReplacementKeyCancelsThePendingPaymentOfTheEarlierKey`, whose traces the TypeScript wallet replays.
