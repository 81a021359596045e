# KB2426: a top-up never ended while the reserve signed fares

**Narrowed. Found by** a model tester, on real processes. With a fare every 2 s, `reserve open` failed after 60 s, and had not extended the deadline.

**Cause.** Each step computed the deposit from the present vouchers. A deposit takes about 5 s to be proven, so a fare in that time required another one, and the lock was never sent.

**Fix.** In both SDKs, a voucher that is signed during the call is spent from the requested amount, as if it had followed the call. The result can therefore show less than that amount as available. Signing still depends only on the proven balance. The tester's case now ends after 7.5 s.

**What remains.** If those fares are also captured during the call, it still repeats its deposit, and can fail: [KB2571](kb2571-top-up-beside-captures.md).

**Tests.** `TestOpenEndsWhileAVoucherIsSignedDuringEachDeposit`, and KB2426 in `fare_requests.test.js`.
