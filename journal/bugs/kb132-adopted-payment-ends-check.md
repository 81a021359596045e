# KB132: a restored wallet file paid older invoices again

**Found** by a model tester. It repeated three paid invoices, newest first. It found the newest, and paid the other two again, although the gateways listed them.

**Cause.** A reopened wallet dated the period of [KB9](kb9-second-wallet-file.md) by the expiry of the record after the skipped coin. That of an adopted payment can be long past.

**Fix.** Only the expiry of a payment that this file has signed dates the period. A stored conflict starts it too.

**Cost.** A reopened wallet also makes the queries of KB9 for 10 minutes after its own cancellations: one round trip per purchase, or 1 s if only one of two gateways answers and the other is silent.

**Tests.** `TestRestoredWalletFileFindsOldPaymentsNewestFirst`, `TestRestoredWalletFileFindsAPaymentAfterAnOfflineSign`.

**Successors.** `TestNewFilePaysNoOldRequestAgainNewestFirst` and `TestRestoredFileSignsNoExactPaymentBeforeTheAccountProof` replace `TestRestoredWalletFileFindsOldPaymentsNewestFirst` and `TestRestoredWalletFileFindsAPaymentAfterAnOfflineSign`. The search for another file's payments is [deleted](../wallet-state-machine.md#replaced-tests).
