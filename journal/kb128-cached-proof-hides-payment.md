# KB128: a cached proof hid a second payment

**Found** by a model tester. With 260 ms between validators, a gateway that had collected the attestations of one payment beforehand hid the other from all 18 runs of `payment wait`.

**Cause.** A new client asks every gateway for attestations, so no honest one reported within the 200 ms of [KB48](kb48-hidden-second-payment.md).

**Fix.** Once a payment is verified, both SDKs ask each gateway that still collects for a report without attestations. That costs up to three more requests for each wait.

**Tests.** `TestWaitProvesASecondPaymentWhoseAttestationsAreSlow`, and "a wait proves a second payment that the collecting gateway omits" in `wait.test.js`.
