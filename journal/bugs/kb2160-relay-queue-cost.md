# KB2160: a flood of envelopes saturates the receiver

**Found by** a model tester, on real processes. One faulty validator of five sent 120,000 small envelopes a second with random targets, and payments halted. No link was cut. No release has relays.

**Cause.** The sender of an envelope chooses the branches of the relay's queue. Each insertion and drop scanned up to 8,192 of them, on the goroutine that also receives the votes.

**Fix.** The invariant: *the rate of insertions and the cost of each are bounded, whatever the peers send.* A map, a list and a heap replace the scans. A packet counts 256 bytes for each relay of its route, which bounds the nodes.
A full queue takes 16 MiB/s for its large branches, and drops the rest before any allocation.

**Failed attempt.** The map and the heap alone passed the finder's script. With five forged hops in each envelope, 112 of 200 payments still took over 2 s. With the limits, none did in three runs with 1 or 5 forged hops. The median was 114 and 138 ms in two of them, on a busy machine.

**Cost.** Small packets on long routes use more of a relay's rate, and [KB2163](kb2163-two-floods-at-a-relay.md). Each envelope still costs one MAC, as a handshake packet does.

**Tests.** `TestRelayQueueCostIsIndependentOfTheBranchCount` and `TestFloodCausesBoundedInsertions`.
