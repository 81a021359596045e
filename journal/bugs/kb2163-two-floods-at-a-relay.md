# KB2163: two floods at a relay drop honest envelopes

**Narrowed. Found by** a model, as the cost of the fix of [KB2160](kb2160-relay-queue-cost.md). It needs a cut link, and was shown only in virtual time.

**Cause.** Beyond 16 MiB/s, a full queue drops the envelopes of every previous hop with a large branch, whatever their origin. An honest hop has such a branch while it relays a flood.
One honest hop forwards at most 12 MiB/s, so this needs a second flood, or that hop's own traffic.

**Fix for one relay.** A hop's own envelopes are exempt while they are a small part of its branch. It has only one such part, so the rate of insertions stays bounded.

**Attempt for longer routes.** Without that limit, the queue is fair to each origin, but a flood delays payments in a network with no cut link. A hop that relays for many origins looks like one that forges them.
Insertions on a goroutine of their own, behind one queue for each previous hop, were not built.

**Tests.** `TestTwoFloodsTakeNoShareOfAnotherOrigin`. `TestTwoFloodsTakeNoShareOfARouteWithTwoRelays` is expected to fail.
