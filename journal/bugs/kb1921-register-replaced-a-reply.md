# KB1921: a fencing register replaced a reply of the stale test

**Found by** a model tester, on six validator processes. **Fixed** by undoing an unreleased change.

**The change.** For [KB15](kb15-crash-with-long-reservation.md), [KB16](kb16-intact-disks-wait.md) and [KB30](kb30-unsigned-claims.md), a disk that had voted under its register, and was not behind it, passed after 10 s with the replies of a bare quorum.
Four of six validators with registers then resumed by themselves.

**Symptom.** Two of six validators were rolled back together with their etcd. They voted in a bare quorum, without a liar or a vouch. 10 of 10 final payments were lost, and a rival became final. The last release waits there.

**Cause.** Such a register has the value of an intact validator's. The argument assumes that this never happens, but the stale test had covered it.

**Fix.** A disk with a register takes the whole test again. For the same reason, a voter is [known to be current](kb118-image-after-partition.md) only after an image that replaced a slow replay, and not after one for pruned logs.

**Tests.** `TestEtcdRegistersConfirmNoDiskInABareQuorumOfSix` and `TestVoterIsNotKnownCurrentIfThePeersHavePrunedTheirLogs`.
