# KB742: a short stall multiplies the requests

**Found by** a model, in a [soak](../soak.md#open). **Open.**

**Cause.** A stall of the whole network looks to each terminal like the power loss of its gateway. So every waiting payment goes to two more gateways, and the next ones start at two or three.
In the model of package `failover`, a stall of two latencies gives 3.8 requests for each payment of the next 2 s.

| Attempt, not kept | Requests for each payment | Tests that it broke |
|---|---|---|
| A new payment starts at one gateway although the best two are overdue | 3.4 | None |
| That, and a payment leaves a silent gateway for only one other | 3.1 | `TestAllPaymentsLeaveASilentGateway` |
| A budget of 8 requests instead of 32 | 3.5 | Two |
| While a proven gateway is silent, only one payment hedges until a hedge has won. A first gateway that wins is no longer overdue | 3.6 | `TestAllPaymentsLeaveASilentGateway`, with up to 8 slow payments where 3 may be, and `TestEmptyBalancesAllowOneFailoverPerSecond` |

**Expected failure.** `TestShortStallOfAllGatewaysAddsFewRequests`.
