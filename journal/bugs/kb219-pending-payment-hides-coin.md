# KB219: a pending payment hid another file's payment

**Found** by a model reviewer, on a devnet. File A had a payment that never arrived, and file B paid a request with that coin. A then paid the same request with the next coin, although all gateways listed B's payment.

**Cause.** The account's sequence number was the one that A expected, so it saw no skipped coin and did not [ask](kb9-second-wallet-file.md). It learned of the conflict after it had signed, or with `KeepSigned` not before the expiry. An undelivered probe, or a refusal as `expired`, had the same effect.

**Fix.** A purchase also asks while a payment that it resubmits, or one whose coin any gateway calls spent, has no verified outcome. Dropping a filler of a spent coin, or any refusal for such a coin, counts as a conflict.

**Limit.** A wallet that stays open does not ask before it signs behind a running `Send`, or behind a kept payment whose coin was unspent at its latest account query. That is part of KB9.

**Cost.** Up to three round trips for the purchase after an unknown outcome, and for each purchase with `KeepSigned` while a submitted payment is unexpired.

**Tests.** `TestPendingPaymentHidesNoPaymentOfAnotherFile`, `TestVerifiedOutcomeOfAnEarlierPaymentEndsTheSaleQueries`.

**Successors.** `TestRangedPurchaseOfASecondPhoneMakesNoQuery` replaces `TestVerifiedOutcomeOfAnEarlierPaymentEndsTheSaleQueries`. The search for another file's payments is [deleted](../wallet-state-machine.md#replaced-tests).
