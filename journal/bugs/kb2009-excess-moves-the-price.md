# KB2009: a refund of the stated excess moved the price to another customer

**Found** by a model tester, in Chromium. Two customers had overpaid one sale. After the first got the excess that the page named, the page said that he was owed the price too.

**Cause.** The purchase was the payment with the least refunds.

**Fix.** Refunds that add up to exactly the excess do not count.

**Test.** That of KB2009 in `page_status.test.js`.
