# KB510: hosts that are off block the socket

**Found by** a model tester, with 25 validator processes on one subnet, a send buffer of 212,992 bytes and 500 payments/s. With 5 hosts off, the p99 was 4.8 s. With only their processes killed it was 0.23 s.

**Cause.** The kernel holds a datagram for 3 s of ARP, and charges it to the socket. One such host can take half of that buffer.

**Invariant.** No peer uses up the send buffer of the others.

| Option | Verdict |
|---|---|
| A byte budget, or a second socket, for silent peers | Not built. In a large network most subscribers are silent, and the first 3 s would still block |
| `IP_RECVERR` | Not built. It reports the host only after those 3 s, and forged ICMP would count |
| **Read the neighbor table once a quarter of the buffer is in use, and drop the datagrams for its unresolved hosts** | A p99 of 0.29 and 0.26 s |

A first version compared the use with the buffer size at the start. The tester's script shrinks the buffer later, so it changed nothing. `SO_MEMINFO` gives both figures.

**Cost.** A host that returns gets its datagrams up to 0.2 s later. The systemd unit permits `AF_NETLINK`.

**Not covered.** Peers behind a second router that is off, and other systems than Linux.

**Tests.** `transport/neighbors_linux_test.go`. The one with the kernel's ARP is skipped without the right to create a network namespace.
