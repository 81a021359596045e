# KB191: an unfunded entry fails the reads of its payee

**Found** by a model tester. In each epoch, a faulty batcher packed an unfunded payment to a victim, and a void of it. 95% of the victim's reads were 503 with 130 validators, and 78% with 5, so its new wallet file could not pay.

**Cause.** The void makes the validators oppose the entry, and an opposed entry below a lock held both of its accounts, whether or not it could apply.

**Fix.** An entry holds its accounts only if it [can apply](../../docs/safety.md#reads), by the final payments or by other such entries. One computation now covers open and blocked entries, at no new cost.
A funded double spend still holds its payee's account until it is settled, because a poll reply has no locks of single entries (`TestDividedDoubleSpendFailsNoReadOfItsPayee`, expected to fail).
Two designs were not built: a payer can overflow any list of entries in a poll, and locks by account would need an index on the payment path.

**Attempt.** With complete samples, an entry held no account if alpha members with recent statuses had claimed no lock on it. That took 24 lines, and the test passed. It was not kept, because such a read can be old:
a status without room for a batch's exceptions still counts as recent, and leaves the member's earlier claim in place. In a unit test, an entry that every member had decided then held no account.
A safe form needs the time of each member's last whole claim about each batch, on the path of every status, and would not help above 128 validators.

**Tests.** `TestOpposedUnfundedEntryFailsNoReadOfItsPayee`, `finality/dependents_test.go`, and the mutations `R13 a read ignores`.
