# KB1600: a second, old, restored or damaged reserve file signed a number again

**Found** by a model's audit, and repeated by a model tester on five validator processes in four ways: two new files opened at once, an old file opened beside a newer one, a backup, and one changed digit. Each lost a fare, and put the honest rider on the deny list.

**Cause.** A file checked once, before its first lock, that the reserve was unused. From then on it adopted any deadline in the ledger, compared no register with its own counts, and had no checksum.

**Invariant: a file signs only under a deadline that it has locked itself.** [The format](../../docs/formats/reserve.md#reserve-file) has the rules. Format 2 of the file records each lock before it is sent, and has a checksum. `open` stops a file for which the ledger shows a foreign lock or capture.

| Rejected by argument | Reason |
|---|---|
| One lock, and then the count of the reserve's payments | Two files can both lose, and the money is then locked for the whole term without a signer. The first lock therefore lasts two minutes |
| A random deadline as the file's identity | A later file with a higher one wins after the first has finished |
| One voucher key for each file | `endorse` and `release` would need a further argument |
| Numbers from the clock, or a random register | Up to 2,048 permanent accounts for each rider, and the balance is still spent twice |
| A restored file continues in fresh registers | It cannot bound what its lost successor has signed |

A copy that signs before an `open` can see its age is [KB1731](kb1731-copy-signs-offline.md).

**Cost.** The first `open` of a term sends one more lock and waits for one more checkpoint. A restored file signs nothing until the deadline.

**Tests:** `TestAtMostOneOfTwoConcurrentFilesGetsTheReserve`, `TestOldFileSignsNothingBesideANewOne`, `TestRestoredFileStopsSigningOnceTheLedgerShowsItsAge`, `TestDamagedReserveFileSignsNoNumberAgain`, `TestFileAdoptsNoEqualLockOfAnotherFile`, `TestReserveModel`, and `reserve_faults.test.js`.
