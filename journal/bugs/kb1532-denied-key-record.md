# KB1532: a denied key record blocks the wallet

**Found** by a model as a tester. A second `set-recovery-key` waited 60 s and exited with 4, and the next refund was declined after 20 s.

**Cause.** A denied payment gets no entry, and is funded, so no void without a proof ends it. It stayed pending until its expiry.

**Fix. Invariant: a denied key record ends with a verified outcome.** Once two gateways have denied it or are unreachable, the others get 1.5 s. If none admits it, the wallet sends the payer's void, and returns the refusal with the code `key_record_denied`.

**Cost.** This is the one cancellation that follows claims. It moves no money and concerns no shop, and the caller can repeat the call. No account proof shows who may create a record.

**Tests.** `TestDeniedKeyRecordIsRefusedAndBlocksNoPurchase`, `wallet.test.js`.
