# KB208: the offline page called a paid sale "Not paid"

**Found** by a model tester. A pasted payment was refused, and a wallet paid the request while the page had no connection.

**Cause.** The rule of [KB46](kb46-page-claims.md) applied only to sales without a payment.

**Fix.** A sale with a refused payment also shows "Cannot check" while the balance cannot be read, or has an unverified part that could be the sale.

**Cost.** During an outage, every refused sale shows that status. Its text still states the refusal.

**Tests.** `page_status.test.js`.
