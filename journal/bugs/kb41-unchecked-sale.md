# KB41: exit code 0 for a payment of another sale

**Found** by a model tester. `--request ""` and `payment cancel` both reported final for 0.01 to the payer's own account.

**Cause.** Commands took an empty value for an absent flag, and cancellations had no sale.

**Fix.** `cli.Execute` rejects empty flags and arguments for all commands. `payment cancel`, `payment lookup` and `receipt fetch` take the sale's flags, and the Go cancellations take a `Sale`. The secret file also holds its request, so the documented command line checks the sale unchanged.

**Cost.** A script can no longer pass an empty value to select a default. The `Sale` is optional in Go, so that released programs compile.

**Tests.** `TestEmptyFlagIsAUsageErrorInEveryCommand`, `TestExitCodeStatesTheOutcomeOfTheSale`.
