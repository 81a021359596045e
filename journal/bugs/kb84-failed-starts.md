# KB84: starts that failed after a fault of the disk

**Found by** a model tester, on Btrfs and ext4 loop devices.

**Symptom.** Starts failed after one unreadable block, on a full Btrfs disk, after the deletion of the cache directory, and for a devnet that lost power just after its creation.

**Cause.** The kernel reads a block before it changes a part of it, so a segment could not be continued in an unreadable block. A read error in a mapping is SIGBUS.
The history overwrote a header before the pruning, which needs space under copy-on-write. A failed write of the cache was fatal, and `node.toml` had no fsync.

**Fix.**

- A segment that resumes overwrites each unreadable block from its end on, whole.
- The key cache is read with `read` ([KB83](kb83-damaged-key-cache.md)), and a start goes on without saving it.
- The history is opened without a write, and resumes after the pruning.
- A devnet writes its configurations atomically and durably.

**Cost.** A start reads the unused end of each resumed segment.

**Tests.** `TestStoreRecoversFromEachUnreadableBlock` and `TestLoweredCapIsAppliedBeforeTheFirstWrite` in `internal/storage`;
`TestOpenSucceedsIfTheCacheDirectoryIsDeletedDuringTheBuild` in `internal/accountfile`; `TestConfigurationIsReplacedAtomically` in `internal/devnet`, which has no power loss.
