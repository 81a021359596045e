# KB2243: one validator with a lost change stopped a restored network

**Partly fixed. Found** by a model tester on seven validator processes, in 4 of 4 runs. A network was restored from a backup before a change of the validators, and ran past its boundary.
An offline validator then returned with its archive or its data directory. All seven stored the lost change and stopped for good, without evidence.

**Cause.** A change needed only its certificate, and a validator with a change votes no more in the earlier configuration (R20). It then waited for a boundary that it had passed, so no checkpoint was ever compared. An archive supplied its changes before any comparison of its history.

**Fix.** A validator stores no change from a peer if its ledger has passed that boundary without it. If f+1 peers send one, it stops with the evidence, because it can be among [leaked keys](kb801-start-without-a-later-change.md).
It also does so if a join URL has supplied such a change. A validator with a conflict passes no change on to its peers. An archive supplies its changes only for a restore, or if the ledger needs them.
The status of a validator that waits for a boundary also had the stale mark of its start, and now has the present one.

In the tester's two cases, the six other validators then stayed healthy, and a new payment was final (one run each).

A model reviewer then stopped all validators with two holders that never ran at the same time. A sender now counts only until it starts without the change. An expiry after 10 s was undone, because above 512 validators the f+1 senders take longer than that. So a holder that is only stopped still counts, as a model tester has shown.

**Cost.** An erased validator no longer learns of changes from its archive before it has asked the peers for 10 s. One that has passed a boundary among leaked keys stops at the word of f+1 later members, instead of one.

**What remains.** A validator that returns with the lost change in its data directory reports only `stalled`. It accepts no message of the earlier configuration, whose keys can have leaked, so it gets no evidence. It answers no terminal.
The reviewer also stopped all validators, now with evidence, in two more ways: the holder was their join URL, or an erased validator took the change from it, and so became sender f+1.
They then have the inputs of a validator among leaked keys, which must stop. Only the vouch tells the two apart, and no checkpoint records it. A validator of dce93572 takes the change too. An operator's setting that names the discarded change is left to try.
If the restored network is still before that boundary, it cannot tell the change from one that it has missed ([KB1411](kb1411-archive-behind-a-change.md)).

**Failed attempt.** A validator stopped with a conflict once f+1 members of its own configuration still sent messages of the previous one, 10 s after its first notice to each. That needs no earlier key, and the returning validator then reported the fork.
But honest members look the same if they receive nothing. With 2 of 6 or 3 of 10 validators in that state across a change, all others stopped with a false conflict within 60 s of virtual time. The change was discarded.

**A fix that works, and awaits a review.** A peer whose ledger contradicts a change answers its holder with the ledger's configuration and checkpoint, in a new message of wire version 10. The holder stops with the conflict once n-quorum+f+1 members of its own configuration have passed the boundary, so that its history can have no quorum.
A peer first waits for 10 s and f requests, so that f+1 holders still stop it. That took about 40 lines, and `TestValidatorWithALostChangeReportsTheFork` passed. On seven processes, the returning validator reported `conflicting_checkpoint`, and the other six stayed healthy.
With the holder as their join URL, all seven still stopped (one run each). It adds a reason to stop to R20, which needs an independent review, so it was not kept.

**Tests.** `TestOneValidatorWithALostChangeStopsNoOther`, `TestChangeThatOverAFifthShowIsAConflictAndIsNotStored`, `TestStoredChangeOfAnotherHistoryIsAConflictAndIsNotPassedOn`, `TestArchiveSuppliesItsChangesOnlyWhenTheLedgerNeedsThem`, `TestObserverStatusOmitsAStaleMarkThatHasBeenCleared`.
`TestLostChangeOfOneValidatorAtATimeStopsNoOther` has the two holders. `TestValidatorWithALostChangeReportsTheFork` and `TestErasedValidatorBesideALostChangeStopsNoOther` are expected to fail.
