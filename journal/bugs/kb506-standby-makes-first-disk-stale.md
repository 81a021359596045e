# KB506: a stale standby made the first host's disk stale

**Found** in a test with real etcd, written by a model. A standby had run while the others were no quorum. The first disk then matched its register, but was marked stale, so the halt went on until a vouch.

**Cause.** The standby sent a reservation that the first disk lacked, which R13 takes for a proof of a rollback.

**Fix.** A start makes no reservation before its first stamp, until which the register names the other disk. It cannot vote or ack before then, so that only withholds messages.

**Cost.** None was measured. Such a validator's first reservation can take one more round trip before it votes.

**Tests.** `TestStandbyReservesNothingBeforeItsFirstStamp`, and `TestEtcdStaleStandbyLeavesTheFirstDiskCurrent`, which no longer vouches.
