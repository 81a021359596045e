# KB1537: a renewal fails at peak load, and beside a silent gateway

**Open.** **Found by** a model auditor, from the code and the manual.

**Cause.** That a request is unpaid has no proof, so a renewal needs the word of every gateway: any one can be the only honest one. At peak load the index holds 267 s, and a request of 5 minutes needs more.

| Option | Verdict, by reasoning |
|---|---|
| Skip a gateway without a list | A liar and a silent honest gateway then renew a paid request, which is paid twice |
| A larger index | It moves the limit to a higher load, and does nothing for a silent gateway |
| The word of one archive | It replaces "one honest gateway" by trust in that archive |
| A statement of the payee, which proves completeness | It fixes both, but needs an archive and the payee's key or a grant at the till. See below |

**Failed attempt.** A build accepted the empty lists of f+1 gateways, as for the absence of an account. The test still failed, because its terminal lists only three. No terminal lists f+1 in a large network, and the rule replaces "one honest gateway" by the fault bound.

**Failed attempt.** A prototype in Go listed the payee's payments of the payable checkpoints with `ListPayments`. Beside a silent gateway, a real archive of 20 checkpoints proved a paid request, and an unpaid one in 0.3 s.
But it needs read access to the shop's whole history, which `RenewRequest` does not get and a till need not have. So no existing call would succeed by it, nor would the test below, which has no archive. It was not kept; the workaround of a statement gives the same proof.

The wait for the expiry and the search no longer share one timeout in Go.

**Test.** Expected to fail: `TestUnpaidRequestIsRenewedBesideAGatewayWithoutAList`.
