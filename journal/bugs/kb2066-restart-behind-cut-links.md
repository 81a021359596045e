# KB2066: a validator that starts behind cut links stays unconnected

**Open. Found by** a model, as the cost of the fix of [KB2060](kb2060-relay-connects-second-process.md). The release dce93572, which has no relays, behaves the same.

**Symptom.** With 10 validators and 40% of the directions cut, an erased one did not vote until the repair. The payments at it, a tenth of all, were late, where the first version of the relays had none late (one run each).

**Cause.** A peer without an outage sends no handshake along a route. It cannot tell a restarted validator that only relays reach from a second process that only relays reach.
If the quorum needs that validator, its peers have an outage, and connect.

**Attempt.** The first version of the relays opened sessions at any time, which caused KB2060.
For a link that passes one direction, a second build let a response take a route if its initiation had come directly from a configured address. Its test of a one-way link passed.
It was undone, because a faulty validator that forges that address could then connect a second process, and a delay is better than that.

**Test.** `TestPeerBehindACutLinkConnectsWithoutAnOutage` is expected to fail.
