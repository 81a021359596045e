# KB277: `genesis create` ignores a column that can change the balances

**Found by** a model tester's files, with the command. **Open.**

**Symptom.** It accepts `C` and `D` under `DC`, `credit` and `debit` under `type`, 1000 under `unit`, and `Ledger Balance` beside `Balance`.
A model reviewer added a second table without titles, a column `minor_unit`, and the title rows "Importes en céntimos" and "Saldos con centavos implicitos".
It also accepts a shifted row whose numbers line up with the other rows or with their placeholders, such as `NULL`, or that ends with an empty field, and takes U+2028 in a note for text instead of the end of a row.

**Cause.** Other columns are ignored, unless they match the [lists of signs, scales and second balances](../../docs/formats/genesis.md).

**Attempts.** [KB82](kb82-misread-balances.md), [KB138](kb138-scaled-and-closing-balances.md), [KB194](kb194-signs-and-second-balances.md), [KB272](kb272-balances-in-other-columns.md), [KB274](kb274-debit-among-empty-cells.md) and [KB275](kb275-scaled-balances.md) each extended those lists, and each tester found further files.
These ones have harmless readings too: a distribution center, a type of card, a branch. Wider lists have refused ordinary files ([KB177](kb177-harmless-notes.md)).
The present ones also refuse a zero balance with a debit mark, and unknown placeholders such as `(null)` among numbers on both sides of the balance.
Only refusing every other column would be complete, and 78884e1 documents that they are accepted.

**Test.** Expected to fail: `TestColumnsThatCanChangeABalanceAreRejected`.
