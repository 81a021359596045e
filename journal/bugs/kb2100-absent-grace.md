# KB2100: a reserve's next term needs the absence of the grace

**Found** by a model reviewer of [KB1614](kb1614-outage-across-deadline.md), on five validator processes. With one of two listed gateways down, `reserve open` failed after a first term.

**Cause.** Only the first outage created the register of the grace. Its absence has no proof, so the wallet and the depot needed the reports of all gateways, or of f+1.

**Invariant.** From wire version 10 on, each snapshot with a locked reserve has that register.

**Fix.** The activation creates it, or in a new network the first checkpoint that sets a register. Both SDKs need its proof from that version on, and accept its absence before it, when no grace exists.

**Cost.** One account. Each checkpoint of the archive has one more lookup.

**Tests.** `TestExpiredReserveOpensBesideASilentGateway`, `TestGraceRegisterExistsFromTheActivationOfWireVersion10On`, and KB2100 in `reserve_faults.test.js`. They were written with the fix. `TestRegistersAreAccountsOfTheSnapshot` counts one more account.
