# KB1830: a pending tip is resubmitted after an unanswered search

**Found** by a model as a tester. One device's submission of 4.00 was lost, and another paid 3.50. The first one's connection returned during its repeat, and the debit was 7.50.

**Cause.** Only a new payment required an answer to the search. A search fails at once without a connection, and the submission then retried until its timeout.

**Fix.** **Invariant: a chosen amount leaves the wallet only after an answered search or a confirmation.** A resubmission repeats the search until it has an answer, and asks for the outcome in between. `Sign` of a pending payment asks for the confirmation, and otherwise reports an unknown outcome.

**Cost.** A pending tip is not resubmitted while no gateway lists the payments of its sale. Showing it again without a connection needs the confirmation.

**Tests.** `TestPendingAmountIsResubmittedOnlyAfterAnAnsweredSearch`, `TestUnansweredSearchDisclosesNoPendingAmount` (in the traces) and `wallet.test.js`.
