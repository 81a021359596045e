# KB2512: a `daily_limit` of 0.00 gave HTTP 503

**Found by** a model tester, by reading. A till whose limit was edited to 0.00 was told to repeat each request.

**Cause.** `ParseAmount` rejects zero, so the till's file counted as damaged. In `client.Till`, 0 means no limit.

**Fix.** The service sets `Till.HasZeroLimit`, and the wallet declines new refunds with `daily_limit_exceeded`. The service does not decline them itself, because the repeat of a paid refund must get its outcome.

**Tests.** `TestOnlyAValidRequestOfAListedTillReachesTheWallet` and `TestZeroLimitDeclinesOnlyNewRefunds`.
