# KB13: a lying gateway shows a false balance

**Found** by a model that listed the documented limits as bugs.

**Cause.** Live balances have no proof. The first answer waited only 300 ms for others and was returned without them, and the median went by the sequence number, which a liar can choose.

**Fix.** Balances are [proven](../proven-balances.md). The rest of this entry describes the counting of gateways that those proofs replaced.

**Earlier fix.** Both SDKs return only values that equal another gateway's, or are between two answers of other gateways. So one liar cannot move a value outside the honest answers.
Two honest gateways disagree while the account changes, so such a query runs up to five times, until one's answer is between two of the other's.

**Failed attempt.** The first fix only waited longer, and then returned the lower answer. The liar decided whenever fewer than two honest gateways answered.

Two liars that answered first still decided. Both SDKs now ask 2t + 1 gateways, where t is the largest minority of the list, at most a fifth of the validators and at most 7.
They return a value of t + 1 gateways, or the median of those that arrive within a further second.

**What it left open.** Liars decide if they are the only listed gateway, or at least two and half of those that answer in that time.
No client can fix that with the present API. An answer carries no signature, so two liars beside one honest gateway look exactly like two honest ones beside a liar, where the read must succeed.
The snapshot's account proofs do not help: keys are in the order of their creation, so nothing short proves that an account is absent. They also lag by two checkpoints, where a read may lag by 1 s.

That is no proof for other protocols. Attested reads could turn such a lie into an error. They need a new message between validators and 29 signatures or more for each anonymous query, and were not built.

**Cost.** With one of two gateways down, a read fails after up to half of its timeout. The error holds the unconfirmed answer. With five or more gateways, a read sends up to 15 queries instead of 3, and a silent gateway can add 1 s while the account changes.

**Tests.** `client/account_test.go`, and `account.test.js` of the TypeScript SDK.
