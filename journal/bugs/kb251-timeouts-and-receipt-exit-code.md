# KB251: two needless timeouts, and the exit code of a malformed receipt

**Found by** a model tester, also at 78884e1.

| Symptom | Cause | Fix |
|---|---|---|
| `payment submit -` sent nothing and exited 4 if the payment was piped in after 5 s | The timeout included the read | It starts after the read, also in `payment cancel` and `receipt fetch` |
| `receipt fetch` timed out after 1 s of a proxy's 503 with `Retry-After: 120` | It followed the header without a limit | At most 3 s, as in a wait. The TypeScript SDK does not use the header there |
| `receipt verify` exited 1 for a receipt with a character that is not base64 | A decoding error had no exit code | Any content that is no valid receipt gives 5. A file that cannot be read still gives 1 |

A model reviewer found that a valid receipt with a byte order mark then counted as invalid. Payments, receipts and secret files are now read as text.

**Cost.** None.

**Tests.** `TestPaymentInput`, `TestByteOrderMarkIsRemovedFromAFileOrStdin` and `TestWaitForAReceiptLimitsRetryAfter`.
