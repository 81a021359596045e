# KB182: a wallet could not pay while one of two gateways was down

**Found** by a model that compared each command with 78884e1, with one of two gateways down or silent. A new file could sign, send and cancel, and a shop could submit, wait, cancel and look up.
A restored file signed nothing. In a unit test, neither did a file whose unexpired payment a shop had submitted and the validators had forgotten.

**Cause.** Since [KB50](kb50-unproven-claims.md), a coin counted as spent only if two gateways said so.

**Fix.** The wallet verifies one gateway's claim with a [probe](kb180-disputed-sequence-number.md). So does `Discard`.

**Cost.** One payment of 0.01 to the account itself. With a silent gateway, each command that signs takes 1.3 to 2.3 s, and 6 s with a new file, against 0.3 to 0.6 s at 78884e1: it waits for the second answer. The search of archives for [KB9](kb9-second-wallet-file.md) can add 0.5 s. `account balance` still [fails](kb13-false-balance.md).

**Tests.** `TestOutdatedFilePaysWhileOneOfTwoGatewaysIsDown`, `TestForgottenPaymentBlocksNothingWhileOneOfTwoGatewaysIsDown`.
