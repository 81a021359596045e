# KB109: a final payment expired after the year 9999

**Found by** a model tester, with one faulty validator of five.

**Symptom.** The faulty validator forwarded such a payment. It became final, and no wait for its sale showed it, because RFC 3339 cannot express its expiry.

**Cause.** Only the JSON decoder and voids checked the range.

**Fix.** A batcher drops such a forward, and a batch with such a payment is invalid. Stored checkpoints and the write-ahead log are not checked again, so they replay as before.

**Cost.** A payment of that kind that is already final still has no sale. If one is in a live batch at the upgrade, a validator that lacks that batch no longer accepts it.

**Tests.** `TestBatcherPacksNoPaymentBeyondTheLatestExpiry`, and a case of `TestVerifyRejectsInvalidBatches`.
