# KB2320: lagging validators stayed behind after a fault

**Found by** two model testers, once each, with 130 processes on saturated cores. After a restart or a repaired cut, 16 to 26 validators stayed `outbound_udp_blocked` for over a minute. **Fixed.** It was a regression of [KB1421](kb1421-one-way-links.md).

**Cause.** A validator that had fallen behind kept 20 to 30 MiB in its socket buffer, so every probe was answered too late. It and all its peers then counted each other as unreachable.
Their searches and handshakes made datagrams arrive as fast as it handled them. Searches for stopped peers also took the spare capacity while the fault lasted.

**Fix.**

- A receiver whose datagrams have all waited over 0.5 s for a second discards those in its socket, without decryption. A backlog that it clears within that second, as after a pause, is kept.
- A check that overlaps such a discard finds no failure. So the lagging validator sends no search and no echo, and no route forms on either side.
- Without an outage, the peers whose searches do not arrive share 5 attempts a second instead of 20.

130 processes ran on 3 shared cores, nearly saturated, with a tick of 100 ms and 2 operations a second. Each cell is one run, and has the time until every validator was ready and a payment final.

| Build | 26 validators paused for 25 s | Two groups of 52 cut for 20 s |
|---|---|---|
| dce93572, which needs less processor time | 6.6 s | |
| Before the fix | Not within 45 s, and the backlogs did not shrink | 23 s, but 25 validators still had their backlog 28 s after the repair |
| Only the discard | 39 s | 12 s, without a backlog |
| The discard, and no searches at all | 12 s | |
| The fix | 20 s | 12 s, without a backlog |

**Cost.** A validator that keeps discarding detects no failed link, and counts every peer as answering. Without an outage, the first route to one of many silent peers can take four times as long.
Only Linux has the arrival times that the discard needs. Saturated processors still need over 10 s, which is [KB23](kb23-congested-large-network.md).

**Tests.** `internal/transport/backlog_test.go`, `TestStoppedValidatorsCostFewerSearchesWithoutAnOutage` and `TestRoutesConnectEveryPairWithoutAnOutage`.
