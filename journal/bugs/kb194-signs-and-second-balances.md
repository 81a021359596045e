# KB194: `genesis create` ignored signs, scales and second balances

**Found by** a model tester. The command credited a row marked `Dr` or `-`, took "Amount" beside "Available balance" and "Opening balance" beside "Balance 31.12.2026",
and ignored `kEUR` in a currency column and title rows with lakhs, crore, paise or Tausend.

**Cause.** The checks of [KB82](kb82-misread-balances.md) took those columns for unrelated ones, and did not know those words.

**Fix.** Each is an error with its line. A column counts as one of signs by its title, or if it has both signs, so "Dr" as a person's title and "-" for an empty cell still work.

**Limit.** A file that is cut off within its last number is valid CSV. Only the printed total shows that.

**Tests.** `TestAmbiguousBalancesAreRejectedWithTheirLine` and `TestUnambiguousBalancesAreAccepted`.

**Successors.** `TestAnyUninterpretedTextIsAnAmbiguity` and `TestTwoColumnFilesHaveNoAmbiguity` replace `TestAmbiguousBalancesAreRejectedWithTheirLine` and `TestUnambiguousBalancesAreAccepted`. [Any uninterpreted text](kb277-uninterpreted-columns.md) now needs the expected totals, and the word lists are deleted.
