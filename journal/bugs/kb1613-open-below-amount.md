# KB1613: `open --amount 20` succeeded with 13.00

**Found** by a model tester, on five validator processes, right after a release and the expiry of a voucher of 7.00.

**Cause.** The deposit was computed from the available amount, which stops at 0, and was not checked afterwards.

**Fix.** The deposit covers the uncaptured vouchers too, and the loop of [KB1604](kb1604-late-release.md) ends only with the amount.

**Test:** `TestOpenMakesTheAmountAvailableRightAfterARelease`.
