# KB1904: a busy payer does not recover from a pause

**Found by** a model tester, on five processes with worldwide delays. Two paused for 3 s, while one payer sent 1,500 ranged payments/s. Up to 68% had no outcome, for 24 to over 74 s. Without the pause the p99 was 0.55 s.
dce93572 has it too: 36% had no outcome, for 44 s, and it also showed at 500/s. **Open.** It is a form of [KB350](kb350-second-entry-holds-a-coin.md) that sustains itself.

**Cause,** by reading. The backlog waits in the sequencer's lane for longer than its timeout. The retry then takes the next lane, so two lanes number the same coins and only a checkpoint settles them. That wait is the next backlog.

| In the simulator, at 1,000/s | Seeds with over 1% of timeouts |
|---|---|
| With the windows of KB23 alone | 1 of 4 |
| Gateways skip a lagging sequencer. Undone | 2 of 4 |
| They do not | 2 of 7 |
| Attempt, not kept: a payment waits up to 8 s for a sequencer without credits | 2 of 7 |

**Expected failure.** `TestBusyRangedPayerRecoversFromAPauseOfTheQuorum`.
