# KB167: gateways that answer 429 keep payments from the others

**Found by** a model tester, in the [fix of KB24](kb24-collapse-under-overload.md), before any release. It affected both SDKs.

| Trigger | Cause | Highest latency before and after this fix |
|---|---|---|
| The first gateway of a new client answers 429 to 12 payments | The smaller budget ran out, and that gateway's `Retry-After` then applied to all | 4.3 s; 0.49 s |
| The first three do so | Their reports held the retries to every gateway | 2.5 s; 0.50 s |
| All do so for 0.5 s | The pacing lasted for 5 s | 3.8 s; 1.6 s |

**Fix.** A gateway that has reported no overload gets one rejected payment without a budget, and all of them after a prompt outcome. The pacing ends 1 s after the last 429, unless one of those gateways is silent.

**Failed attempt.** Exempting every gateway without a report brought the collapse back, with 62 to 69 payments/s: all waiting retries went to one such gateway at once.

**Cost.** The goodput of that test fell to between 197 and 243/s. With a reserve that starts empty it is 234 to 287/s in four seeds, so one is below the required 240.
A new client with 12 payments at once, whose first gateway is down, takes 1.2 s.

**Tests.** `TestLeadingGatewaysThatReportAnOverloadKeepNoPaymentFromTheOthers`, `TestOverloadHoldsRetriesAndItsBacklogDrainsQuickly`, and `overload.test.js`.
