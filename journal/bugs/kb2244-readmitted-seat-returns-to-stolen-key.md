# KB2244: a seat that was admitted again returned to its stolen operator key

**Found** by a model tester on validator processes, in 2 of 2 runs. After an expulsion, the validator joined again with its voting key as the operator key, and handed the new seat to the stolen `seat.key`.

**Cause.** The fix of [KB2103](kb2103-seat-returns-to-replaced-key.md) asked whether the key is in the genesis, and not whether the seat is.

**Fix.** Only the seat that the genesis gives to that voting key goes to `first_operator_key`. Each admission has a new seat ID.

**Test.** `TestGenesisKeyThatIsAdmittedAgainIgnoresTheFirstOperatorKey`.
