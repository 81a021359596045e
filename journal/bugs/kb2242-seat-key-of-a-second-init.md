# KB2242: a second `node init` claimed the control of an existing seat

**Found** by a model, and shown on a validator process, and by a model tester after an upgrade. On a rebuilt host, `node init` without `--join-url` created a new `seat.key`, and said that it controls the seat.
If the restored voting key still controlled its seat, the validator did hand it to that key, which the manual calls useless. Otherwise the commands signed with it, and were refused.

**Cause.** Nothing tied `first_operator_key` to the voting key that was created with it ([KB1443](kb1443-default-operator-key.md)).

**Fix.** `node init` also writes `first_voting_key`, and any other voting key keeps its seat, with a warning. The command says which seat the key will control, and creates none beside an existing genesis. The other commands name a `seat.key` that controls no seat.

**Cost.** A voting key that is replaced before the genesis keeps the control of its seat, unless the operator deletes that setting.

**One backup is not enough.** A seat that a backup of the voting key alone recovers is also taken by a leak of that key, because the thief and the owner then hold the same secret.
Deriving the voting key from `seat.key` would leave one file to back up, but not the one that earlier manuals name, so it was not built.

**Tests.** `TestSeatKeyOfASecondInitControlsNoExistingSeat`, `TestInitClaimsNoControlOfAnExistingSeat`, `TestVotingKeyDoesNotControlItsSeatByDefault`.
