# KB272: `genesis create` missed balances in another column

**Found by** a model tester's files, with the command. It succeeded with a wrong total supply.

| File | Cause | Fix |
|---|---|---|
| Two tables side by side, the second with `Balance 2` or `balance.1` | Only equal titles counted as two balance columns, so the second table was ignored | The balance's title followed by a digit is an error |
| A missing name, or an unquoted `Smith, Bob`, among rows that omit their last field | No row exceeded the header, so the adjacent number was read as the balance | Rows of different lengths are an error, if the shorter has a number before the balance, and the longer has text there and a number after it |

**Cost.** A valid file of the second form needs its trailing delimiters. A shifted row that is as long as the others is still read as it stands, so the printed total must be compared with the books.

**Test.** `TestBalancesOutsideTheirColumnAreRejected`.
