# KB1871: two journals both reported fares as `captured` if over 16 had one reference

**Found** by a model tester, on five validator processes without a fault. 24 riders paid one request. A second depot started after the first had ended, and reported 8 fares as `captured` again, in 4 of 4 rounds.

**Cause.** The search of [KB1824](kb1824-new-capture-reported-earlier.md) read only the newest 16 payments of the reference.

**Fix.** If that list is full and lacks the capture, both SDKs look up its ID, and verify a final one by its receipt.

**Failed attempt.** The search's parameter `payment_id` changed nothing on real validators: it finds only payments of stored checkpoints.

**Cost.** One more request for each such capture, and the wait for a receipt if it is final. After 10 s without one, both journals report it.

**Limit.** A capture with another last epoch has an unknown ID. Beyond the newest 16, its fare is `unattributed`, which counts nothing twice.

**Tests:** `TestSecondJournalFindsACaptureBeyondTheNewestOfItsReference` and `reserve_faults.test.js`.
