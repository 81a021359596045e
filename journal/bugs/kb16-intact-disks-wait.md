# KB16: intact disks that did not resume

**Found by** models in reviews, and shown by a model tester on validator processes. **Partly fixed.**

| Trigger | Cause | State |
|---|---|---|
| One liar's unsigned claim | It counted as proof | Fixed with [KB30](kb30-unsigned-claims.md). The disk is not marked, and waits for one more honest reply |
| `touch`, `cp -al`, or `chown` to the same owner, after a clean stop | Any new change time counted as a restore | Fixed. The seal's birth time and the stored end of the log decide. A start empties a seal that has another link |
| `chown` during a run that ends in a crash | The seal kept the change time of the start | Fixed. The running validator renews the seal |
| `chown` after a crash | See below | Open |
| A bare quorum where n+f is odd, also at the first start or after one restart | See below | Open. The validators wait unmarked, catch up, and name who is missing |

**A bare quorum.** Take six validators, with a quorum of four. In one run all stop, and A, B, C and D start. In another, C and D stop, and A, B, E and F finalize payments.
Then A and B return to images from when C and D stopped, and start with them. The four have the same disks and messages in both runs, so a rule that resumes the first forks the second, without a liar.
Images of never-started directories give the same pair for a first start. For one restart, let A be the image and B a liar that repeats its old state, while C and D were cut off.
So the test keeps its n - quorum + f + 1 replies. Once E and F return, A and B are stale. If C and D learn that before they hear a survivor, they still have only three replies each. Either could have voted with A, B and a liar, so they wait for `vouch --disk-is-current`.

**Trusting a fencing register** was built, and [undone](kb1921-register-replaced-a-reply.md).

**`chown` after a crash.** `cp -p` over the old files and then `chown` leaves the inodes, birth times, contents and modification times of a crash at the time of the backup, and both have new change times.
A position in the name of a file with a known birth time would show both `cp` and `rsync --inplace --delete`. It was not built: a rename at each sync fails every `cp` or `tar` of a running validator, and a power loss undoes it. The peers cannot tell either, if all have stopped and the backup is from their last checkpoint. So a rule that resumes after the crash also resumes on that restore.
A start and a clean stop before `chown` avoid the mark.
A model tester showed the same on processes for `chown -R` or `tar --atime-preserve` on a running validator, which logs nothing until a later crash.
A sync of the log now compares the change times, at most every 100 ms, and stores a new one together with the end of the log from memory (`storage/seal_renewal.go`). A clean stop does the same, so a restore under the running validator still shows.
In a network without a quorum the next sync can be far off, so a timer now makes that comparison once a second too (`TestAttributeChangeAfterTheLastSyncIsNotStale`).

The argument above covers the rest. A change that the validator has not seen before its crash leaves the same files as one after the crash, and any timer leaves such an interval.
A register does not separate the two runs either, if it is restored together with the files: it then has the stamp of the backup, as after a crash at that time. Trusting it lost payments in [KB1921](kb1921-register-replaced-a-reply.md).
So the operator's vouch, which does use the register, stays necessary.

**Cost.** Up to eleven times a second, the store reads the attributes of seven files.

**Tests.** `TestUnsignedClaimsKeepTheTestOpenWithoutAMark`, `TestAttributeChangeAfterACleanStopIsNotStale`, `TestTwoOldImagesAndTwoLaggingValidatorsOfSixWaitForASurvivor`,
`TestAttributeChangeDuringARunThatCrashesIsNotStale`, `TestRenewedSealHidesNoRestore`.
Expected to fail: `TestBareQuorumOfSixResumesAlone`, `TestAttributeChangeAfterACrashIsNotStale`.

## Two related reports

- Two intact validators stayed in `catching_up` for a minute. Their stale tests lacked replies, and nothing was stored before a result. An open test now catches up after 10 s.
- A validator without a quorum was `healthy` for its first 3 s, because the checks of the sample were skipped then. It is now `starting` (`TestDiagnosisSeparatesValidatorFromNetwork`).
