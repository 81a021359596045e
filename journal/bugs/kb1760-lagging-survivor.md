# KB1760: a recovery waited for a lagging survivor

**Found** by a model tester on real processes. One of five validators was cut off for 6 s, and two others lost their disks. It stayed two checkpoints behind, and the help of `vouch` said to wait until all show the same one.

**Cause.** A voter applies a checkpoint only with a reservation that a quorum has acked, and stale validators ack none. That is R13. The help and the restore procedure asked for more than a recovery needs.

**Fix.** Both wait only for the stale validators, and the survivor's diagnosis says so. It catches up after the vouch.

**Rejected.** The survivor could catch up as a follower after a restart, but its disk would then be unconfirmed, and the quorum would lack one more validator. So it still lags until the vouch.

**Failed attempt.** A voter applied a checkpoint without a reservation once it had got no certificate for 10 s. The survivor then caught up before the vouch.
But it opened epochs that had neither a certificate nor a reservation, so a later image of its disk could pass the stale test without those votes. `TestLaggingVotersWithEndedReservationsCompleteAQuorum` failed, and the change was discarded.

**Second failed attempt.** Such a voter became a follower with a confirmed disk, until it had a reservation again. It caught up before the vouch, and voted in no unreserved epoch.
But a follower compares each checkpoint with the disk of its start, so it took its own report for a rollback, and marked an intact survivor as stale.
A repair must renew that and the other state of a start, such as the record of a lag. That was not built, because the wait delays no recovery.

**Tests.** `TestLaggingSurvivorDoesNotBecomeStale` fails with the second attempt. `TestVouchResumesANetworkWhoseSurvivorLags`, `TestVoterWithoutAReservationSaysThatARecoveryNeedNotWait`. `TestLaggingSurvivorCatchesUpBeforeAVouch` is expected to fail.
