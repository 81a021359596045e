# KB295: a lock that no proposal can keep delays a recovery

**Found by** a model tester, who erased four of ten disks while unpayable voids of just credited payers were in flight. Three of 19 recoveries took 58 to 65 s, and a fourth needed a second vouch, perhaps through KB29. None of 32 controls took over 30 s. **Open.**

**Cause.** One survivor has locked a void that the others reject (R15). It withholds its approval for 12 views with a proposal (R16). In virtual time, three checkpoints then take 73 s with 5 validators and 74 s with 10.

**Failed attempt.** After three views with a proposal, a survivor no longer required its locks on voids without a proof, the only entries that R15 rejects here. The checkpoint of 10 validators then formed within 30 s.
But a survivor cannot tell why a view has failed. With no rejecting validator and approvals that were 24 s late, as behind a slow link, the checkpoint omitted a void that the present rule keeps.
That void can have been final on the lost disks, so a refusal would be taken back. The change was discarded.

**Second failed attempt.** The rejecting validator named the void in a new message, and only that ended its retention. The checkpoint of 10 validators formed within 30 s, and late approvals alone lost nothing.
But a quorum that does not need that validator can keep the void. With one more vouch, 5 and 10 validators, and approvals up to 35 s late, the checkpoint omitted it in 12 of 30 runs. The present rule kept it in all 30.
Also waiting for three views with a proposal left 6 of 30. A survivor cannot tell an absent validator from a late one, so it does not know whether the quorum needs the rejecting one. The change was discarded.

**Tests.** `TestRecoveryKeepsLockedVoidDespiteLateApprovals` fails with the first attempt, and `TestRecoveryKeepsLockedVoidThatASpareValidatorRejects` with the second. Expected to fail: `TestLockThatNoProposalCanKeepDelaysRecoveryByUnder30Seconds`.
