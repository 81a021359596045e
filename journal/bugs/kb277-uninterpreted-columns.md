# KB277: `genesis create` ignored a column that can change the balances

**Found by** a model tester's files, with the command.

**Symptom.** It accepts `C` and `D` under `DC`, `credit` and `debit` under `type`, 1000 under `unit`, and `Ledger Balance` beside `Balance`.
A model reviewer added a second table without titles, a column `minor_unit`, and the title rows "Importes en céntimos" and "Saldos con centavos implicitos".
It also accepts a shifted row whose numbers line up with the other rows or with their placeholders, such as `NULL`, or that ends with an empty field, and takes U+2028 in a note for text instead of the end of a row.

**Cause.** Other columns were ignored, unless they matched lists of signs, scales, currencies and second balances.

**Attempts.** [KB82](kb82-misread-balances.md), [KB138](kb138-scaled-and-closing-balances.md), [KB194](kb194-signs-and-second-balances.md), [KB272](kb272-balances-in-other-columns.md), [KB274](kb274-debit-among-empty-cells.md) and [KB275](kb275-scaled-balances.md) each extended those lists, and each tester found further files.
These ones have harmless readings too: a distribution center, a type of card, a branch. Wider lists have refused ordinary files ([KB177](kb177-harmless-notes.md)).

**Invariant.** No text that the command does not interpret can change a genesis unnoticed.

**Fix.** The lists are deleted (about 550 lines). Any further column, title row, longer title or zero padding makes the file ambiguous, whatever it says,
and an ambiguous file needs the supply and the account count from the operator's records. A lost sign, a scale or a shifted row changes the sum, and a hidden row changes the count.
The first error omits the file's own totals, so that nobody copies them.

**Rejected.** Refusing every other column, or accepting only ASCII digits under one exact header, is as complete, but files as spreadsheets save them are a documented input.

**Cost.** A harmless column of names, or the title `Balance (EUR)`, needs two flags. Balances that are swapped between accounts stay undetectable.
Of 59 generated variants of a plain file, 27 gave the expected genesis, 32 were rejected with their cause, and none was misread.

**Tests.** `TestAnyUninterpretedTextIsAnAmbiguity` and `TestGenesisCreateRequiresTotalsForAnAmbiguousFile`. They replace the tables of accepted and rejected words in `ambiguity_test.go`
and `TestStrayQuotesAreRejectedWithTheirLine`, whose files all have a further column, a longer title or a title row.

**Successors.** `TestNoPairOfStrayQuotesChangesAnUnambiguousFile` and `TestAnyUninterpretedTextIsAnAmbiguity` replace `TestStrayQuotesAreRejectedWithTheirLine`.
