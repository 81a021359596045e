# KB294: a wallet of version 1 reports an old final payment as unknown

**Fixed.** If a gateway has forgotten the outcome and none reports the payment as pending, the wallet returns the recorded outcome and marks it as unverified (`EvidenceTrust`). Test: `TestVersion1WalletReturnsAFinalPaymentBeyondTheRetention`.

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found by** a model tester, in 2 of 2 runs, by repeating a request that its gateways had forgotten. It is not paid again.

**Cause.** Version 1 does not record whether an outcome was verified or trusted, so the wallet asks again.

**Not built.** Taking those records as verified would turn a trusted gateway's false answer into a verified one.

**Test.** Expected to fail: `TestVersion1WalletReturnsAFinalPaymentBeyondTheRetention`.
