# KB1418: a devnet did not resume after a validator had left

**Found** by a model tester on real processes. The resumed devnet never reported that it was ready.

**Cause.** It waited until every validator of the genesis voted.

**Fix.** It waits only for those that still have a seat. It has no cost.

**Test.** `TestDevnetWaitsForNoValidatorThatHasLeft`.
