# KB2103: a seat returns to its replaced operator key

**Found** by a model reviewer of [KB1443](kb1443-default-operator-key.md), on validator processes, 2 of 2 runs. After `set-operator-key` to the voting key, the validator handed the seat back to the replaced `seat.key`.

**Cause.** The validator takes each seat whose two keys are equal for one that has never had another operator key. The governance state does not record the difference.

**Fix.** The commands refuse to sign or submit that operation. And only a voting key of the genesis hands its seat over, because the keys can also become equal in a rotation.

**Cost.** No command returns a seat to its voting key. The ledger still accepts that operation from an earlier program.

**The backup.** A new network's seat needs `seat.key` as well as the voting key. No safe way back exists: if a backup of the voting key alone recovers the seat, so does its leak. The changelog has the step.

**Tests.** `TestVotingKeyDoesNotControlItsSeatByDefault` and `TestLaterVotingKeyIgnoresTheFirstOperatorKey`. The mutations are named `seat key`.
