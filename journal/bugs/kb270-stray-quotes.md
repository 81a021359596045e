# KB270: stray quotes hid accounts from `genesis create`

**Found by** a model tester, with the command. Two rows had a ditto mark (`"`) in another column. The command succeeded, and the genesis lacked one of the two accounts.

**Cause.** Two such quotes are valid CSV, and enclose one value. The check of [KB82](kb82-misread-balances.md) looked for an address after a line break in that value.
It ran after a leading line break was trimmed, and ignored the value's first line, which holds the address if the quote precedes it. The trace reader of `voltra-lab`, the only other CSV reader, had no check.

**Fix.** The check reads the untrimmed value, including its first line if the address column follows. Both readers also refuse a record in which two lines can each be a row.
Two ditto marks in one row joined columns, so that another column was read as the balance. A value that starts or ends with the delimiter is therefore refused, if it precedes a required column in a row with missing fields.

**Cost.** A note of several lines is refused if it precedes the address column and has an address after a delimiter.

**Tests.** `TestStrayQuotesAreRejectedWithTheirLine`, `TestNoPairOfStrayQuotesChangesTheAccounts`, `TestQuotedValuesOfSpreadsheetsAreAccepted` and `TestStrayQuotesHideNoRowOfATrace`.

**Successors.** `TestNoPairOfStrayQuotesChangesAnUnambiguousFile` and `TestAnyUninterpretedTextIsAnAmbiguity` replace `TestStrayQuotesAreRejectedWithTheirLine` and `TestNoPairOfStrayQuotesChangesTheAccounts`. [Any uninterpreted text](kb277-uninterpreted-columns.md) now needs the expected totals, and the word lists are deleted.
