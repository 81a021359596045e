# KB275: `genesis create` read minor units as whole ones

**Found by** a model tester's files, with the command. The total supply was 100 times too large, or 1,000 times too small.

**Cause.** A column such as `exponent` with the value 2 was ignored. The scales that [KB82](kb82-misread-balances.md) looks for in title rows lacked "centavos", "in Tsd.", `minor_units` and "smallest currency unit".

**Fix.** Those phrases are errors. So is a nonzero number under `exponent`, `decimals` or `scale`, if no balance has a separator.

**Cost.** A file of whole balances with such a column needs two decimal places.

**Limit.** The phrases are a list, and a number in a column `unit` is not interpreted. The printed total must be compared with the books.

**Test.** `TestBalancesInOtherUnitsAreRejected`.

**Successors.** `TestAnyUninterpretedTextIsAnAmbiguity` and `TestGenesisCreateRequiresTotalsForAnAmbiguousFile` replace `TestBalancesInOtherUnitsAreRejected`. [Any uninterpreted text](kb277-uninterpreted-columns.md) now needs the expected totals, and the word lists are deleted.
