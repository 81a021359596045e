# KB1810: an old host kept a moved validator from voting

**Found** by a model tester on real processes, as a regression of [KB1412](kb1412-lost-hosts.md). The old host of a moved validator ran again, and voted while the new one was stopped for 20 s. After the restart, often neither voted.

**Cause.** A peer has one session for a key. The process without it could not open the probes, and started a handshake, so the two took the session from each other. The configured address was probed with the session of the other process, and so never answered.
The previous session and an open stream also stayed with the old host.

**Fix.** Each new session is probed at the configured address at once. That acknowledgment belongs to no search, so a faster second process cannot outdate it. It drops the alternates, their streams and all other sessions.
With only that, the moved validator voted 4 to 6 s after each restart, but the old host still voted in between, so one key could vote twice in an epoch.
So a source now becomes an alternate only during an outage: while less than a quorum answers, or after 20 s without a checkpoint. At other times `set-address` works.
A second model tester showed that the list which a peer has loaded at its start still named the old host. A list that precedes the applied governance state now counts only during an outage too.

**Cost.** One probe for each record and session, only for a peer that has alternates. While checkpoints form, a standby or a candidate at another address is not heard until its address is certified.
If the others are a quorum but form no checkpoint, a replacement waits up to 20 s longer. An old host that gets in during an outage stays until the configured address answers.

**Tests.** `TestConfiguredAddressDisplacesARunningSecondProcess`, `TestSourceIsAnAlternateOnlyWhileAlternatesAreNeeded`, `TestAlternatesAreNeededOnlyWithoutAQuorumOrCheckpoints`, `TestListBeforeTheCertifiedAddressesIsAHintOnlyDuringAnOutage`.
