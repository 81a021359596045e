# KB274: `genesis create` credited a balance marked `Dr`

**Found by** a model tester, with the command. A column had `Dr` for debit balances, and was empty for the others.

**Cause.** Without a title such as `Dr/Cr`, a column counted as signs only if it also had `Cr` or `+`.

**Fix.** A column with `Dr` and no text but signs is an error, unless its title is such as `Title` or `Salutation`. In an untitled column, `-` and `Debit` count too.

**Cost.** A column whose only text is the honorific `Dr`, under another title, must be renamed or removed.

**Test.** `TestNegativeSignsAmongEmptyCellsAreRejected`.

**Successors.** `TestAnyUninterpretedTextIsAnAmbiguity` and `TestGenesisCreateRequiresTotalsForAnAmbiguousFile` replace `TestNegativeSignsAmongEmptyCellsAreRejected`. [Any uninterpreted text](kb277-uninterpreted-columns.md) now needs the expected totals, and the word lists are deleted.
