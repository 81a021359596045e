# KB216: a gateway's error counted as "not paid"

**Found** by a model reviewer, by reading. One 502 for an archive's coverage, page or receipt made a second wallet file pay a request again. The model that fixed it found the same for the validators' sale query, also with 429.

**Cause.** Each request was made once, and a 429 counted as an answer.

**Fix.** The sale and coverage queries are repeated twice, 100 ms apart, and an archive's page and receipt for up to 2 s each. After a skipped coin, a wallet that gets only 429 waits for an answer. An archive that lists the payment counts as a claim, so two gateways without a proof stop the purchase. One gateway counts once, so a liar blocks nothing.

**Failed attempt.** The first version repeated each request until its timeout. A model reviewer showed that a gateway that is down then added 1.5 s, and that the archive client's own delay of 1 s after a 429 or 503 outlasted the timeout.

**Limit.** If the only gateway that has the payment fails for longer than those limits, the request is paid again. An archive that has just started lists payments for a few seconds before it serves receipts, which one run on a devnet met. The wallet cannot tell it from a liar, or from a validator that is down; see [KB9](kb9-second-wallet-file.md).

**Cost.** While the check is due, a gateway that fails at once delays a purchase by 200 ms in each process and once a minute, and by 200 ms more unless two others agree. After a skipped coin, `Sign` fails if one gateway sends 429 and no other answers.

**Tests.** `client/wallet_search_test.go`. On real validators, the reviewer's 19 of 19 cases paid once.
