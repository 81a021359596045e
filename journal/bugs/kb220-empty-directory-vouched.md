# KB220: an empty directory was vouched as current

**Found by** a model, as the rest of [KB212](kb212-incomplete-copy.md). `rsync` without a slash after the source puts the files into a subdirectory, so the validator starts on an empty directory.
`vouch --disk-is-current` then accepted it. Such a validator votes without [approvals](../../docs/safety.md#approvals), although it has lost its votes.
A model tester moved all five validator processes that way, also with both earlier releases. The chain started again from the genesis, and a rival of a final payment became final, in 4 of 4 runs.

**Cause.** The start did not mark an empty directory as `incomplete`, because its key need never have voted.

**Fix.** It marks one that is empty, or formatted for another key. The refusal names the missing slash.
**Cost.** A key that has never voted needs `node format --new-network` or `--accept-lost-votes`, as the steps always said. The case `erased` of `TestRestoredDirectoryIsStale` had used the other flag.

**Limit.** A directory that an earlier release has found empty has no mark.

**Test.** `TestEmptyDirectoryIsNeverVouchedAsCurrent`. For a copy of an unused directory, see [KB273](kb273-unused-copy-vouched.md).

A model reviewer checked the fix on validator processes, and found no fault.
