# KB218: one false answer blocked a new wallet file with two gateways

**Found** by a model tester. During the file's first purchase, the honest gateway was down and the other reported too high a sequence number. Every later payment waited behind the gap, also once the liar was offline. 78884e1 recovered.

**Cause.** A new file adopts an unconfirmed number, but only a confirmed answer lowered it, and only higher numbers were [probed](kb180-disputed-sequence-number.md).

**Fix.** A purchase or `Resume` also probes an unconfirmed lower number, unless a verified outcome shows that its coin is spent. If that probe becomes final, the wallet continues after it.

**Failed attempt.** A model reviewer showed that each `Sign` of the first version waited 4 s for a failed probe of a forgotten coin. It now waits for no filler below the first unspent coin.

**Cost.** One of two gateways that reports a low number can add a failed probe, and up to 2 s, to a purchase, until a later payment is verified as final. With `KeepSigned`, the reviewer measured 3.0 s per `Sign` instead of 1.0 s. That probe is listed as pending if the validators have forgotten its coin.

**Tests.** `TestWalletRecoversFromAFalseFirstSequenceNumberWithTwoGateways`, `TestResumeFillsTheGapOfAFalseFirstSequenceNumber`, `TestProbeOfAForgottenCoinBlocksNoPurchase`.

**Successors.** `TestClaimedSequenceNumberSelectsNoCoin` replaces `TestWalletRecoversFromAFalseFirstSequenceNumberWithTwoGateways`, `TestResumeFillsTheGapOfAFalseFirstSequenceNumber` and `TestProbeOfAForgottenCoinBlocksNoPurchase`. The wallet [no longer probes or adopts](../wallet-state-machine.md#replaced-tests) a claimed sequence number.
