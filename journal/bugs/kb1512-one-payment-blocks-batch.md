# KB1512: one payer's gap, or one malformed payment, blocks a batch

**Found by** a model tester, on real processes. One missing payment left 1,764 of other payers unknown, and one malformed payment 63.

**Causes.** Each of the 32 open groups held a blocked payment until the deadline. TypeScript accepted a replaced request with the last epoch 0, and a group never split after HTTP 400.

**Fix.** A payer's first payment behind a gap gets a submission of its own, which takes no group's place. The later ones wait outside all groups, and are unknown without a request if the gap outlasts that submission.
A group splits if a gateway finds its request malformed, and TypeScript checks the replaced requests as Go does.

**Cost.** A payment that leaves its group has its own timeout, so a call without a deadline can take that much longer.

**Tests.** `testdata/batch_traces.json`.
