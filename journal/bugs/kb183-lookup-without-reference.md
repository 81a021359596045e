# KB183: a lookup with a sale but no reference said "unknown"

**Found** by a model tester. `payment lookup ID --payee --amount` exited 4 for a final payment without a reference, and so advised a repetition that could never succeed.

**Cause.** An ID shows no payee or amount, so the command finds the payment by its sale, and validators index no zero reference.

**Fix.** It is a usage error, exit code 2, as at 78884e1, which had no such flags. The message names `receipt fetch`, which checks a signed payment against any sale.

**Cost.** None.

**Tests.** `TestExitCodeStatesTheOutcomeOfTheSale`, which gets exit code 4 without the fix.
