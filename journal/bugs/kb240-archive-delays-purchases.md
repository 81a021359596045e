# KB240: a faulty archive delays a wallet that asks for another file's payments

**Fixed.** A wallet searches no archive. Test: `TestRangedPurchaseOfASecondPhoneMakesNoQuery`.

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found** by a model reviewer, as the cost of [KB215](kb215-archive-excluded.md) to [KB219](kb219-pending-payment-hides-coin.md). It exceeds the 2 s of `latency`. No money is lost.

**Cause.** The wallet waits for an archive that has listed the request's payment, because it cannot tell an invented payment from one whose receipt is slow.

The reviewer's measurements, with local validators:

| Fault | Now | Before those fixes |
|---|---|---|
| One of three gateways lists an invented payment late and withholds its receipt, after a skipped coin | 4.1 s per `Send` | 2.2 s once a minute, otherwise 0.2 s |
| The same, for 10 minutes after the wallet's own cancellation | 2.1 s | 0.2 s |
| An archive's pages are 502, after a cancellation or a skipped coin | 1.2 s or 2.2 s per command | 0.2 s |
| One of two gateways is down | 0.4 to 0.6 s | 0.2 s |
| One of two gateways reports a low sequence number whose coin is forgotten | 3.0 s per `Sign` with `KeepSigned` | 1.0 s |

**Open.** One limit of 1 s for the search and the receipt was built, and paid twice with an honest archive 350 ms away.
Excluding an archive that sends no receipt was not built: it would also exclude an honest one that is starting, which is KB215.

**Test.** Expected to fail: `TestLyingArchiveDelaysNoSendByTwoSeconds`.

**Successors.** `TestRangedPurchaseOfASecondPhoneMakesNoQuery` replaces `TestLyingArchiveDelaysNoSendByTwoSeconds`. The search for another file's payments is [deleted](../wallet-state-machine.md#replaced-tests).
