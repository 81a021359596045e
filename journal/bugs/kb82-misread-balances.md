# KB82: `genesis create` misread balances files

A model tester found six kinds of file that were accepted with a wrong total supply or with several currencies.

| File | Cause | Fix |
|---|---|---|
| `"3,50"` and `"1,250"` | A comma delimiter was taken to imply a decimal point | `1,250` needs another balance that shows a decimal point, and none that shows a decimal comma |
| `A,1,234.00,` | Empty fields were dropped before the count | Excess fields are an error if a number follows the balance. So is a balance that can continue in the next field, unless all rows are complete and that column can hold numbers |
| An account above the header | Any line could be a title row | An address there is an error, also after a line break in a quoted value, where a stray quote hid rows |
| `Balance (¢)` | Symbols were dropped from titles | Subunits are errors in the title, a title row and a currency column |
| `Balance (€)` with `USD`; `€` with `zł` | Only codes and one-character symbols were known, and one other value exempted a column | Symbols come from CLDR, and a column counts if most of its values are currencies |

Rejecting every row with excess empty fields was considered, but some programs end each data row with a delimiter.

**Cost.** A file whose only separators are as in `"1,250"` must be saved again with two decimal places. If every row of
`address,balance,branch` reads like `A,3,50`, the file is valid CSV and is read as such.

**Tests.** `TestAmbiguousBalancesAreRejectedWithTheirLine` and `TestUnambiguousBalancesAreAccepted` in `internal/accountfile`.

**Independent test.** A model tester showed that the first fix refused columns of country codes, and accepted two currencies among other values, a split balance before an unlisted text column, and "in EUR cents". Those files are now cases of the two tests. The rules remain heuristics, so the printed total must be compared with the books.

**Notes that name a currency.** A first attempt counted every code in every column, and refused words and names such as `All` and `Bob`. Now only upper-case codes count, except 15 that are words,
and symbols that stand apart from any number. A column of other three-letter codes is exempt. A note such as "in dollars" is text that the command does not interpret.

**Successors.** `TestAnyUninterpretedTextIsAnAmbiguity`, `TestTwoColumnFilesHaveNoAmbiguity` and `TestCommaWithTwoReadingsIsRejected` replace `TestAmbiguousBalancesAreRejectedWithTheirLine` and `TestUnambiguousBalancesAreAccepted`. [Any uninterpreted text](kb277-uninterpreted-columns.md) now needs the expected totals, and the word lists are deleted.
