# KB1779: a watcher ended the open sale of a submission

**Found** by a model tester, on real processes, after the fix of [KB1505](kb1505-new-sale-timeout.md). A display ran `payment wait --follow` beside a till. The till repeated `payment submit --new-sale` after an unknown outcome, and got exit code 5 for its own payment.

**Cause.** The watcher deleted the stored start when it reported the payment. It cannot know whether it is the till, whose report ends the sale, or a display.

**Fix. Invariant: only a command that ends with the outcome ends the sale.** A watcher renames the file. The next submission or cancellation resumes the sale, and reports the payment as final with `repeat`, which is true in both cases:
a till that has taken the watcher's report hands over nothing again. That report deletes the file.

**Cost.** A till that takes its payments from `--follow`, also submits them with `--new-sale`, and ignores `repeat` accepts such a payment once more.

**Test.** `TestWatcherLeavesTheStoredStartOfASubmission`.
