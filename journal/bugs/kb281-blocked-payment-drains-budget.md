# KB281: one blocked payment disabled the failover of all others

**Found** by a model tester. A shop repeated a payment behind a sequence gap for 90 s. With its first gateway paused, the next valid payment then took 4.7 s in both SDKs.

**Cause.** Gateways hold such a payment for the whole wait, so they look silent. Its hedges and retries emptied the budget and the reserve, and other payments waited for the timeout of their request.

**Fix** (`failover/charges.go`). A client counts the requests that the two balances pay for each payment ID, across calls. After 8, that payment leaves 16 in each.
The rule only denies requests, and a balance that a payment cannot use lifts no hold of [KB24](kb24-collapse-under-overload.md).

**Rejected.** A refund after a `pending` answer would refill the balances when the whole network is slow. A rule for `behind_gap` would miss other causes, and rely on an unproven claim.

**Cost.** While the balances are low, such a payment and its cancellation have one request at a time. Each new blocked payment still takes 8, so many at once can empty both balances until prompt payments refill them.
One new payment a second then leaves a silent gateway without them. In a lasting overload that adds up to one request of low priority a second for each client, unless answers with status 429 hold it back.
The counts restart once 1,024 payments have one.
A model reviewer showed a regression with one of three gateways paused: after outages of 25 to 65 s, 30 of 96 waiting payments took over 2 s, up to 5.2 s, instead of 4, up to 2.1 s. That is within the 10 s of a recovery. After a sequence gap closed, one took 3.3 s instead of 0.1 s. The fix stays, because the old fault delayed unrelated payments.

**Tests.** `TestBlockedPaymentLeavesOthersTheirFailover`, `TestBalanceThatAPaymentCannotUseLiftsNoHold`; `TestManyBlockedPaymentsLeaveOthersTheirFailover`, `TestEmptyBalancesAllowOneFailoverPerSecond`; the two about blocked payments in `clients/typescript/test/overload.test.js`.
