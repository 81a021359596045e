# KB167: gateways that answer 429 keep payments from the others

**Found by** a model tester, in the [fix of KB24](kb24-collapse-under-overload.md), before any release. It affected both SDKs.

| Trigger | Cause | Highest latency before and after this fix |
|---|---|---|
| The first gateway of a new client answers 429 to 12 payments | The smaller budget ran out, and that gateway's `Retry-After` then applied to all | 4.3 s; 0.49 s |
| The first three do so | Their reports held the retries to every gateway | 2.5 s; 0.50 s |
| All do so for 0.5 s | The pacing lasted for 5 s | 3.8 s; 1.6 s |

A second tester found that a new client whose first gateway is down still took 2.5 s for 12 payments on a slow network.

**Fix.** The first budget is 32 again, and pays for requests to gateways that have reported no overload, unless one is silent. Without a budget such a gateway gets one rejected payment, and all of them after a prompt outcome.
The pacing ends after 1 s without a failed request or a silent gateway. The second tester's cases then take at most 1.3 s.

**Failed attempts.** Three exemptions each brought the collapse back: for every gateway without a report; for those while none is silent; and for all after 1 s without a 429.

**Silent gateways.** Any silent gateway suggested full links, and kept the pacing on. If one or two followed three that answer 429, a third model tester measured up to 2.14 s for 8 to 12 concurrent payments of a new client.
Now a gateway that has never answered counts only if a 429 was slow too, and rejected payments also try the two gateways behind it. That tester's cases take at most 1.54 s.

| Variant | Slowest of 12 payments, in two real cases | Final/s in the simulated overload of KB24, mean of 16 seeds |
|---|---|---|
| Before | 2.0 s; 3.3 s | 302 |
| Ignore every gateway that has never answered | Not run | 281 |
| Unless a 429 was slow | 2.0 s; 2.3 s | 303 |
| That, and the reserve pays for rejected payments | 1.5 s; 2.1 s. In a model, 32 payments took 5.8 s instead of 4.3 s | Not run |
| Chosen | 1.3 s; 1.3 s | 315, on a later commit |

**Cost.** The first 10 s of an overload of the links are [open again](kb24-collapse-under-overload.md#limited-links). After 0.5 s of 429 from every reachable gateway, the slowest payment took 0.6 s longer than without pacing.
Behind three overloaded and three silent gateways, a payment without a budget waits for `Retry-After`, as it does without pacing.

**Tests.** `TestSilentGatewaysBehindOverloadedOnesKeepTheLatency`, `TestPaymentsWaitForNoTrialWhileEveryGatewayAnswers`, `TestLeadingGatewaysThatReportAnOverloadKeepNoPaymentFromTheOthers`, `TestOverloadHoldsRetriesAndItsBacklogDrainsQuickly`, and `overload.test.js`.
