# KB545: a last epoch just beyond the limit blocks exact purchases

**Open.** **Found** by the wallet's [model test](../wallet-state-machine.md#findings-of-the-second-check).

**Cause.** No void applies over 256 epochs before its last epoch. A current checkpoint can be 32 epochs behind, so it shows a payment as premature only beyond 288, and the wallet waits for the cancellation of one in between.

**Failed attempt.** A build without that margin passed the test below and the model. But an honest request can have the last epoch 256 after the shop's checkpoint, so a proof that is one checkpoint older marks it as premature.
The wallet would then leave an ordinary abandoned sale chargeable, as in [KB10](kb10-abandoned-sale.md). A wait of at most 32 epochs loses nothing, so it was not kept.

**Test.** Expected to fail: `TestSlightlyDistantLastEpochBlocksNoExactPayment`.
