# The packages of a gateway

**Problem.** `gateway` held three roles with one `Config` of concrete types, and a tracked payment had ten booleans. Half of `api` was limits that need no route.

| Package | Boundary | Reason |
|---|---|---|
| `batcher` | Interfaces for the accounts and the entries | It shares only the encoding of a forward with a gateway |
| `payerchain` | The same | Both roles must predict a payer's account alike. Inside `batcher`, admission would depend on the other side of its exchange |
| `attestation` | The gateway decides when to ask, and passes a `Subject` | The time of a request depends on the route. Moving it too would need a pointer back |
| `httplimit` | Four callbacks | Problem documents and metrics stay with the routes |

Five states replace three booleans and a deadline. The other booleans record what a payment holds of the limits, which is independent of its state, so they became `admissionCharge`.

Each step in `gateway` left the fingerprints of 40 simulator runs unchanged. The simulator has no HTTP, so only the tests check `httplimit`. Its memory estimates are worthless
against a stub handler, so an external test file gives them the real `api.Server`, which the package itself cannot import.
