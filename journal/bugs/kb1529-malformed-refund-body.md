# KB1529: the refund service pays malformed bodies

**Found** by a model as a tester. It paid the first of two refunds in one body, the last of two amounts, and bodies with trailing text or of over 2 MiB.

**Cause.** It decoded one value with `encoding/json`, which accepts duplicate fields, and did not read the rest.

**Fix. Invariant: a body with more than one reading gets 400.** The service reads all of it, and rejects trailing data and duplicate names at any depth and in any case.

**Test.** `TestOnlyAValidRequestOfAListedTillReachesTheWallet`.
