# KB61: held requests hid an outcome

**Found by** several model testers, on validator processes.

**Symptom.** Anyone with a signed payment held 16 requests at each gateway, with one attestor, which meets no threshold. The payer was charged, and the till got 429 until its timeout.

**Cause.** A payment had 16 requests for all clients together. Likewise, held requests for rivals of a spent coin could fill the 65,536 tracked payments, and a declined submission ended the waits of tills for that payment.

**Fix.** Further submissions use the shared requests that waits for a sale already had: one request to each attestor, whose answer serves all. They get the same declines and interim replies as the first 16.
Only pending payments count against the 65,536. Any other is tracked only while a request waits, and the API limits those by client. A decline leaves the observations open.

**Rejected.** A limit for each client fails against several addresses. Rejecting short attestor lists fails while a payment is pending, when any request stays open.

**Cost.** A shared request asks all of its attestors, and can be answered one tick later.

**Tests.** `TestHeldRequestsHideNoOutcome` and the three after it in `internal/gateway/replies_test.go`. They replace the assertion that the 17th request is declined.
