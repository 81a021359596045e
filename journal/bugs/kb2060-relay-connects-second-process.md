# KB2060: a relay connects a second process without an outage

**Found by** a model tester, on real processes. One validator of five had a standby's address in its genesis file. While the first process was stopped, all others counted the standby's votes within 11 s. That widened [KB5](kb05-duplicate-key.md).

**Cause.** A relay chooses the process that gets a handshake, and the origin took its choice for the configured address. A faulty relay could do the same.

**Fix.** A route is treated as an alternate address. The invariant: *outside an outage, a validator sends handshake packets only to addresses that it has itself.* A process cannot derive a session's keys without such a packet, whichever side initiates.
An answer at a configured address drops the sessions that a route has opened. A peer whose searches name no known session counts as missing, so that it hides no outage.
The standby of the finder's script then did not vote in 45 s (one run).

**Rejected.** An envelope could name the target's address, but a faulty relay would ignore it.

**Cost and limit.** [KB2066](kb2066-restart-behind-cut-links.md). The rule does not cover a copy of a process's memory, which has the keys of the open sessions.

**Tests.** `TestRelayConnectsASecondProcessOnlyDuringAnOutage`, `TestSecondProcessDoesNotReplaceTheEcho` and three mutations.
