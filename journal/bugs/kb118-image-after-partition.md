# KB118: a validator took an image only after a restart

**Found by** a model tester, on real processes.

**Symptom.** After a long partition, a validator replayed every checkpoint, while a restarted one downloaded an image.

**Cause.** The lag was compared with the image interval only at the checkpoint of the start.

**A fix that was undone.** It compared the lag at any time. A model's review found two worse bugs on real processes. A state sync ends the replica, so the validator needed a new stale test,
and four intact validators of six never resumed ([KB16](kb16-intact-disks-wait.md)). It also knew no payment of the skipped checkpoints.
Keeping the pass across a state sync would solve the first. No threshold solves the second, because every image skips payments.

**Fix** (`replica/replay_rate.go`). A voter that is more than an interval behind first replays for 15 s. It then takes an image if all of these hold, and otherwise decides again after each further 15 s:

- The rest would take over 45 s, so the validator would miss the 60 s of `progress`. A faster replay skips no payment.
- The image has fewer bytes than the bundles that it skips, by an estimate.
- It has applied its two live epochs, which show a conflict. It is no archive.

Five processes, 1 Mbit/s, a partition of 90 checkpoints with 97,000 payments, an interval of 8, one run each: ready after 24 s and 2.6 MB, instead of 111 s and 13.5 MB.

**Second fix** (`node/syncing_disk.go`). At first it also kept to the log if the quorum needed it, and at the sizes of KB16, where a model reviewer had halted six validators by crashing two during the download.
With a second validator killed in the run above, payments resumed after 98 s. A voter's disk is now [known to be current](../../docs/restarts.md#disks-that-are-known-to-be-current) after such a state sync, so both conditions are gone. That run was not repeated.

**Cost.** Such a validator has no record of the skipped payments. In a bare quorum, it votes 10 s after the download.

**Tests.** `TestValidatorThatTheQuorumNeedsCatchesUpWithinAMinute`, `TestBareQuorumOfSixResumesAfterAVotersStateSync`, which replaces `TestVoterTakesNoImageIfABareQuorumCannotConfirmIt`, `TestValidatorThatWasCutOffForLongCompletesABareQuorum` and `TestValidatorThatWasCutOffAsksForAnImageIfThatIsShorter`.
The latter replaces an expected failure that demanded an image although its replay took no time, which only the undone fix could pass.
The replaced test of six validators required that no image is taken, so that two later crashes halt nothing. Its successor takes the image, with those crashes before and during the download, and requires checkpoints within 30 s.
No test runs the path through the node's session, and the slow replay of a bare quorum has not run on processes.
