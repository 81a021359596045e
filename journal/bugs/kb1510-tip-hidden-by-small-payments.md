# KB1510: 32 payments of 0.01 hide a payment with a tip

**Found by** a model tester, on real processes. They followed the payment with its reference, and a later wait found nothing.

**Cause.** A gateway searched one exact amount, and the newest 32 payments of all others.

**Fix.** The query has `min_amount`. A renewal always sends it, and a wait once it has reported 16 unmatched payments. The index keeps the copy of an overflowing record in a bucket for the bit length of its amount, instead of one for all amounts.
So a search reads no payment of at most half the minimum, and the index does not grow. A linear search was rejected, because it would read millions of records under the table's mutex.

**Limit.** A search ends after 4,096 payments between that half and the minimum, and then claims no searched checkpoints. Hiding a payment thus pays the shop over 2,000 times its price.

**Tests.** `TestPaymentsBelowTheMinimumHideNoPaymentWithATip`, and `testdata/sale_traces.json`.
