# KB2382: a silent gateway delays refunds and repeats of old payments (open)

**Found** by a model that fixed [KB2380](kb2380-silent-gateway-delays-a-purchase.md) and [KB2381](kb2381-stopped-gateway-delays-refunds.md).

**Cause.** Only an archive can show that a restore has lost a forgotten payment, and a silent gateway looks like a slow archive.

**Failed attempt.** A refund that waited for 2 s paid back a lost sale beside a slow archive ([KB2267](kb2267-slow-archive-and-old-sales.md)).

**Failed attempt.** A client that knew all its gateways to have no archive waited for 0.6 s. The refund's test with such a client passed. But a validator can hold the header of a checkpoint whose outcomes it has forgotten,
and with answers of 1.2 s from that one, a lost sale was paid back (`TestSlowGatewayWithoutAnArchiveRefutesALostSale`). A command also meets each gateway for the first time, and a silent archive would still cause the delay.
For a repeat, the same shorter wait is the [undone fix of KB2380](kb2380-silent-gateway-delays-a-purchase.md).

**Tests.** `TestSilentKnownValidatorDelaysNoRefundOfAnOldSale` and `TestSilentGatewayDelaysNoRepeatOfAForgottenPayment` are expected to fail by the delay.
`TestSilentGatewayDelaysNoRefundOfAnOldSale` and `TestOneFaultyGatewayDeclinesNoRefundOfAnOldSale` use a new client, which also [declines the refund](kb2142-new-refund-of-a-lost-sale.md#an-archive-that-does-not-answer), and are expected to fail by that.
