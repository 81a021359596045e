# KB1614: an outage across the deadline costs the operator its fares

**Found** by a model's audit, and repeated by a model tester on five validator processes: all 10.00 were lost, and the rider released them. **It is open.**

**Cause.** A capture expires by the checkpoint's time, which goes on during an outage. Readers keep a margin of 48 hours, so it takes a longer outage, or a depot that has used most of the margin.

No fix was built. These were examined by argument:

| Option | Why not |
|---|---|
| Captures until the release | The rider can release in the first checkpoint after the outage. A released wallet also forgets an expired voucher and reuses its register, so a late capture would overdraw an honest rider |
| Captures expire by the time floor | That lags only after a restart of most validators, and not while a quorum is paused or cut off |
| A number of checkpoints after the deadline, for captures and before releases | It works, but the ledger must then keep the first checkpoint after each deadline, and wallets must know the rule before vouchers use it. That needs a new kind of voucher |

**Test:** `TestFareIsCapturedAfterAnOutageAcrossItsDeadline`, expected to fail.
