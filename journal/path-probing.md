# Path probing

## Problem

On links with an MTU of 1,420 bytes that send no ICMP, every full datagram was lost while small ones passed. Bursts of
payments failed, and all validators reported `healthy`. A validator whose address changed was never found again, because
names were resolved only with a handshake, and only the first record was used.

Datagrams per machine limit a network of 2,000 validators, so a solution must not cost a datagram per peer per second.

## Options

Only the last was built. The costs of the others are arithmetic, for 2,000 peers.

| Option | Cost | Verdict |
|---|---|---|
| Default to 1,200 bytes | Up to 23% more datagrams for full traffic, on every path | Pays everywhere for a rare fault |
| Let the kernel fragment | None | Needs the ICMP that is missing |
| The receiver notices the lack of large datagrams | None | It hears nothing at all if every datagram is full |
| Probe each path every 5 s | 800 datagrams/s | Too many |
| Acknowledge inside data packets | None where traffic flows both ways | A timer per peer and a branch per packet, and statuses flow one way |
| Five checks a second in total, more after a degradation | 10 datagrams/s, and 2 per peer at start | Chosen |

A sweep of 2,000 paths takes 400 s, so two things shorten it. A degraded path triggers 8 more checks, which finds a fault
of the local link on all paths. A peer's smaller probes trigger a check of the reverse path, so the fault of its link is
found from its side. Both are rate-limited, because a faulty peer can fake either.

RFC 8899 declares a black hole after 3 lost probes, which congestion causes too. Here an attempt counts only if a smaller
control probe, sent right after the large one, is acknowledged. Under loss that ignores size, that is at most as likely as
a success, so 10 such attempts before any success have a probability below 2^-10, and about 10^-6 if 30% of round trips fail.
The same attempts carry a binary search, so the new size is known when the old one is given up.

## Results

Five real validators in network namespaces of one shared 32-core machine, no added delay, 1,472 bytes configured.
Each round submits 100 payments at once from one wallet, and counts those final within 2 s.

| Links | Before | After |
|---|---|---|
| MTU 1,420, IPv4 | 2 of 4 runs had a round with 0 or 1 final | 100 in every round of 4 runs |
| MTU 1,420, IPv6, one run | 100, 0, 0 | 100, 100, 100 |
| MTU falls to 1,420 while running, one run | not run | 18 at 1.9 s after the change, then 100 from 6.1 s on |
| Names with three records, two unreachable, one run | not run | All ready and healthy |

The old binary fails only when a burst fills a datagram, so single runs of it mislead.

On a virtual clock (`prober_test.go`), 2,000 sound paths need one probe each and then 5 a second, a local black hole is
found on all of them within 30 s, and 5%, 30% and 100% loss for 1,000 s never lower the size.

## Which traffic is blocked

Probes need a session, and a session needs UDP in both directions. So blocked inbound UDP, and outbound UDP that was blocked from the start, were only `isolated`.
Blocked TCP was `healthy` until a validator fell behind, when it could no longer catch up.

| Option | Verdict |
|---|---|
| List the possible causes in the message | Kept for `isolated`, but it finds no blocked TCP |
| Take arriving initiations as proof that outbound UDP is blocked | After a restart the peers send data of their old session instead, which peers of another wire version do too |
| Dial each peer, and count failures against the fault tolerance | 800 dials at 2,000 validators, and nothing about inbound TCP |
| Expect the peers' own checks to arrive | They are random, so certainty takes a quarter of an hour |
| **Dial one random peer a minute, which dials back; up to 8 after a failure** | Chosen. The handshake also proves that the peer runs this network, which leaves UDP as the cause of an isolation |

Five real validators in network namespaces, with an nftables rule that drops one validator's traffic. One run each; seconds until the diagnosis names the part:

| Blocked | From the start | While running | Before a restart |
|---|---|---|---|
| Inbound UDP | 19 | 10 | 19 |
| Outbound UDP | 11 | 5 | 11 |
| Inbound TCP | 46 | 94 | not run |
| Outbound TCP | 45 | 95 | not run |

The other four stayed healthy, and the diagnosis cleared within 11 s of the rule's removal. Unrelated datagrams to the port count as arrivals, and can make blocked inbound UDP look outbound.
A validator that hears no UDP cannot tell whether its own passes.

Without `CAP_NET_ADMIN` and with `net.core.rmem_max` at 4 MiB, the status named the capped buffer. The log did not, because it shows only changes of the code, so a start now logs it.

## Limits

A path in the middle of a 2,000-validator network that shrinks without affecting others is found only by the sweep.
Shards are cut for the configured size, so each takes two datagrams on a smaller path.
