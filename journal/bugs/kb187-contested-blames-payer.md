# KB187: the terminal page blames the customer for a void of someone else

**Found by** model testers, whose records had payments among liars that were `contested` without a client's rival.

**Cause,** by reading. A void is a rival too, and a faulty batcher can pack one for any payment. So the API's flag was right, but the page and the TypeScript SDK's documentation said that the payer had signed a rival.

**Fix.** They name both causes. **Test:** "a contested payment is shown as such before its outcome" in `page.test.js`.
