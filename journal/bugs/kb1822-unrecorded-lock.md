# KB1822: a reserve file of format 1 is locked out by its own lock (open)

**Found** by a model tester, on five validator processes. An extension by the earlier release applied but exited with 4. The repeat with this release was rejected, and no file could sign until the new deadline. The money stays the rider's.

**Cause.** Format 1 records no lock before its outcome. Such a file has the same fields as a backup from before an extension, and the ledger has the same deadline and sequence number in both cases. Adopting the lock loses fares in the second ([KB1820](kb1820-first-format-adopts-lock.md)).

| Option | Verdict |
|---|---|
| Adopt it while the file's own deadline lasts | Built, and removed with KB1820 |
| Search for the lock's receipt, with the last epochs that follow the file's checkpoint | It is unsafe, as below. Not built |
| Lock again with a later deadline, and sign only with new money and other registers | Not built. An original of the earlier release would count that money as its own at its next `open`, and the rider could still not use the locked balance |

**No safe fix is possible.** Copy the interrupted file, and repeat the `open` on the original with the earlier release. With the same deadline, that needs no payment, and the original then signs offline.
The copy has the same bytes as the file of this bug, and the ledger has the same history, including the receipt of the lock. Any rule that lets this file sign lets the copy sign the same numbers, which is KB1820.
That holds for a first lock and for an extension, because neither file records the lock before its outcome.

**Workaround.** Repeat an interrupted `open` before the upgrade.

**Test:** `TestReserveFileOfTheFirstFormatResumesItsOwnLock`, which is expected to fail.
