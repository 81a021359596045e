# KB2240: a sale was not found after an uncompared range of the archive

**Found** by a model, by reading. After a start, a wait for a sale missed an archived payment until the range before a gap had been compared with the peers.

**Cause.** Since [KB1440](kb1440-uncompared-statements.md), that range gives an error, which ended the search of all later ranges.

**Fix.** The search skips an uncompared range.

**Test.** `TestArchivedSaleIsFoundAfterAnUncomparedRange`.
