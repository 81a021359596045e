# KB1412: lost hosts with addresses on the ledger could not be replaced

**Found** by a model tester on real processes. Two of five hosts were replaced at other IP addresses, and were never heard. `set-address` needed the missing quorum.

**Cause.** Peers sent only to the address on the ledger, and nothing could override that.

**Fix.** A host that has the key is reached without a quorum. While a peer's address is silent, the transport also tries the source of its authenticated initiations. Two replacements find each other through a join URL, which lists the address that it has verified itself.
The status names such peers until `set-address` has run.

**Failed attempt.** With only that, one run of the tester's script left a replacement stale. A peer that has forgotten the alternate cannot answer a host that still has its old session. So a validator now sends initiations to a peer that no longer answers.

**Cost.** A second process with one key is now heard by the peers that do not reach the first, without a change of any address. Such a key has always counted as faulty unless it has a fencing register.
[KB1810](kb1810-second-process-at-an-alternate.md) has since limited that to outages. Each silent peer gets one initiation every 16 s.

**Tests.** `TestLostHostsAreReplacedAtOtherAddressesWithoutAQuorum`, `TestReplacementIsReachedUntilTheConfiguredAddressAnswers`, `TestHintConnectsTwoMovedPeersAcrossAChangeOfPeers`.
