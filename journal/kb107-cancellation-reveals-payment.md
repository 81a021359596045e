# KB107: a shop's cancellation reveals the signed payment (open)

**Found by** a model tester, with one faulty validator of five.

**Symptom.** A shop cancelled payments that nobody had submitted. A faulty batcher packed some of them instead of their voids. The shop got a verified `final`, so no answer was wrong.

**Cause.** A void with `payee` or `secret` holds the payer's signature (R, S). Without it, anyone could invent a payment to itself and spend any payer's coin.

| Option | Verdict |
|---|---|
| Validators prefer a void to its target | The faulty batcher can withhold the void, and a faulty gateway can too |
| The void proves knowledge of S: it holds R, and a Schnorr signature of the void digest under the public point R + H(R, A, ID) A, whose discrete logarithm is S | The design to build. Not built or reviewed |

That design needs two new authorities in the API, batches and stored checkpoints, and a cofactored equation on which all verifiers agree. Both SDKs must sign with a raw scalar, which an Ed25519 interface for seeds does not offer.
Released clients would keep the flaw.

**Expected failure.** `TestForwardOfACancellationHoldsNoValidPayment`.
