# KB1: disk images reverse final payments

**Found** by a model tester, in two forms.

**A recent image, with a survivor running.** Two of five validators restarted on a snapshot from the current checkpoint, which no stale test can detect. The next checkpoint lacked 20 final payments.
The cause and the fix are those of [KB3](kb03-vouch-loses-payments.md). `TestRecoveryKeepsFinalPaymentIfQuorumNeedsNoHolder` covers a survivor that the quorum does not need.
If the leader also lies in that case, the payment is lost, and the survivor stops with the evidence. To stop on one validator's word instead would let any liar halt the network.

**Old images, with no survivor running: still open.** Four of ten validators return to an old state, and start with three that have been down since then.

No fix is possible. Let all ten stop at time t. In run A, seven start again, and nothing has happened in between. They are a quorum with intact disks, and must resume.
In run B, four of the seven and the other three have finalized payments and stopped, and the four have returned to their disks of time t.
The seven have the same disks, clocks and messages in both runs, so they resume in B too. Only state outside the disk, such as a hardware counter, could differ.

The fault is detected once both histories meet. The side that is behind gets a certified checkpoint that follows another root. It used to exit with an error, and now stores the evidence and
reports `conflicting_checkpoint`.

**Tests.** `TestForkedChainStopsValidatorsWithEvidence` and `TestValidatorAppliesItsLiveEpochsBeforeAnImage`. `TestOldDisksWithoutSurvivorKeepFinalPayment` is expected to fail.

**With a register.** A [fencing register](../fencing-register.md) closes this for the validators that have one. The bug stays open for the others.

**Copies of a crashed validator: fixed.** A model, as a tester, moved five validators by `rsync -a`, SIGKILL and a second `rsync -a` in the same second, which skipped the last writes. `vouch --disk-is-current` accepted the copies, and 20 of 20 payments were lost.
Such a copy is old as a whole, so only the original can show that. The vouch now needs the original's `voltra node checksum`, which a copy refuses to print. The first start stores the copy's checksum before its repairs.
A copy from a clean stop needs none, which keeps the usual procedure. `TestCopyOfARunningValidatorIsVouchedOnlyIfItEqualsTheOriginal` shows it. `TestRestoredDirectoryIsStale` had asserted that such backups are accepted, and now asserts the refusal.

**Offline survivors: fixed.** A validator with lost votes skipped one that did not answer within 10 s. It now waits for all, unless its vouch has `--skip-offline`. The cost is that a recovery beside a silent validator needs that flag.
`TestRecoveryKeepsTheFinalPaymentOfASurvivorThatStartsLate` shows it.

**Slow archives: not changed.** Without a vouch, a start waits 10 s for its archive. A longer wait would let a hung archive disk keep an intact validator from voting.

**The other triggers** have pairs of runs too. In each, the running validators have the same disks and messages, and must resume in run A.

| Trigger | Run A | Run B |
|---|---|---|
| A reset register | The register was lost, and the disk is the newest | The disk is an image |
| An undetected restore of files | A crash or a power loss has left those files and attributes | A restore has left them |
| A vouch for a copy from a clean stop | That stop was the last, and the original is gone | The original has run again |
| `--skip-offline` | The silent validator is lost | It holds the later state |
| An archive that fails or opens late | Its disk is broken or hangs | It holds later checkpoints |

**Failed attempt.** `vouch --disk-is-current` also required the original's checksum for a copy from a clean stop. That refuses run B of the third row, but also the documented command of the last release, and every copy whose original is gone.
`TestCopyOfAStoppedValidatorNeedsNoChecksumButMatchesAGivenOne` failed, and the change was discarded. The checksum remains optional there.

**Left to try,** for the report only: a state sync could compare the disk's accounts with the image, as [an archive does](kb1440-uncompared-statements.md). It now frees those accounts first.
