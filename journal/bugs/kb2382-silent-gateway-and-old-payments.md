# KB2382: a silent gateway delays refunds and repeats of old payments (open)

**Found** by a model that fixed [KB2380](kb2380-silent-gateway-delays-a-purchase.md) and [KB2381](kb2381-stopped-gateway-delays-refunds.md).

**Cause.** Only an archive can show that a restore has lost a forgotten payment, and a silent gateway looks like a slow archive.

**Failed attempt.** A refund that waited for 2 s paid back a lost sale beside a slow archive ([KB2267](kb2267-slow-archive-and-old-sales.md)).

**Left to try.** A configuration or stored state that names the archives, so that no other gateway is awaited. A silent archive would still cause the delay.

**Tests.** `TestSilentGatewayDelaysNoRefundOfAnOldSale` and `TestSilentGatewayDelaysNoRepeatOfAForgottenPayment` are expected to fail.
