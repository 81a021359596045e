# KB198: a wait dropped a payment that the third gateway had reported

**Closed** by [waits that claim no completeness](../sale-results.md), which deleted the timers and replaced the tests that this entry describes.

**Found** by a model tester. Two honest gateways had synced from an image between two payments of a sale. Both SDKs returned one payment, although the third had reported both.

**Cause.** Two gateways that agreed ended the wait, also while a report awaited its proof.

**Fix.** The result waits for that proof. With that alone, 1 of 16 waits still ended just before the third report arrived, so it also waits 25 ms for that report.

**Cost.** A faulty gateway adds 25 ms. One that invents a payment and withholds the proof adds 5 s to each `payment wait`, and to the waits of a kept client until it has failed once in 10 minutes. A slow proof looks the same. `WatchPayments` and `--follow` have no such delay.

**Tests.** `TestWaitProvesAPaymentThatOnlyTheThirdGatewayReports`, `TestGatewayThatWithholdsAProofDelaysOneWait`, and their counterparts in `wait.test.js`.

**Successors.** `TestNoGatewayHidesAPaymentFromAWatch` and `TestUnprovenClaimDelaysNoWait` replace `TestWaitProvesAPaymentThatOnlyTheThirdGatewayReports` and `TestGatewayThatWithholdsAProofDelaysOneWait`. A wait now [returns at the first verified payment](../sale-results.md#replaced-tests), and only a watch promises the others.
