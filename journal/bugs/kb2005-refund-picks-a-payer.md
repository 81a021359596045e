# KB2005: a refund by request chose one of two payers

**Found** by a model tester, on real processes. Two customers had paid one invoice, and only an archive still had both payments. `payment refund REQUEST` refunded the first one that it listed.

**Cause.** After its first payment, a wait requested no further receipt, so that a liar cannot delay a sale. Old payments have only receipts, and the command took a list of one for the only payment.

**Fix.** In both SDKs, a wait whose first payment needs a receipt gets those of the others in that answer too. `ReceivedPayment.IsOneOfSeveral` marks any further claim, proven or not, and the command then asks for `--payment`.

**Cost.** A faulty gateway can make the command ask for that flag. If it is the only one that has an old payment, it can delay the wait by one request.

**Tests.** `TestWaitReportsEachOldPaymentOfOneAnswer`, and "KB2005: a wait reports each old payment of one answer" in `wait.test.js`.
