# KB138: `genesis create` ignored a scale and a closing balance

**Found** by a model tester. It read balances below the title row "in kEUR" as euros, and took "Opening balance" beside "Closing balance".

**Cause.** The checks of [KB82](kb82-misread-balances.md) knew only plural words for a scale, and "Closing balance" counted as an unrelated column.

**Fix.** Both are errors with their line.

**Tests.** `TestAmbiguousBalancesAreRejectedWithTheirLine`.

**Successors.** `TestAnyUninterpretedTextIsAnAmbiguity` and `TestGenesisCreateRequiresTotalsForAnAmbiguousFile` replace `TestAmbiguousBalancesAreRejectedWithTheirLine`. [Any uninterpreted text](kb277-uninterpreted-columns.md) now needs the expected totals, and the word lists are deleted.
