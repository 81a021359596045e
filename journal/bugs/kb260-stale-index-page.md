# KB260: a stale page of the index made a wallet pay twice

**The open case is fixed.** The migration detects a missing sale, and a refusal that an earlier version has put into the index needs a confirmation before its request is signed again. Test: `TestWalletFilesOfReleasesOpenWhole`.

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found** by a model tester. After one flipped bit in a page number of `FILE.index`, a paid request was paid again.

**Cause.** The number selected a freed page of an earlier generation. Its checksums and links ([KB42](kb42-wallet-files.md)) were valid, because nothing tied them to the generation. A lost write or an interrupted copy has the same effect, and can also show a refused payment in place of the final one.

**Fix.** Version 4 of the index has a [tree of checksums](../../internal/walletlog/digest_tree.go) of three levels over the hashes of the keys, whose root is stored with the generation. Each lookup and deletion is compared with it. The links stay, so that a program for version 3 can use the files.

**Rejected.** A check of bbolt's free list misses a lost write. A scan at each open grows with the wallet.

**Cost.** At 204,800 sales, 862 bytes per sale instead of 765, and 104 ms per rewrite instead of 72 (one run each of `BenchmarkRewrite`). A lookup takes 13 µs instead of 3. An index of version 3 is copied once, in 6 s at that size. That copy follows the links and compares the sales with their expiry keys.
A model reviewer showed that its first version, without the links, accepted a leaf from before a split and paid twice, and that a failed copy kept the disk full. Both are fixed.

**Open.** The copy cannot detect an existing stale page whose links fit, such as one that differs only in the state of a payment. Version 3 stores nothing that tells it from a current page, so there is no test.

**Tests.** `TestStalePageOfTheIndexNeverHidesASale`, `TestIndexOfVersion3IsMigrated`, `TestMigrationFollowsTheLinksOfVersion3`.
