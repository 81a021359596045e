# KB1527: a sale is refunded twice after damage to the file of refunds

**Found** by a model as a tester. One changed bit in a key of `WALLET.refunds`, or an older copy over the file of a running service, let a sale be refunded twice.

**Cause.** A checksum covered each value, but a key that was not found counted as absent. The count of refunds was compared only when the file was opened, and bbolt reads it through a mapping.

**Fix. Invariant: a refund is signed only if the file proves the presence or absence of its entry and sums, as of the last transaction.** Version 2 of the file has the tree of checksums of the wallet's index.
Each access also requires the same file and the ID of the last transaction. A file of version 1 gets the tree only if its sums are those of its entries.
The index had the second fault too, and now checks its generation at each access.

**Cost.** A reservation also writes up to seven nodes of the tree. The time was not measured.

**Tests.** `TestChangedKeyNeverHidesARefund`, `TestStalePageNeverHidesARefund`, `TestRefundsThatAreReplacedWhileOpenAreAnError`, `TestIndexThatIsReplacedWhileOpenIsAnError`, `TestRefundsOfVersion1AreMigrated`.
