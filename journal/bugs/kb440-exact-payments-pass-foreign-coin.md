# KB440: concurrent exact payments pass the coin of another file

**Found** by a model tester, on five validator processes. A restored file repeated a batch of four top-ups while one of its two gateways was down, and paid 50.00 twice, in 2 of 2 runs. 583932b paid once. An open wallet that has paid within a minute does the same with all gateways up, as at 583932b.

**Cause.** Without two agreeing gateways, the account proof gets 2 s, but certification takes up to 6 s. `signNewPayment` then ignores the higher claim. The first payment is refused, and a later one takes a free coin before the wallet has learned that.

**Proposed fix, not built.** Give the proof its whole timeout, and decline while a higher claim is neither proven nor outdated by a later checkpoint. For the open wallet, sign an exact payment with a reference behind an unresolved one only once that run of payments has a verified own spend. Two files that send at the same time then remain, unless such payments are sequential.

**Expected to fail:** `TestConcurrentExactPaymentsPassNoCoinOfAnotherFile`, `TestRestoredFileSignsNoExactPaymentBeforeTheAccountProof`.
