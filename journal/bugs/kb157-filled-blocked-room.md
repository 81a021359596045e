# KB157: a few accounts filled the room for blocked payments

**Found by** a model, in a review, and reproduced in tests. Rivals of 13 accounts left an equally rich payer no room for a payment behind a gap. 200 such accounts, beside poorer ones, also took the exemptions, so its cancellation got 429.

**Cause.** Rivals all had their payer's full rank. Poorer payers kept what they had taken, so only the last 256 places of each room needed the victim's priority.

**Fix** (`gateway/blocked.go`). A payer's blocked payments lower its rank as its earlier payments do. In either full room, a new payment evicts one of a lower rank.
A next sequence number now takes its exemption first, so no payment behind a gap evicts it from there.

**Limit.** The rooms are finite. Shutting a payer out now takes over 4,096 places at its rank or above, which is over 2,000 times its balance, or over 1,365 accounts of its priority for the exemptions.

**Cost.** More blocked payments can get a late 429.

**Tests.** `TestRivalsOfAFewEqualPayersLeaveBlockedCapacity`, `TestFewRichAccountsCannotFillTheExemptions`.
