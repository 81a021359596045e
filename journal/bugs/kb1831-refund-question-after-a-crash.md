# KB1831: a crash skips the confirmation of a refund

**Found** by a model as a tester. A refund was killed after its reservation. Its repeat asked nothing, and 20.00 was refunded for a sale of 10.00.

**Cause.** Only a new reservation asked for the refunds of other files, but the reservation is durable before the answer.

**Fix.** Only a pending or final payment shows that the confirmation was given. An answer that leaves too little of the sale also releases an earlier reservation.

**Cost.** One lookup in the wallet file for each refund.

**Tests.** `TestReservedRefundWithoutAPaymentNeedsTheConfirmation`.
