# KB26: refusals that wait for the expiry, and small balances under overload (open)

**Found by** a model, in a review of the design.

Both were examined on paper only.

**A cancellation waits** behind an unspent sequence number, or without an account, because the snapshot has nothing that could record it. Each fix changes the snapshot format;
[voids.md](voids.md#refusals-that-wait-for-the-expiry) has the options. Expected failure: `TestCancellationDoesNotWaitForTheExpiry`.

**A small balance gets 429** for as long as payers of a higher priority fill the lanes. A share for low priorities was rejected: payments and accounts are free, so a spammer would fill that share with small wallets,
and splitting a balance would gain admission. The cases in which the lanes were not full are fixed; see [KB64](kb64-false-overload.md), [KB60](kb60-void-behind-blocked-payments.md) and [KB67](kb67-free-voids.md).
Expected failure: `TestSmallBalanceIsAdmittedDuringASurgeOfRicherPayers`.
