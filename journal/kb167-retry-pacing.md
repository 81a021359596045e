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

**Open.** A silent gateway suggests full links, and so keeps the pacing on. If one or two follow three that answer 429, a third model tester measured up to 2.14 s for 8 to 12 concurrent payments of a new client,
against 1.6 s without pacing. After 0.5 s of 429 from every reachable gateway, the slowest payment took 0.6 s longer than without pacing.
`TestSilentGatewaysBehindOverloadedOnesKeepTheLatency` is expected to fail.

**Cost.** The first 10 s of an overload of the links are [open again](kb24-collapse-under-overload.md#limited-links).

**Tests.** `TestPaymentsWaitForNoTrialWhileEveryGatewayAnswers`, `TestLeadingGatewaysThatReportAnOverloadKeepNoPaymentFromTheOthers`, `TestOverloadHoldsRetriesAndItsBacklogDrainsQuickly`, and `overload.test.js`.
