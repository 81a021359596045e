# KB261: short waits never left silent gateways

**Found** by a model tester. With validators 0 and 1 of 10 paused, the terminal page never found the payment of a sale that it no longer showed.

**Cause.** A wait replaces a silent gateway after 5 s, and each wait started at the same gateways. The page searches a sale for about 400 ms at two gateways. Short waits of both SDKs had the same fault.

**Fix.** After a wait without a payment, the next one draws its last gateway at random. The gateway that delivers then comes first.

**Rejected.** A fixed rotation can give one sale the same gateways in each search. A longer timeout multiplies by the 100 searched sales.

**Cost.** That draw ignores the order of preference. If it hits a silent gateway, the page finds the sale in a later search, 10 s apart, and warns of unmatched money meanwhile.
With `fanout: 1` it replaces the only gateway: beside a silent one, 6 of 40 waits of 3 s timed out in a model reviewer's runs, and none before.

**Tests.** `TestShortWaitsDoNotAllGoToTheSameSilentGateways`; "short waits with a fanout of …" in `clients/typescript/test/wait.test.js`.
