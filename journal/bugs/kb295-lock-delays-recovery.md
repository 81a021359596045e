# KB295: a lock that no proposal can keep delays a recovery

**Found by** a model tester, who erased four of ten disks while unpayable voids of just credited payers were in flight. Three of 19 recoveries took 58 to 65 s, and a fourth needed a second vouch, perhaps through KB29. None of 32 controls took over 30 s. **Open.**

**Cause.** One survivor has locked a void that the others reject (R15). It withholds its approval for 12 views with a proposal (R16). In virtual time, three checkpoints then take 73 s with 5 validators and 74 s with 10.

**Not built.** Fewer or shorter views would drop locked entries sooner, and those can have been final on the lost disks.

**Test.** Expected to fail: `TestLockThatNoProposalCanKeepDelaysRecoveryByUnder30Seconds`.
