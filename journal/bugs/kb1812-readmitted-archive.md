# KB1812: a restore did not hear an archive whose validator had been admitted again

**Found** by a model tester on real processes. After the loss of all data directories, the others stayed at checkpoint 0.

**Cause.** The validator restarts under the peer ID of its last admission, which the others do not know, and a handshake binds that ID. The procedure asked for its join URL only if the genesis lacked its key.

**Fix.** The procedure asks for the join URL of every validator that was admitted after the genesis. The code is unchanged, so there is no new test. The tester's script passes with that step.
