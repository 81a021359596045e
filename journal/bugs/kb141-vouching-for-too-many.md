# KB141: vouching for more validators than the quorum lacks lost final payments

**Found by** a model tester, once, on real processes. **Fixed.**

**Symptom.** All disks but one were lost, and the operators vouched for all of them. With the survivor paused for 6 s, every other validator lacked all 20 final payments (one run each with 5 and 7 validator processes).
In deterministic tests, a late report, a late batch or a second start of the vouched validators did the same, and a vouch before the catch-up forked the chain.

**Cause.** The vouched validators were a quorum, so the survivor's veto ([KB3](kb03-vouch-loses-payments.md)) had no effect. The payments depended on a leader that got the survivor's report and batches within its timeouts.
Both flags of `vouch` stored the same thing, which lasted for one start.

**Fix** ([approvals](../../docs/safety.md#approvals), `replica/lost_votes.go`). A validator with lost votes signs a prepare vote only after every running survivor has checked the proposal. Every quorum of a recovery has such a member.
The same two runs then kept all payments, and resumed within 3.6 s of the pause's end.

| Option | Why not |
|---|---|
| Longer timeouts at the leader | Any timeout loses the payment of a slower survivor, and a lying leader ignores it |
| Let only as many vouched validators vote as the quorum lacks | They would first have to agree on who runs, without a quorum |
| Approvals after `--disk-is-current` too | Such a validator does not count toward f, so one liar could stop a quorum of intact disks |
| Wait for a validator that has never answered | A host that is gone for good would stop the recovery for ever |
| Approve only a proposal with all of the survivor's locks, in every view | A locked void that another survivor rejects would block a recovery that needs neither (`TestLockThatNoProposalCanKeepDoesNotBlockRecovery`) |

None of these was built. The first fix also waited for ever for a stale validator that had stopped, with which a model reviewer blocked an exact recovery. Its answer then expired after 10 s, which lost 20 of 20 payments if the only holder was stopped that long for its own vouch.
It now expires only without a veto. A model tester then lost all 20 by restarting that holder, which forgot its veto, so the vouched validators keep it (`TestRestartOfStaleHolderDoesNotWithdrawItsVeto`).
The reviewer found the rule sound otherwise. A survivor that was cut off for 20 s from before the vouch still lost all 20 ([KB1](kb01-old-images.md)).
The vouched validators also confirmed each other's old accounts, and now answer no read until their mark ends.

**Cost.** Two message kinds and an empty file. A recovery takes up to 10 s longer if a validator is offline, and its rounds resume after three checkpoints instead of two.
It waits if a survivor stops during it, or if only a stale disk holds a final payment. Vouching for one more validator no longer outvotes a liar ([KB146](kb146-liar-blocks-recovery.md)).

**Tests.** `replica/lost_votes_test.go`, with 5, 10 and 150 validators; `TestLostVotesOutlastStartsUntilTheyAreCleared`; eight mutations of R16.
