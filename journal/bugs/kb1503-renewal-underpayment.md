# KB1503: a renewal reports a request as paid by less than its minimum

**Found by** a model tester, on real processes. A request for at least 50.00 got 0.01. Its renewal said "the request is paid", while a wait found no payment.

**Cause.** Submission, wait and renewal each decided for themselves whether a payment pays the sale, and the renewal compared no amount.

**Fix.** `Sale.checkPaid` in Go and `decideSale` in TypeScript make that decision for every call. A renewal asks only for amounts from the minimum on ([KB1510](kb1510-tip-hidden-by-small-payments.md)).

**Cost.** A gateway of an earlier release ignores that selection. If it lists a smaller payment, the renewal fails as "has not listed", because that payment can hide another.

**Test.** `TestEveryCallDecidesASaleAsTheSharedTracesDo` and `sale_traces.test.js`, which replay `testdata/sale_traces.json`.
