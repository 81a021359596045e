# KB55: wrong exit codes of the client commands

**Found** by a model tester. A final payment died of SIGPIPE or exited 1 with a broken stdout. A request that expired at time 0 was paid, and a scanned URI with white space was rejected.

**Cause.** Each command handled its output separately, and the wallet reads an expiry of 0 as a default.

**Fix.** SIGPIPE is caught, and outcomes are printed by one function that keeps the exit code. The commands treat 0 as expired; `ParseRequest` cannot, because a test vector has that value.

**Cost.** None.

**Tests.** `TestExitCodeStatesTheOutcomeOfTheSale`.
