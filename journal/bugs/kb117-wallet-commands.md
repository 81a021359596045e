# KB117: wrong answers of the wallet commands

**Found** by a model tester. `wallet cancel` exited 0 for a mistyped path, a repeated `payment send -o` exited 1, a payment signed for a shop blocked a `send` of its amount, and `receipt fetch` accepted a damaged signature. After a failed compaction, a paid request returned an error.

**Cause.** Each command handled its files separately. The compaction dropped sales from memory before it had stored them.

**Fix.** Commands that change pending payments need the wallet file. `payment send` accepts an existing output file while it holds a pending payment of its request, and guards only against payments that the wallet has sent. A second model tester showed that `wallet list` still created a mistyped file, and that the first fix let the output file keep a refused payment.

**Cost.** A script that runs `wallet resume` before the first payment now gets exit code 1.

**Tests.** `TestExitCodeStatesTheOutcomeOfTheSale`, `TestPaidRequestKeepsItsOutcomeAfterAFailedCompaction`.
