# KB107: a shop's cancellation revealed the signed payment

**Found by** a model tester, with one faulty validator of five.

**Symptom.** A shop cancelled payments that nobody had submitted. A faulty batcher packed some of them instead of their voids. The shop got a verified `final`, so no answer was wrong.

**Cause.** A void with `payee` or `secret` held the payer's signature (R, S). Without it, anyone could invent a payment to itself and spend any payer's coin.

**Fix.** The void [proves knowledge of S](../../docs/safety.md#proofs-of-a-signature). Both SDKs make the proof, and an honest gateway makes it for a client that sends the signature. Attestation requests, lookups and retries hold no signature.

| Option | Why not |
|---|---|
| Validators prefer a void to its target | The faulty batcher can withhold the void, and a faulty gateway can too |
| An equation of its own for the proof | As an Ed25519 signature under a derived key, it shares the edge cases and the tests of the existing verifiers |
| A uniform nonce | WebCrypto multiplies only by clamped scalars. TypeScript would need a runtime dependency, or its own multiplication by a secret. The clamped nonce costs one bit of security |

**Cost.** Wire version 7 and data directory 5. A shop's void has 32 more bytes in a batch, and each validator computes one more point multiplication for it. The largest entry grew from 242 to 306 bytes.
The proof needs the network ID, so `payment.NewSecretVoid` keeps the signature, and `Secret.SignVoid` is new. A client that sends the signature itself must still trust its gateways not to submit the payment.

**Tests.** `TestForwardOfACancellationHoldsNoValidPayment`, `TestGatewayConcealsTheCredentialsThatAClientSends`, `TestNoRequestOfACancellationHoldsTheSignature`, `internal/edverify/knowledge_test.go`, and the voids of `testdata/vectors.json` in both SDKs.
In the tester's case, whose client sends the signature, 90 of 90 cancellations now end refused.
