# KB13: a lying gateway shows a false balance

**Found** by a model that listed the documented limits as bugs.

**Cause.** Live balances have no proof. The first answer waited only 300 ms for others and was returned without them, and the median went by the sequence number, which a liar can choose.

**Fix.** Both SDKs return only values that equal another gateway's, or are between two answers of other gateways. So one liar cannot move a value outside the honest answers.
Two honest gateways disagree while the account changes, so such a query runs up to five times, until one's answer is between two of the other's.

**Failed attempt.** The first fix only waited longer, and then returned the lower answer. The liar decided whenever fewer than two honest gateways answered.

**Open.** The only listed gateway decides, and so do two liars that answer first. The snapshot's account proofs cannot close that: keys are in the order of their creation,
so nothing short proves that an account is absent, and a liar can always answer as for an empty one. They also lag by two checkpoints, so they give no next sequence number.
Attested reads would need 29 signatures or more for each anonymous query; they were not built.

**Cost.** With one of two gateways down, a read fails after up to half of its timeout. The error holds the unconfirmed answer.

**Tests.** `client/account_test.go`, and the `getAccount` tests of the TypeScript SDK. One test of each SDK had one honest gateway beside the faulty ones, and now has two.
Expected to fail: `TestTwoGatewaysCannotChooseTheBalance`.
