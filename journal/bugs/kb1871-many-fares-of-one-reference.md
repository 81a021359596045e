# KB1871: two journals both reported fares as `captured` if over 16 had one reference

**Found** by a model tester, on five validator processes without a fault. 24 riders paid one request. A second depot started after the first had ended, and reported 8 fares as `captured` again, in 4 of 4 rounds.

**Cause.** The search of [KB1824](kb1824-new-capture-reported-earlier.md) read only the newest 16 payments of the reference.

**Fix.** Both SDKs ask for the capture by its `payment_id`, which they know before they send it. That needs no further request.

**Limit.** A capture with another last epoch has an unknown ID. Beyond the newest 16, its fare is `unattributed`, which counts nothing twice.

**Tests:** `TestSecondJournalFindsACaptureBeyondTheNewestOfItsReference` and `reserve_faults.test.js`.
