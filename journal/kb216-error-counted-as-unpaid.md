# KB216: a gateway's error counted as "not paid"

**Found** by a model reviewer, by reading. One 502 for an archive's coverage, page or receipt made a second wallet file pay a request again. The model that fixed it found the same for the validators' sale query, also with 429.

**Cause.** Each request was made once, and a 429 counted as an answer.

**Fix.** Each is repeated every 250 ms within the existing time limits. After a skipped coin, a wallet that gets only 429 waits for an answer. An archive that lists the payment counts as a claim, so two gateways without a proof stop the purchase. One gateway counts once, so a liar blocks nothing.

**Limit.** If the only gateway that has the payment fails for longer than those limits, the request is paid again. The wallet cannot tell it from a liar, or from a validator that is down; see [KB9](kb9-second-wallet-file.md).

**Cost.** While the check is due, a gateway that fails at once delays a purchase like a silent one: by 500 ms in each process and once a minute, and by 1 s more unless two others agree.

**Tests.** `client/wallet_search_test.go`.
