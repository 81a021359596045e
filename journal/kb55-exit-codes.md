# KB55, KB117: wrong exit codes of the client commands

**Found** by a model tester. A final payment died of SIGPIPE or exited 1 with a broken stdout. A request that expired at time 0 was paid, and a scanned URI with white space was rejected. `wallet cancel` exited 0 for a mistyped path, a repeated `payment send -o` exited 1, a payment signed for a shop blocked a `send` of its amount, and `receipt fetch` accepted a damaged signature. After a failed compaction, a paid request returned an error.

**Cause.** Each command handled its output and its files separately, and the wallet reads an expiry of 0 as a default. The compaction dropped sales from memory before it had stored them.

**Fix.** SIGPIPE is caught, and outcomes are printed by one function that keeps the exit code. The commands treat 0 as expired; `ParseRequest` cannot, because a test vector has that value. `payment send` accepts an output file that holds a payment of its request, and guards only against payments that the wallet has sent. Commands that change pending payments need the wallet file.

**Tests.** `TestExitCodeStatesTheOutcomeOfTheSale`, `TestPaidRequestKeepsItsOutcomeAfterAFailedCompaction`.

**Independent test.** A model tester showed that `wallet list` still created a mistyped file, and that a repeated `payment send -o` could replace a refused payment while the file kept the old one (KB117). `list` now creates no file, and `-o` accepts an existing file only while its payment is pending.
