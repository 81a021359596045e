# KB255: a minority of wrong clocks moved the checkpoint time

**Found by** a model tester, on five validator processes. **Fixed.**

**Symptom.** Two of five clocks were a day ahead for 15 minutes, one right validator was down and another restarted. The checkpoint time moved a day ahead for good, and new payments were refused as expired.
One wrong clock and a lying leader did the same.

**Cause.** The fix of [KB34](kb34-clocks-ahead.md) let a validator report its own clock after 15 minutes, whatever the others showed. The median is over one proposal's reports, of which a minority of all clocks can be most:
four of ten among seven, as at 78884e1, or two of five among the three that [cosigning](../docs/safety.md#cosigning) permits.

**Fix.** After the 15 minutes, a report still omits a jump that at least half of the known clocks contradict.

| Option | Why not |
|---|---|
| Take a lower clock than the median of a short proposal | One liar could then hold the time back, and stored checkpoints would get other roots |
| No vote for a short proposal whose clocks disagree | One slow clock would prevent cosigning, and four of ten would still move the time |

**Cost.** While exactly half of the running clocks have missed an outage, the checkpoint time stays early until they are corrected; it used to follow after 15 minutes if a proposal had enough right clocks.
A validator whose clock stays ahead renews its leases at every checkpoint, as it did in the first 15 minutes.

**Tests.** `TestMinorityOfClocksNeverMovesTheCheckpointTime`, `TestHalfOfTheRunningClocksNeverMoveTheCheckpointTime`, and two mutations of R11.
