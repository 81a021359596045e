# KB1604: a delayed release emptied a reserve that `open` reported as funded

**Found** by a model tester, on five validator processes with a delaying proxy. `open` reported 20.00 while the reserve held 5.00, and the rider was later denied.

**Cause.** The balance was read before the lock, and only a lock ends earlier releases.

**Invariant: `open` returns only what a checkpoint with its lock proves.** It is now a loop that reads the ledger, sends the one payment that is missing, and reads again. A call that sends nothing needs a current checkpoint.

**Tests:** `TestOpenReportsTheBalanceAfterALateRelease`, `TestReserveModel`.
