# KB2010: the page hid a refusal behind another amount

**Found** by a model tester, in Chromium. A small payment was returned and settled. The status stayed green while a payment of the price was pending, and after its refusal.

**Cause.** The status of a sale with another amount ignored the outcome of its own payment.

**Fix.** If the other amounts neither pay the sale nor leave a debt, that payment decides the status. Otherwise the status names the refusal.

**Test.** That of KB2010 in `page_status.test.js`.
