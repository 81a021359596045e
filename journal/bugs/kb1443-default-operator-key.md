# KB1443: by default the online key controls its seat

**Open. Found** by a model reviewer. In the genesis a seat's operator key is its voting key, so one leak takes the seat until `set-operator-key` has run. A thief can likewise name an account's first recovery key.

**No fix was attempted.** The seat needs an operator key in the descriptor and the genesis, which is a new format. The account needs a delay for a first recovery key, which is a new rule of the ledger.

**Test.** Expected to fail, for the seat: `TestVotingKeyDoesNotControlItsSeatByDefault`.
