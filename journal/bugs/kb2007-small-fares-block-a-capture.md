# KB2007: small fares blocked every capture of a new operator

**Found** by a model tester, on real processes. An operator without an account had 130 fares of 0.10, and then one of 2.00. Each command ran to its timeout and captured nothing.

**Cause.** The small fares could not create the account, and kept all 128 slots, so the large one was never sent.

**Fix.** Both SDKs send the captures in descending order of their amounts.

**Cost.** Of an overdrawn reserve, the smaller fares are the lost ones.

**Tests.** `TestSmallFaresDoNotDelayTheOneThatCreatesTheOperator`, and the test of KB2007 in `reserve_faults.test.js`.
