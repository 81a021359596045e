# KB1810: an old host kept a moved validator from voting

**Found** by a model tester on real processes, as a regression of [KB1412](kb1412-lost-hosts.md). The old host of a moved validator ran again, and voted while the new one was stopped for 20 s. After the restart, often neither voted.

**Cause.** A peer has one session for a key. The process without it could not open the probes, and started a handshake, so the two took the session from each other. The configured address was probed with the session of the other process, and so never answered.
The previous session and an open stream also stayed with the old host.

**Fix.** Each new session is probed at the configured address at once. That acknowledgment belongs to no search, so a faster second process cannot outdate it. It drops the alternates, their streams and all other sessions.
The moved validator now voted 4 to 6 s after each restart.

**Cost.** One probe for each record and session, only for a peer that has alternates.

**Test.** `TestConfiguredAddressDisplacesARunningSecondProcess`.
