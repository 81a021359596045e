# KB250: a trusted gateway of another network showed a sale as paid

**Found by** a model tester, also at 78884e1. With `--trust-gateway` and an honest gateway of another network, `payment wait` and `payment lookup` exited 0 for a payment of that network.

**Cause.** Only the evidence covered the network. A wait awaited the check of the gateway's network only after an empty answer, and a lookup only after a 404.

**Fix.** With trusted gateways, a wait of either SDK compares the reported payment ID with the one that it computes for its own network. A lookup has only an ID, so it checks the gateway's network.
A submission already compared the ID.

**Cost.** A trusting lookup adds a status request, unless the client has checked that gateway recently. So it fails behind a proxy that blocks `/v1/status`, as account reads do.
The tester's script passes, and a model reviewer found nothing else.

**Tests.** `client/trusted_gateway_test.go`, and the wait tests of the TypeScript SDK.
