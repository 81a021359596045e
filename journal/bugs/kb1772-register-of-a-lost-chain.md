# KB1772: after a restore from an old archive, validators with registers stayed stale

**Found** by a model tester on real processes. Those without a vouch showed `joining` until the new chain had passed the last epoch of the lost one, which takes as long as the backup was old.

**Cause.** The procedure reset only the registers of the vouched validators, and the diagnosis named the register only in a stalled network.

**Fix.** The procedure resets every register that is ahead. A validator whose register is over four epochs beyond the network has the diagnosis `register_ahead`, with the command.

**Failed attempt.** A validator ignored its register's last epoch if that was over six checkpoints beyond the replies of the voting validators. In virtual time it then voted within 30 s of the restore.
But it voted in epochs for which its key had registered other votes, which R19 forbids, and `TestLastEpochOfTheRegisterOutlastsABoundary` failed. The change was discarded.
Any automatic reset does that. The validator cannot tell a lost chain from one that it is cut off from, in which its registered votes still bind it.

**Test.** `TestRegisterOfALostChainIsNamed`. `TestValidatorWithTheRegisterOfALostChainVotesAfterARestore` is expected to fail.
