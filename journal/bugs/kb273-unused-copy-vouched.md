# KB273: a copy of an unused directory was vouched as current

**Found by** a model tester, on five validator processes, in 3 of 3 runs, as the rest of [KB220](kb220-empty-directory-vouched.md). Each new machine got a backup from after `node init`, which held the formatted data directory, and `rsync` put the real data into a subdirectory.
`vouch --disk-is-current` accepted the directories. The chain started again from the genesis, and a rival of a final payment became final.

**Cause.** The start never marked a formatted directory as `incomplete`. But only the original shows that its key has never voted.

**Fix.** A stale directory with the metadata of an unused one is `incomplete` if it has no checkpoint. If it has one, the checks of its logs apply, which it had skipped.

**Cost.** Before a network's first start, a copied directory needs `node format --new-network` on an empty one, as the steps say, and no longer accepts the vouch.

**Test.** `TestCopyOfAnUnusedDirectoryIsNeverVouchedAsCurrent` replaces a test that expected the vouch to succeed.
