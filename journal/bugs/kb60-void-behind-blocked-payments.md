# KB60: a limit rejected the void that would clear it

**Found by** several model testers, on validator processes.

**Symptom.** With 33 payments or voids of one payer behind a gap, idle gateways answered 429 to the void of the missing sequence number. The wallet could not pay until the expiry.

**Cause.** A new void needed fewer than 33 blocked payments of its payer, whatever its sequence number. The general room for blocked payments had the same flaw at a few thousand,
also for the 422 of an unfunded payment, and richer payers could fill it. After an expiry, a gateway also took the replacement of a payment for a blocked rival.

**Fix** (`gateway/blocked.go`).

- The limit of 32 is gone.
- If the room is full, a payer's next coin has an exemption for one payment, one void with a proof and one without. Rivals are free, so it cannot be unlimited.
- Any other payment evicts its payer's highest blocked one. With the exemption alone, a series that arrives in random order would advance by one coin for each retry.
- One payer takes at most 4,096, which leaves room at every priority. Payments that become blocked after their admission had no limit below that of the whole gateway, and now have half of it.
- A gateway forwards up to 128 voids ahead of a busy payer's chain instead of 16.

**Rejected.** Evicting the payments of another payer would let many poor accounts take the room of a rich one. Eviction for keys without an account was built and removed: it only let them exceed the limit on answers of `pending`.
Accounts of at least a payer's priority can still fill its room for payments behind a gap, and thousands of them its exemptions.

**Cost.** A held request can get a late 429. With 5 validators on 4 shared cores and 16,384 sequence numbers in random order at one gateway, the cancellation of the first took 260 ms, and voiding all took about 55 s (one run each).

**Tests.** `TestBlockedPaymentsNeverDeclineTheNextSequenceNumber` and the four after it in `internal/gateway/blocked_test.go`.
