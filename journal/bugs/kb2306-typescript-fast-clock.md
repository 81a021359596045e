# KB2306: a till with a fast clock never reported a payment

**Found by** a model tester, on real processes and in Chromium. With a clock 8 days ahead, a final payment stayed unknown in the TypeScript SDK, and the page kept waiting for the customer.

**Cause.** No checkpoint looked recent, so attestations were not accepted (R22). That error ended the verification before its fallback to the receipt, which Go has.

**Fix.** The error follows only once the receipt has failed too. Such a payment takes about 5 s.

**Test.** "KB2306: a receipt proves a payment to a device whose clock is 8 days ahead" in `clients/typescript/test/wait.test.js`.
