# KB217: after a conflict, the wallet searched no archive

**Found** by a model reviewer, by reading, for a `KeepSigned` wallet with a [disputed sequence number](kb180-disputed-sequence-number.md). It also held after any conflict: a restored file that had signed the other file's coin without a connection paid that file's request again, once only an archive had it.

**Cause.** Archives were searched only after a skipped coin, as if a conflict implied a recent payment.

**Fix.** Every check for another file's payment includes the archives.

**Cost.** For 10 minutes after a conflict, a purchase takes up to one more round trip, or two with an archive, and a silent gateway adds 500 ms to each command. The search ends after 1 s and three round trips, because with 2 s a faulty archive delayed ordinary purchases beyond their promised time. The receipt of a listed payment gets that time again: a model reviewer showed that one limit for both paid twice with an archive 350 ms away. A reopened file also counts its own cancellations as conflicts.

**Tests.** `TestArchiveIsSearchedWithoutASkippedCoin`, `TestDistantArchiveProvesAPaymentAfterAConflict`. On real validators, the reviewer's 36 of 36 cases of this bug and KB219 paid once.
Five random workloads had no double charge; two of them missed the 5 s of `next-purchase` on an overloaded host, and passed in a rerun.

**Successors.** `TestExactRequestNeedsAConfirmationAfterASkippedCoin` and `TestRefusedSaleHidesNoPaymentOfAnotherFile` replace `TestArchiveIsSearchedWithoutASkippedCoin` and `TestDistantArchiveProvesAPaymentAfterAConflict`. The search for another file's payments is [deleted](../wallet-state-machine.md#replaced-tests).
