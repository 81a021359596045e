# KB941: the event loop limits the rate

**Found by** a model, in the search for the [highest rate](../highest-rate.md), which has the costs and two attempts to lower them. **Open.**

**Cause.** One thread admits, packs, votes and finalizes, so further cores do not help. In the simulator, five validators with 64 cores each at a quarter of the usual speed carry 6,000 payments/s with a p99 of 1 s. At 15,000/s, 97% have no outcome.

**Attempt, not kept.** With a [window at the terminals](kb24-collapse-under-overload.md#a-window-at-the-terminals), 44% had none. A fix needs a second thread for the gateway, which was not built.

**Two models of a fix.** Both changed only the simulator, in single runs of the expected failure. There the submissions alone, with their repetitions, take the whole loop.

| Model | No outcome | Latency |
|---|---|---|
| Unchanged | 95% | |
| The host answers as unavailable while 256 calls wait for the loop | 23% | p50 of 5.1 s |
| `Submit` costs the loop nothing, as an estimate for a second thread | None | p99 of 0.36 s, with the loop 84% busy |

So a second thread could suffice at this rate, with little to spare. A node already takes at most 256 submissions in an iteration, and the simulator has no such limit, so it probably overstates the collapse.

**Expected failure.** `TestSpareCoresKeepTheLatencyAtFourTimesThePeakRate`.
