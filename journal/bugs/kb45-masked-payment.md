# KB45: the page shows paid sales as unpaid

**Found by** a model tester. While one sale of 20.00 had no outcome, smaller sales that wallets had paid stayed "Waiting for the customer" or "Withdrawn".

**Cause.** The page searched only for the part of the balance that no payment explained, and counted payments without an outcome as paid.

**Fix.** The search starts whenever the balance exceeds the verified payments. The warning about unmatched money discounts a payment without an outcome only if the excess could hold it.
The cost is a search every 10 s while the page's own payment is final and its answer is lost.

**Test.** "a sale without an outcome hides neither another sale's payment nor unmatched money" in `page.test.js` fails without the fix.

**Independent test.** A model tester showed that the search never ended in its 400 ms on a link with a round trip of 450 ms, as at 78884e1. Its timeout now follows the measured round trip ("the search finds a payment over a slow link").
