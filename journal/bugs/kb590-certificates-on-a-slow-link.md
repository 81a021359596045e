# KB590: certificates do not fit a slow link

**Found** by reading the queries during the work on [slow links](../slow-links.md). **Open.**

**Cause.** A receipt, a proven balance, the start of a sale and `ComputeLastEpoch` each need a certificate. With 2,000 validators that has about 103 kB, or 13 s at 64 kbit/s by calculation.
A receipt is requested from three gateways at once.

**No fix was attempted.** One download would still exceed the default timeout. A certificate of that network needs a smaller form, such as a sample of its signatures that the client draws.

**Test.** `TestReceiptOnASlowLinkIsFetchedOnce` is expected to fail.
