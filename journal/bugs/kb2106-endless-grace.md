# KB2106: repeated short outages postpone releases without a limit

**Found** by a model reviewer of [KB1614](kb1614-outage-across-deadline.md), in a unit test: 30 days, with half of the time in steps of 10 s. Faulty leaders can cause such steps.

**Cause.** Each step extended the running grace by twice its duration, and kept its start.

**Fix.** From 48 hours after its start, only a step of an hour extends a grace. It then ends within 48 more hours, and the next one has a new start. The start cannot advance instead, because two consecutive snapshots must give the same verdicts.

**Cost.** An outage of under an hour in such an old grace adds no time for the operator.

**Test.** `TestShortOutagesPostponeNoDeadlineForEver`.
