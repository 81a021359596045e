# KB177: `genesis create` refused harmless notes

**Found by** a model that tested the fixes of [KB82](kb82-misread-balances.md) and [KB138](kb138-scaled-and-closing-balances.md).
The note "PHP developer", the customer ID `KES-1042` and the title row "Wallets in Thousand Oaks" were errors.

**Cause.** Any upper-case currency code counted unless a capitalized word followed, and "in thousand" always did.

**Fix** (`internal/accountfile`). Each exception is narrow, because a genesis cannot be corrected.

| Accepted | Still an error |
|---|---|
| One of nine codes that are common acronyms, before a word of an occupation, in a note without a monetary word | "PHP", "PHP payroll account", "CAD instead of euros", which a model reviewer got past the first fix |
| One prefix of identifiers, in at most half of the rows | `USD-002`; `KES-001` with `UGX-002`; `KES-` in all rows of "Balance (EUR)" |
| Five place names with "Thousand", and "M-Pesa" | "in Thousand Shillings" |

Five ambiguous files had been accepted and are now errors: the note "USD Account", the title row "in billions", and the columns "Closing", "Closing bal." and `balance_end` beside the balances.

**Limit.** The rules remain heuristics. "gift card of EUR 20" in a file that names no currency, and the title row "in EUR M. Meier", stay errors, because each has a second reading.

**Tests.** `TestUnambiguousBalancesAreAccepted` and `TestAmbiguousBalancesAreRejectedWithTheirLine`.

**Successors.** `TestAnyUninterpretedTextIsAnAmbiguity` and `TestTwoColumnFilesHaveNoAmbiguity` replace `TestUnambiguousBalancesAreAccepted` and `TestAmbiguousBalancesAreRejectedWithTheirLine`. [Any uninterpreted text](kb277-uninterpreted-columns.md) now needs the expected totals, and the word lists are deleted.
