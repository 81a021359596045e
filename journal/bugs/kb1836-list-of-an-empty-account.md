# KB1836: a list from an account with 0.00 times out with the wrong cause

**Found** by a model as a tester. Of 50 rows, 46 ended with `earlier_payment_pending` after 10 s.

**Cause.** A refused fence opens no pipeline, so each row waited for a refused fence and for its own refusal.

**Fix.** If a fence is refused for insufficient funds, the calls that started before it was signed ([KB1870](kb1870-funded-call-declined.md)) and need the pipeline sign nothing, and are declined with `insufficient_funds`. Its void cannot open the pipeline, because two files can sign the same void.

**Cost.** A deposit during such a list does not help its waiting rows. A repeat pays them.

**Tests.** `TestUnfundedFenceDeclinesTheWaitingCalls` (in the traces) and `wallet.test.js`.
