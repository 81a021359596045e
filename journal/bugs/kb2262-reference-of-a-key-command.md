# KB2262: a shop's reference could disable the search for another file's payment

**Found** by a model as a reviewer, and shown in tests of both SDKs. A second file paid a request again with another expiry, without a question, if its reference started with `voltra/k`.

**Cause.** The searches of [KB9](kb9-second-wallet-file.md) are weaker for the payments of the key commands, and recognized those by that prefix, which a shop can choose.

**Fix,** in both SDKs. The key commands tell their wallet which requests are theirs. After a restart, another purchase resubmits such a payment like any other.

**Tests.** `TestReferenceOfAKeyCommandDisablesNoSearch` and `wallet_searches.test.js`.
