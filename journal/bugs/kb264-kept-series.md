# KB264: one of two gateways blocked a wallet with KeepSigned

**Fixed.** The wallet asks for the attested outcomes of the series, or for a certified account. Test: `TestLowSequenceNumberDoesNotBlockSendAfterAKeptSeries`.

The rest of this entry precedes [the wallet's state machine](../wallet-state-machine.md).

**Found** by a model tester. One gateway reported a sequence number that was too low by 1. Each `Send` was declined because of a payment that its shop had submitted.

**Cause.** Of two answers the lower one counts, and nothing tested the higher one while payments were kept.

**Fix.** `Send` looks up the last kept payment. Its receipt proves that the whole series is spent.

**Open.** A lookup cannot prove that the shop has cancelled the payment, or that a forgotten one is final. The lie then blocks `Send` until that payment expires, or a third gateway is listed.
A submission would charge a sale that no shop has submitted if the higher answer is the lie, and a failed [probe](kb180-disputed-sequence-number.md) would block the series.

**Cost.** A gateway that claims a higher number can delay the decline by 4 s.

**Tests.** `TestLowSequenceNumberDoesNotBlockSendAfterASubmittedSeries`, `TestHighSequenceNumberDoesNotMakeSendPassAKeptSeries`. Expected to fail: `TestLowSequenceNumberDoesNotBlockSendAfterACancelledSeries`.

**Successors.** `TestLowSequenceNumberDoesNotBlockSendAfterAKeptSeries` and `TestFalseClaimOfASpendBlocksNoKeptSeries` replace `TestLowSequenceNumberDoesNotBlockSendAfterASubmittedSeries`, `TestHighSequenceNumberDoesNotMakeSendPassAKeptSeries` and `TestLowSequenceNumberDoesNotBlockSendAfterACancelledSeries`. The wallet [no longer probes or adopts](../wallet-state-machine.md#replaced-tests) a claimed sequence number.
