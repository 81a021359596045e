# KB1537: a renewal fails at peak load, and beside a silent gateway

**Open.** **Found by** a model auditor, from the code and the manual.

**Cause.** That a request is unpaid has no proof, so a renewal needs the word of every gateway: any one can be the only honest one. At peak load the index holds 267 s, and a request of 5 minutes needs more.

| Option | Verdict, by reasoning |
|---|---|
| Skip a gateway without a list | A liar and a silent honest gateway then renew a paid request, which is paid twice |
| A larger index | It moves the limit to a higher load, and does nothing for a silent gateway |
| The word of one archive | It replaces "one honest gateway" by trust in that archive |
| A statement of the payee, which proves completeness | It fixes both, but needs an archive and the payee's key or a grant at the till. Not built |

**Failed attempt.** A build accepted the empty lists of f+1 gateways, as for the absence of an account. The test still failed, because its terminal lists only three. No terminal lists f+1 in a large network, and the rule replaces "one honest gateway" by the fault bound.

The wait for the expiry and the search no longer share one timeout in Go.

**Test.** Expected to fail: `TestUnpaidRequestIsRenewedBesideAGatewayWithoutAList`.
