# KB2066: a validator that starts behind cut links stays unconnected

**Fixed for a link that passes one direction. Found by** a model, as the cost of the fix of [KB2060](kb2060-relay-connects-second-process.md). The release dce93572, which has no relays, behaves the same.

**Symptom.** With 10 validators and 40% of the directions cut, an erased one did not vote until the repair. The payments at it, a tenth of all, were late, where the first version of the relays had none late (one run each).

**Cause.** A peer without an outage sends no handshake along a route. It cannot tell a restarted validator that only relays reach from a second process that only relays reach.
If the quorum needs that validator, its peers have an outage, and connect.

**Attempt.** The first version of the relays opened sessions at any time, which caused KB2060.

**Fix.** A response takes a route at any time if its initiation has come directly from a configured address. Only the process with that initiation's ephemeral key can use it, whichever process the relays choose.
In the other direction, the started validator has an outage, and so relays its initiation. The run with 10 processes was not repeated.

**Limit.** The fix relies on the source address. A faulty validator that can forge it, and has the initiation of a second process, can connect that process while the first does not answer.

**Still open.** If both directions are cut, nothing shows which process has the configured address.

**Tests.** `TestPeerBehindAOneWayLinkConnectsWithoutAnOutage`, and `TestInitiationFromAnotherAddressGetsNoRelayedResponse` with a mutation. `TestPeerBehindACutLinkConnectsWithoutAnOutage` is expected to fail.
