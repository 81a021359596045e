# KB2302: a payment that was twice in a batch was new twice

**Found by** a model tester, on real processes, in both SDKs. `payment submit-batch` printed "2 of 2 payments are paid" without a repeat, and the money moved once.

**Cause.** The mark of a repeat compares the time of the payment with the start of the call, which the entries share.

**Fix.** Each paid entry after the first with the same payment ID has the mark.

**Tests.** `TestSecondCopyOfAPaymentInABatchIsARepeat`, and its twin in `clients/typescript/test/batch_traces.test.js`.
