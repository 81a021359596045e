# KB2011: cancelling a second payment made the only one a debt

**Found** by a model tester, in Chromium. The cashier cancelled a pending second payment of a paid sale, and the page then said that the first was owed.

**Cause.** One flag meant both the cancellation of the payment and that of the sale.

**Fix.** The sale records whether the cashier had seen it paid.

**Test.** That of KB2011 in `page_status.test.js`.
