# KB128: a cached proof hid a second payment

**Found** by a model tester. With 260 ms between validators, a gateway that had collected the attestations of one payment beforehand hid the other from all 18 runs of `payment wait`.

**Cause.** A new client asks every gateway for attestations, so no honest one reported within the 200 ms of [KB48](kb48-hidden-second-payment.md).

**Fix.** In both SDKs only the first gateway collects ahead of the outcome, so a new client needs one more round trip if that gateway is faulty. Once a payment is verified, a gateway that still collects is asked for a report too.

**Failed attempt.** That last request alone came too late on a link with a round trip of over 200 ms, as a second model tester showed.

**Cost.** That round trip, and one further request in some waits. [KB181](kb181-second-gateway-hides-payment.md) sends it earlier.

**Tests.** `TestWaitProvesASecondPaymentWhoseAttestationsAreSlow`, and "a wait proves a second payment that the collecting gateway omits" in `wait.test.js`.

**Successors.** `TestNoGatewayHidesAPaymentFromAWatch` replaces `TestWaitProvesASecondPaymentWhoseAttestationsAreSlow`. A wait now [returns at the first verified payment](../sale-results.md#replaced-tests), and only a watch promises the others.
