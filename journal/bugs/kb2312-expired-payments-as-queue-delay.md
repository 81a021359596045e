# KB2312: one user's expiring payments gave others status 429

**Found by** a model tester, on five validator processes without a fault. A user submitted 120 payments a second, 20 ms before their expiry, and 3 to 7% of the other payments were rejected.

**Cause.** An admitted payment that expired on its way got no entry, so its wait counted as the queue delay of the lanes.

**Fix.** An expired payment is not overdue.

**Test.** `TestExpiredPaymentsAreNoQueueDelay`.
