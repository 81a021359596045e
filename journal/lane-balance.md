# Replacing the batchers of unbalanced lanes

Code: `internal/checkpoint/balance.go`. The figures are single [reduced runs](../docs/reference/simulator.md#reduced-runs) at 15,000 payments/s.

## Problem

Each lane has its own relays. When gateways avoid a lane, or its batcher stops, the other lanes' shards no longer fit beside a status, and
most statuses take a second datagram. An avoided batcher kept its lane for the whole term of 32 epochs, and a stopped one for three epochs.

With 400 of 2,000 real validators killed, the median stayed above 1.1 s for 9 s. The first guesses were catch-up traffic, pulls and dead leaders.
But the median fell three epochs after the crash, and did not rise when the 400 returned. The simulator had no such effect with three random sets,
whose worst 10 s had a p99 of 1.22 to 1.35 s. It appeared when we named the batchers to kill: 869 further datagrams a second, and a median of up to 1.4 s.
The real run kept no record of its batchers, so this cause is an inference.

## Options

| Option | Verdict |
|---|---|
| A field in the reports that names avoided lanes | Not built. The lanes' entry counts already show what the gateways do |
| Replace a batcher that has no report in the proposal | Rejected. A leader may omit 40% of the reports |
| Shorter epochs while a lane is silent | Rejected. A faulty batcher could order more checkpoints |
| Count the applied payments of a lane | Rejected. The root would depend on which of two equal entries applies |
| A new random batcher for every unbalanced lane | Rejected. Free payments can unbalance any lane, so an attacker could evict honest batchers until all eight are faulty |
| **Two fixed substitutes for each lane and term** | Chosen |

An attacker with such payments gets three draws for a lane instead of one. By arithmetic, a lane is then faulty with probability 49% instead of 20%, and all eight with 0.3%.
A payer that sends over half of a lane's share costs its lane two needless changes in a term. So networks of up to 128 validators, whose lanes share their relays, do not use the rule.

The first threshold for the median was 500 entries. In a warm-up epoch an honest lane had 777 against 503, so it is 1,000.

## Results

| Run | Without the rule | With it |
|---|---|---|
| A fifth killed for 7 s, with at least three batchers: p99 of the worst 10 s | 3,598 ms | 2,214 ms |
| The same: payments without an outcome in 5 s | 54 | 0 |
| 30% cut off: p99 of the fourth second after the cut | 2,487 ms | 2,098 ms |

The flags of the first row are `--seed 1 --warm-up 3s --seconds 11 --timeout 5s --fault kill,at=1s,for=7s,targets=19+71+109+19%`. It misses the target of 1.5 s:
the payments of the stopped lanes fill the others for 3.5 s, and frequent payers fall behind.

With `mixed` and seed 3, the rule replaced the batcher of an avoided lane and a flooder after one epoch each. But the latter lane's batchers were faulty three times in a row, and the measured
period held a flooder, so the p99 was 1,371 ms against 1,258 ms. One run says nothing about the mean, because a change of the schedule changes every later draw.
