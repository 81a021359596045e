# KB1731: a copy of a reserve file signs a number again

**Open.** **Found** by a model, with the fix of [KB1600](kb1600-number-signed-twice.md).

**Cause.** A copy signs before the ledger has a later lock or capture of its original, or without a connection.

**No rule about the file's content can fix it.** The copy has the same bytes and gets the same answers as the original had at the time of the copy. The original had to sign, so the copy does.
Random numbers would avoid most collisions, but both files could still sign the whole balance. A dishonest rider does exactly the same, so the operator cannot tell the two apart either.

**A partial fix that is left.** The file could store its inode and creation time, like a validator's [seal](../../docs/reference/storage.md#copies-and-restores). That detects a copied file, but no restored disk image and no storage of the TypeScript SDK.
It would also lock out a file that has only moved to another device, until its deadline. It was not built.

**Test.** Expected to fail: `TestBackupThatSignsWithoutAConnectionDeniesNoRider`.
