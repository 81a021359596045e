# Silent gateways, and the chains behind them

Code: `internal/failover/silence.go`, `internal/gateway/chain.go`, `internal/gateway/batcher.go`, `internal/replica/contact.go`.

This continues [checkpoint-traffic.md](checkpoint-traffic.md). All figures are single reduced runs of the simulator at 15,000 payments/s, with seed 1 unless stated.
Other changes, among them a longer tick, arrived between the rows, so small differences mean nothing.

## Power loss on a fifth

**Problem.** Each payment at a dead gateway waited for its own hedge. With an empty budget it waited for the 4.5 s timeout of its request, more than once.
The fault is `crash,at=1s,for=8s,targets=20%` in a run of 10 s. It comes 5 s after the terminals start, when their first payments have used much of the budget.

| Change, cumulative | p99 / max, ms |
|---|---|
| Before. An earlier run had a p99 of 5,493 | 2,764 / 10,468 |
| The first two chain changes below | 2,234 / 10,521 |
| All payments leave a silent gateway for two others, and new ones skip it | 2,107 / 6,485 |
| One other gateway if the budget is low, and a later prompt payment demotes the silent one | 2,142 / 4,114 |
| A reserve for leaving silent gateways, which only payments on time refill | 1,913 / not recorded |
| Always two others, since the next gateway is dead for a fifth of those terminals | 1,475 / 3,196 |
| **Silence also needs half a hedge delay without any answer** | 1,489 / 3,165 |

That meets 1.5 s with no margin, and the simulator's p99 is usually too low. With every gateway 3.5 s slower, the terminal's model sent 1.21 requests per payment before the last row.

**Wrong guess: that an overdue request with no later answer identifies a dead gateway.** Any sudden rise in latency looks the same, and the hedges add attestation
traffic to a congested network. The last row corrects that. These are the p99 in ms with `--faulty mixed`, 1% double spends and a 10 s warm-up:

| Terminal policy | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 1,164 | 1,387 | 1,286 |
| Without the last row | 1,139 | 1,742 | |
| Chosen | | 1,457 | 1,228 |

## With 30% cut off

| Cause | Change |
|---|---|
| A batcher dropped a payment behind a gap after 600 ms, which is less than any failover of its predecessor | It keeps it for 5 s, within the same queue limit |
| An entry in an earlier epoch than its predecessor counted as part of the run. Its checkpoint left it out, which put the next epoch's entries in the same position | Such an entry does not count, and its gateway forwards the payment at once |
| A cut-off gateway took payments for 3.5 s, and held each for its whole wait | It declines and ends the waits after 1.2 s without a confirmation and without half of its sample |
| A backlog lies in several lanes, and advanced by one lane per broadcast | A batcher also packs funded payments up to twice the run's length ahead of it |

| Change, cumulative | Seconds covered | p50 / p99 from 5 s after the cut, ms |
|---|---|---|
| Before | 5 to 11 or later | 1,979 / 5,166 |
| The first two | 5 to 10 | 1,882 / 3,957 |
| The third, and terminals that leave silent gateways | 5 to 12 | 1,757 / 2,934, and 1,997 / 4,617 after later changes |
| Baseline for the next two rows | 5 to 9 | 1,866 / 4,408 |
| Forwards behind a gap go to the home lane, and not the run's last lane (not kept) | 5 to 9 | 1,932 / 4,301 |
| The fourth | 5 to 9 | 1,908 / 3,645 |
| **All four, with the final terminal policy** | 5 to 15 | 1,803 / 2,696 |

The fourth resembles an option that was worse before, when misordered entries still counted. It lets each applicable entry bring up to two free ones.

**The target of 2 s is still missed.** From 7 s on, frequent payers are no slower than first payments, whose own p99 is 1.9 to 2.6 s in each second.
What remains is the length of two checkpoints. `sustained-lanes` was not run again, so the effect on [its tail](admission.md) is unknown.
