# KB1515: an expired sale blocks the TypeScript wallet

**Found** by a model as a tester. After a payment was repeated 1 s after its expiry, all purchases at a printed code got `earlier_payment_pending`.

**Cause.** The TypeScript host reported every 400 or 422 as a decline, which suspends the payment. The shared traces cover only the state machine.

**Fix. Invariant: in both SDKs, only a claim that the payment is unpayable suspends it.**

**Test.** "a payment that gateways decline as expired blocks no later purchase" in `wallet.test.js`.
