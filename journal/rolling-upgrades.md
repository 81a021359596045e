# Rolling upgrades

**Problem.** The handshake's key covered the wire version, so each new version needed all validators to restart at once.

| Question | Options | Choice |
|---|---|---|
| What separates two versions of the votes | The version of each session. A boundary | A boundary. A batch or a report passes through relays, so its format cannot depend on one link. The session's version is for the transport's frames |
| Who starts it | A motion. Declarations in reports. An operation of each voting key | The operation, which needs no operator and no change of the reports. A network without a new binary sends none |
| The threshold after 14 days | n - f. Quorum + f | Quorum + f, which is 1,601 of 2,000. With n - f, liars that declare and then stop leave 1,200, one short of a quorum. The price: a whole fifth that never declares blocks the upgrade until it is expelled, and five validators need all five |
| An upgrade together with new validators | One change. Two | Two, because a candidate has declared nothing |
| A binary that lacks the version of its latest configuration, because it is too new | An error. An observer | An observer that stores nothing while it is a member. An erased disk knows only the genesis, so an error would have kept it from ever rejoining |

**Builds of one source.** The builds of `TestUpgradeOneValidatorAtATimeDuringPayments` differ only in their ranges: the highest version, that and the next, and only the next. That tests negotiation, declarations, the boundary, the stop of an old binary and an erased disk, on five processes with payments.
No network above 128 validators has run an upgrade, and its boundary drains like any other change.

The scenario `rolling-upgrade` passed its first run, with 10 validators, 2 liars, 300 payments/s, continental delays and 22 shared cores. Outside the two injected faults, the worst 10 s had a p99 of 1.2 s, during 29 restarts and 4 boundaries.

## From the release dce93572

`TestUpgradeFromTheRelease` builds that commit from the history. Its binary creates the files of 11 validators, one with an archive, and runs them unchanged, with epochs of 2 s.
The Go and TypeScript SDKs of both builds pay 24 times a second, ranged and exact. In each phase the commands make a sale, a receipt, a refund, a fare with its capture and a key replacement, and repeat those of the earlier phases with the same files.

| Phase | Validators | Commands |
|---|---|---|
| Before | One leaves, and a council is appointed | Released |
| During | Nine are upgraded in turn, after SIGTERM or SIGKILL. The council admits a validator of the new build | Released |
| Activation | The tenth is down. A gateway is killed at the boundary | |
| After | The tenth stops with the release, and is upgraded. Another leaves | Released |
| Restored | All data directories are erased, and the archive restores them | New |

All 10 members must agree on every checkpoint, before and after the restore. The balances must reflect each reported payment once, and the archive must have its receipt.

**The late validator.** Version 10 would wait 14 days for it. So the test signs its declaration, as a trial of the new binary on another disk would.

**The p99** counts from the time at which each payment was due, so a stall also counts for the payments behind it. Only `.ci/run upgrade` asserts it, in a stage without other checks.
In the first complete run, on three cores that also compiled, the 2,806 payments had a p99 of 0.61 to 0.66 s for each SDK, and the slowest took 1.6 s. The test took 198 s with its builds, and found no bug.

**Run once, and not kept.** These passed on 5 or 6 validators: the new commands against released validators; SIGKILL of all at the activation, with a council's notice across it; erased disks of both builds, a rollback to the release and a released newcomer's key replacement while both builds voted; and an upgrade, a state sync of each build and a restore with an image of the release.
After the activation, the released `validator list` fails on a governance state of version 2. Until the activation, two first recovery keys both report success ([KB1301](bugs/kb1301-two-first-recovery-keys.md)).
