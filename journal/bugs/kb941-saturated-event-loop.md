# KB941: the event loop limits the rate

**Found by** a model, in the search for the [highest rate](../highest-rate.md), which has the costs and two attempts to lower them. **Open.**

**Cause.** One thread admits, packs, votes and finalizes, so further cores do not help. In the simulator, five validators with 64 cores each at a quarter of the usual speed carry 6,000 payments/s with a p99 of 1 s. At 15,000/s, 97% have no outcome.

**Attempt, not kept.** With a [window at the terminals](kb24-collapse-under-overload.md#a-window-at-the-terminals), 44% had none. A fix needs a second thread for the gateway, which was not built.

**Expected failure.** `TestSpareCoresKeepTheLatencyAtFourTimesThePeakRate`.
