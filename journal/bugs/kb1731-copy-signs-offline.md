# KB1731: a copy of a reserve file signs a number again

**Fixed for copied files of the Go SDK and the command on Linux.** **Found** by a model, with the fix of [KB1600](kb1600-number-signed-twice.md).

**Cause.** A copy signs before the ledger has a later lock or capture of its original, or without a connection.

**Fix. Invariant: content signs a new voucher only in the file to which it was written.** Each write creates a new file, and stores its inode and birth time, like a validator's [seal](../../docs/reference/storage.md#copies-and-restores).
So a backup that overwrites the original is detected too. A copy treats each lock as that of another file, and still repeats the vouchers that it holds.

**Cost.** A file that has moved to another file system or device, or whose file system renumbers its inodes, signs nothing new until its deadline, or until its owner confirms the move ([KB2181](kb2181-moved-reserve-file.md)). A backup that is wrongly confirmed signs like one without a seal.

**What remains.** A disk image, a snapshot, and an earlier file that is renamed back keep the seal. Other systems, file systems without birth times, backups by an earlier release and the storage of the TypeScript SDK have none.
No rule about the content can fix those. The copy has the same bytes and gets the same answers as the original had at the time of the copy. The original had to sign, so the copy does.
Random numbers would avoid most collisions, but both files could still sign the whole balance. A dishonest rider does exactly the same, so the operator cannot tell the two apart either.

**Review.** A model found that this argument holds for rules about the content. Beside the seal, it named a voucher key or a counter that a backup cannot copy, as in a hardware key store. It needs such hardware, so it cannot be a default, and was not built.
A key alone would not do either: a backup that is restored on the same device finds the same key. Any state that the program stores without such hardware is in a disk image, so the argument covers it.

**Tests.** `TestCopiedReserveFileSignsNoNewVoucher`. The other tests copy a file without its seal, so they still depend on the ledger. Expected to fail: `TestBackupThatSignsWithoutAConnectionDeniesNoRider`.
