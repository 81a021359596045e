# KB440: concurrent exact payments pass the coin of another file

**Found** by a model tester, on five validator processes. A restored file repeated a batch of four top-ups while one of its two gateways was down, and paid 50.00 twice, in 2 of 2 runs. 583932b paid once. An open wallet that has paid within a minute does the same with all gateways up, as at 583932b.

**Cause.** Without two agreeing gateways, the account proof gets 2 s, but certification takes up to 6 s. `signNewPayment` then ignores the higher claim. The first payment is refused, and a later one takes a free coin before the wallet has learned that.

**Fixed.** A payment with a reference passes no coin whose spender the file does not know: `Send` signs one behind another only after an own verified spend in the same run. No longer proof timeout is needed, and a false claim declines nothing. See [the options](../wallet-state-machine.md#findings-of-the-independent-check).

**Tests:** `TestConcurrentExactPaymentsPassNoCoinOfAnotherFile`, `TestRestoredFileSignsNoExactPaymentBeforeTheAccountProof`.
