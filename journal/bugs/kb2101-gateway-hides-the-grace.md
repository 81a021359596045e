# KB2101: a gateway hides the grace from a wallet

**Found** by a model reviewer of [KB1614](kb1614-outage-across-deadline.md), on five validator processes and a proxy. A rider's only gateway omitted the proof of the grace. The wallet forgot a voucher that could still be captured, and overdrew its reserve.

**Cause.** The wallet took the register's absence from its gateways.

**Fix.** That of [KB2100](kb2100-absent-grace.md): the register exists, and the wallet waits for its proof. It learns the wire version from the genesis or from a verified change of the validators.

**Limit.** A copy of a new network's genesis without `wire_version` counts as version 9 until the first change. Such a wallet uses a proof if any gateway returns one.

**Tests.** `TestGatewayCannotHideTheGrace`, and KB2101 in `reserve_faults.test.js`.
