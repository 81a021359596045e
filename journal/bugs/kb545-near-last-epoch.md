# KB545: a last epoch just beyond the limit blocks exact purchases

**Open.** **Found** by the wallet's [model test](../wallet-state-machine.md#findings-of-the-second-check).

**Cause.** No void applies over 256 epochs before its last epoch. A current checkpoint can be 32 epochs behind, so it shows a payment as premature only beyond 288, and the wallet waits for the cancellation of one in between.

**Failed attempt.** A build without that margin passed the test below and the model. But an honest request can have the last epoch 256 after the shop's checkpoint, so a proof that is one checkpoint older marks it as premature.
The wallet would then leave an ordinary abandoned sale chargeable, as in [KB10](kb10-abandoned-sale.md). A wait of at most 32 epochs loses nothing, so it was not kept.

**Failed attempt.** A build dropped the margin only for a checkpoint whose time follows the hand-over, and which should thus be no older than the shop's. The test below and the model passed, and a purchase that had failed for over 50 s succeeded in 4 s.
But that time is the device's. With a clock 10 s behind, and a gateway that withheld the void and replayed a checkpoint, the next purchase succeeded and an ordinary abandoned sale was then charged. With the margin, that purchase fails instead. It was not kept.

**Test.** Expected to fail: `TestSlightlyDistantLastEpochBlocksNoExactPayment`.
