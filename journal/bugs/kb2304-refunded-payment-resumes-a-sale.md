# KB2304: a refunded payment paid a resumed sale

**Narrowed. Found by** a model tester, with only the product's commands. It is a regression of the fix of KB1505.
A sale ended as unknown, its payment became final, and the shop refunded it. Any time later, `payment submit --new-sale` accepted the same file without the mark of a repeat.

**Cause.** The stored start never expired, and a refund did not end it.

**Fix.** `payment refund` ends the open sale on its own device. A sale that is resumed after over 5 minutes has the mark of a repeat, because other devices can have dealt with its payment.
A second model tester got that mark for a retry that itself moved the money. So such a retry first begins a new sale, which takes about 5 s, and only a payment that precedes that one is marked.

**Open.** A till cannot learn of another device's refund: its reference follows from a refund ID that only that device knows.
Marking every resumed sale would close the rest, but fails `TestRepeatedSubmissionResumesItsNewSaleUntilTheOutcomeIsReported`: the till's own retry would then be told that an earlier sale has taken the money.

**Tests.** `TestRefundEndsTheOpenSaleOfItsPayment`, `TestSaleThatIsResumedLateHasTheMarkOfARepeat`. `TestSaleThatAnotherDeviceHasRefundedIsNotPaid` is expected to fail.
