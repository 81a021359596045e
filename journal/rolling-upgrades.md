# Rolling upgrades

**Problem.** The handshake's key covered the wire version, so each new version needed all validators to restart at once.

| Question | Options | Choice |
|---|---|---|
| What separates two versions of the votes | The version of each session. A boundary | A boundary. A batch or a report passes through relays, so its format cannot depend on one link. The session's version is for the transport's frames |
| Who starts it | A motion. Declarations in reports. An operation of each voting key | The operation, which needs no operator and no change of the reports. A network without a new binary sends none |
| The threshold after 14 days | n - f. Quorum + f | Quorum + f, which is 1,601 of 2,000. With n - f, liars that declare and then stop leave 1,200, one short of a quorum. The price: a whole fifth that never declares blocks the upgrade until it is expelled, and five validators need all five |
| An upgrade together with new validators | One change. Two | Two, because a candidate has declared nothing |
| A binary that lacks the version of its latest configuration, because it is too new | An error. An observer | An observer that stores nothing while it is a member. An erased disk knows only the genesis, so an error would have kept it from ever rejoining |

**What is tested.** No wire version 10 exists, so the builds of `.ci/run upgrade` differ only in their ranges: 9, 9 to 10, and 10. That tests negotiation, declarations, the boundary, the stop of an old binary and an erased disk, on five processes with payments.
It does not test two formats side by side. No network above 128 validators has run an upgrade, and its boundary drains like any other change.

The scenario `rolling-upgrade` passed its first run, with 10 validators, 2 liars, 300 payments/s, continental delays and 22 shared cores. Outside the two injected faults, the worst 10 s had a p99 of 1.2 s, during 29 restarts and 4 boundaries.
