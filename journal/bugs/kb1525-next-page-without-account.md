# KB1525: the next page of a list fails

**Found by** a model tester, on real processes. A page ended in the checkpoint that had created the account, and the next one said that the account does not exist.

**Cause.** A page is extended to whole checkpoints, so its cursor can promise payments that it already has.

**Fix.** Both SDKs ask whether an earlier payment remains. If none does, the page starts with the archive's range.

**Cost.** One more request for each page but the last.

**Test.** `TestEveryPageOfAListExists`, and `history.test.js`.
