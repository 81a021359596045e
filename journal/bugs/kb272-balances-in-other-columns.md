# KB272: `genesis create` missed balances in another column

**Found by** a model tester's files, with the command. It succeeded with a wrong total supply.

| File | Cause | Fix |
|---|---|---|
| Two tables side by side, the second with `Balance 2` or `balance.1` | Only equal titles counted as two balance columns, so the second table was ignored | The balance's title followed by a digit is an error |
| A missing name, or an unquoted `Smith, Bob`, among rows that omit their last field | No row exceeded the header, so the adjacent number was read as the balance | It is an error if one row has a number before the balance, and another has text there and a number after it. Rows of equal length need [further evidence](../../docs/formats/genesis.md#opening-balances) |

A model reviewer found that this refused 26 of 30 exports with 2% `NULL` in the columns beside the balance. Such a placeholder now counts as empty.

**Cost.** A valid file of the second form needs its trailing delimiters. If both columns beside the balance mix numbers and text, it can have to omit one.

**Limit.** A shifted row that has numbers in the same columns as the others is read as it stands ([KB277](kb277-uninterpreted-columns.md)).

**Test.** `TestBalancesOutsideTheirColumnAreRejected`.

**Successors.** `TestAnyUninterpretedTextIsAnAmbiguity` and `TestGenesisCreateRequiresTotalsForAnAmbiguousFile` replace `TestBalancesOutsideTheirColumnAreRejected`. [Any uninterpreted text](kb277-uninterpreted-columns.md) now needs the expected totals, and the word lists are deleted.
