# KB1755: a corrected clock makes a begun sale's new payment a repeat

**Found by** a model tester, on real processes. The till's clock was 30 s ahead at the start of the sale, and was then corrected.

**Cause.** Both SDKs compared the gateway's age with the stored time of the start.

**Fix.** That of [KB1507](kb1507-claim-overrides-start.md): in a begun sale, only the proven epoch decides.

**Test.** `testdata/sale_traces.json`.
