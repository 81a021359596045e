# KB135: retries delayed the page's search

**Found** by a model tester. With three unconfirmed sales, a paid sale ten rows down showed "Waiting for the customer" for 81 s.

**Cause.** The search of [KB45](kb45-masked-payment.md) waited behind every retry of 3 s before each sale.

**Fix.** It keeps its turn for up to 10 s.

**Cost.** That can delay the retries by as much.

**Tests.** "the search does not wait for the retries of other sales before each sale" in `page.test.js`.
