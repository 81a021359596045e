# KB2241: nobody caught up from the old key of a pending handover

**Found** by a model, by reading, and shown in virtual time with both wire versions. If only the disk of an old key survived, within five checkpoints of its handover, the erased members stayed at the genesis.

**Cause.** Such a key answers no progress request, because it can run beside its successor (R20). So no peer learned of its checkpoints.

**Fix.** After 10 s without a certificate, it serves its checkpoints, and gives the progress reply of a stale disk. No stale test and no normal path counts that reply, and an erased disk of that seat would give it too.
From wire version 10 on, it now gives the limited reply of [KB1060](kb1060-quorum-needs-a-handover.md) instead, at any time.

**Tests.** `TestMembersCatchUpFromTheOnlyDiskOfARetiringKey`, and `TestRetiringKeyLimitsItsReplyInAStalledNetwork`, which replaces `TestRetiringKeyGivesNoCountedReplyInAStalledNetwork`.
