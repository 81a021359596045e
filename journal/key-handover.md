# Replacing keys without a pause

**Problem (KB711).** Every change drained the network and built a new Replica. At peak load that gave a p99 of 13 s, so a replacement waited up to a day for a low load, during which a leaked key still voted. And 400 liars could order drains in turn.

## Decisions

The rule is R20's [handover](../docs/safety.md#handovers): a seat is one validator that loses its disk. The configuration, its change and everything outside the validators stay as they were.

| Question | Options | Choice |
|---|---|---|
| How faults are counted | Receivers ignore the seats in B+1, which keeps assumption 1 as it was, but needs a filter in statuses, reports and votes. A seat is faulty if either key is | The second. One operator chooses both keys, so the count rarely differs |
| Reservations | New ones in each configuration: 4 million datagrams at 2,000 validators, and a pause until a quorum has acked. By seat | By seat. The new key starts stale, and claims the lost acks by the existing rule |
| When the old key stops | At B, as in the first sketch. Some checkpoints before | At B-5. See below |
| How many keys | n/100, or 20. What leaves 1,582 honest reports, or 18 | 18. With 20, liars could block checkpoint B+1 with an undetermined entry, and the missing reports would never come |
| The notice | 24 epochs, as for a drain. 16. 12 | 12, the least that precedes every sample of epoch B. With liars at peak load an epoch lasts about 5 s |
| The keys inside the Replica | A configuration for each epoch in every package. One keyring that switches at B | The second. Only epoch B+1 is live on both sides, and the affected seats have no lane in it |
| What marks a handover | A field in the summary, in both SDKs. A function of the two configurations | The function |
| A limit for each seat | 400 liars take turns | None is needed, since keys cause no drain |

## What was wrong at first

All were found on paper, the last two by the review.

- **"The same as a lost disk."** A restarted validator ends its old process, but an old key that is cut off runs beside its successor. Its replies could complete a stale test or a read poll that hides later certificates, because those counts have a margin of one.
  Requiring 18 more replies would stop a bare quorum, and a requester with an old image does not know which keys to ignore. So the old key stops early, and nobody counts a validator that is further behind than that.
- **A later certificate verifies with the old keys,** of which 1,982 are unchanged. A lagging validator could have stored one with a signature of a removed key, and been marked faulty for serving it.
- **A lagging validator's reservation** could reach beyond what the new key claims, with the ack of a faulty old key.
- **Lagging validators waited 10 s for each other,** since none counted before it had caught up, and none could store before its test.

## Measurements

**Peak load.** `simulate --reduced --checkout --faulty mixed --validators 258 --membership replace:2 --wallets 300000 --seconds 115 --seed 4`, one run. Two of 256 keys stand for 16 of 2,000.
Checkpoints came every 5.2 s. The old keys stopped at about 45 s, the boundary was at 69 s, and the new keys voted 91 and 96 s after the request. There was no violation, and 203 of 1,725,907 payments timed out.

| Window from | 0 s | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| p99 in s | 1.87 | 2.46 | 2.40 | 2.96 | 2.72 | 2.36 | 3.99 | 4.24 | 3.53 | 2.49 | 2.01 |

The silent seats alone cost nothing visible. The three slow windows are those in which batch certificates pause and the terminals update; no run separates these two.
The first four windows are the only control, because a separate one was stopped for lack of memory. Twenty keys of 2,000 need a second handover, so by arithmetic the last two vote after about 155 s here, and after 60 s with epochs of 2 s.

**Faults.** Twelve validators with partial samples, two handovers, 30% double spends and three random faults at each boundary: 48 seeds without a violation, three quarters of them with liars.

**Real processes.** In a devnet of 140 on a busy machine, two keys voted 36 s after `rotate-key`, and none of 601 payments failed. Both voted again after SIGKILL, one of them with an erased disk.
The scenario `handover-large` passed on quiet cores. On a saturated machine it had collapsed before its first operation. Replacing a transport of 2,000 peers, as each candidate does, took 1 to 20 ms.

## Open

- **KB1060.** From B-5 until the new keys voted, nothing could make those seats part of a quorum. Wire version 10 [closes most of that gap](bugs/kb1060-quorum-needs-a-handover.md).
- **KB1061.** A terminal fetches each change during its next sale, and repeats its request with a new order. Batch certificates pause for two epochs, because their seeds name the old configuration.
  Terminals could accept a seed whose header has their latest configuration as the pending one. That changes R23 in both SDKs.
  A prototype of that sent no attestation during a handover among 132 simulated validators at 100 payments/s, and the slowest payment took 653 ms instead of 1,239 ms (one run each).
  It was not kept. By reading, the released SDKs reject such a seed, so they would get no proof for two epochs unless a new request parameter tells them apart. The replaced seats would also have to be left out of the votes and statements.
  With 512 processes at 15,000 checkouts/s, the attestations of those epochs saturated the validators: most payments of 2 to 3 s took over 1 s, in all lanes, and the worst window's p99 was 2.3 s.
