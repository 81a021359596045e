# KB1421: links that fail in one direction stop the network

**Found by** a model in an audit, and shown by another on real processes. With the links 0 to 1, 1 to 2 and 2 to 3 down, 5 validators stopped within 8 s, in 7 of 7 runs. **Fixed, except in very sparse networks.**

**Cause.** The protocol needs round trips between pairs, as for a reservation (R13) or a checkpoint vote, and the transport used only the direct link. Its handshake and TCP need both directions of that.

**Fix.** The transport sends a peer's packets [through other validators](../../docs/formats/transport.md#routes) while the peer has no direct round trip. No rule of the protocol changes. A model tester found six bugs in the first version: [KB2060](kb2060-relay-connects-second-process.md), [KB2061](kb2061-relay-flood.md), [KB2062](kb2062-relay-share.md), [KB2063](kb2063-old-session.md), [KB2064](kb2064-echo-of-second-process.md) and [KB2065](kb2065-relay-drops-data.md). The runs on processes below precede their fixes.

| Decision | Reason |
|---|---|
| Each direction has its own route, and hops are authenticated by the static keys | A link that passes one direction has no session, and none can be opened before a route exists |
| Random walks find the routes | A stopped peer looks like a cut one, and a flood for each would cost n² datagrams. Tables of links would need signatures, which the transport lacks |
| The origin names every relay, and tries others after a loss | A faulty relay can pass the searches and drop the rest |
| Relays use only configured addresses | Otherwise one validator's alternate would connect all others to a second process with that key (KB1810) |
| Streams become segments in the datagram session | A relayed TCP connection would need both directions of each link |
| A peer that gets packets and sends none is probed ahead of its turn | The round-robin order takes 7 minutes with 2,000 validators |

The routers alone, in virtual time, connected every pair after at most these times. The detection of a failed link takes about 5 s more.

| Links | Seeds | Time |
|---|---|---|
| 5 validators, with three or five one-way links | 20 | 2.2 s |
| 5, with only the links from each to the next | 20 | 8.6 s |
| A chain of 8 | 20 | 6 s |
| 21, with no link in both directions | 5 | 4 s |
| Two halves of 20, joined by one validator | 3 | 5.2 s |
| 130 with a bare quorum running, of which one has one neighbor | 3 | 4 s |

**Cost.** While 51 of 130 validators are down, each of the others sends 125 searches of 1,200 bytes a second. A relay forwards at most 12 MiB/s, behind its own votes. Relays were not run with more than 20 processes, and the simulator does not model them.

**Still open.** A route has at most six relays, so a chain of 9 stays divided. A walk knows no link that a search has not yet passed, so it rarely guesses a long series of one-way links, as in a ring of 8 with no other link.
A relay's paths must also pass 1,200 bytes, and its binary must have wire version 10.

**Attempt, not kept.** With up to 14 relays, the routers connected chains of 9 and 12 in 3.6 to 5.6 s, but the one-way ring of 8 in none of five seeds within 60 s. That only moves the limit for chains, and takes 16 bytes of each envelope.

Both cases of the finder now pass on real processes. In the full ring, 30 of 30 payments were final within 0.5 s.
Four more networks ran once each behind a packet filter: a bare quorum of 20 in which one had one neighbor, two halves of 20 with one bridge, 11 with no link in both directions, and a one-way ring of 5.
Every validator had four more checkpoints within 13 s of the cut, and within 11 s of a kill of all. An erased validator caught up in the last three.

**Tests.** `TestPaymentsAndCheckpointsContinueOverRelays` replaces `TestCheckpointsContinueWithThreeOneWayLinks`, whose replicas had no transport. It runs that case, a full ring and a chain on real processes.
The others are in `internal/transport/router_test.go` and `relay_test.go`. `TestRoutesConnectVerySparseNetworks` is expected to fail.
