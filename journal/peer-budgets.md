# Budgets of peers

Code: `internal/peerbudget`, `internal/checkpoint/serve.go`, `internal/checkpoint/evidence.go`, `internal/lab/adversary/attack.go`.

## Problem

A review wrote faulty validators whose behavior no `--faulty` mode had. Five results shared two causes: limits that were first come, first served,
and work that a peer could order cheaply. The figures are from the simulator, continental, 4,400-byte datagrams, a faulty fifth, one run each,
except for the two rows that are unit tests. "Before" is e5cc682. Figures with * are the review's, and were not measured again.

| Behavior | Run | Before | After |
|---|---|---|---|
| A batcher gives each validator a private fork, and the other liars request batches | 200 validators, 38,400 wallets, 300 payments/s for 60 s | No checkpoint for 72 s; 9,795 of 18,166 payments never final | Longest interval 2.1 s; p99 363 ms |
| The same | 2,000 validators, 22,800 wallets, 300 payments/s for 34 s, seed 3 | Payments stop after 24 s* | Longest interval 3.5 s; p99 570 ms |
| A batcher sends an invalid batch to 23% | 2,000 validators, 20,000 wallets, 1,000 payments/s for 6 s, seed 3 | p99 2,725 ms* | p99 545 ms |
| Leaders broadcast two envelopes of 16 MiB | 100 validators, 64,000 wallets, 2,000 payments/s for 12 s | 24.5 MB/s sent by each honest validator | 1.4 MB/s |
| 400 of 2,000 gateways repeat attestation requests | Unit test | 22 MB/s* of answers | 2.2 MB/s |
| Padded bitmaps | Unit test | 2 GiB* retained | Not retained |

Each behavior is fixed by one of the changes below. The run with invalid batches bans most of their batchers in its warm-up.
With the attack starting in the measured period its p99 is 546 ms.

## One package

There were six implementations: a cell rate limiter for checkpoint requests, a fair queue for catch-up, window counters for pulls, a token bucket and a byte
quota in the broadcast, and a quota in the attestor. Now there are two types. `Budget` is a reserve for each peer and a shared limit, and `Queue` is the queue of catch-up.
The options below were reasoned about, and only the last was built.

| Option for checkpoint requests | Result |
|---|---|
| Only a rate for each peer | A proposal of 200 KB is far above a share of 2 KB/s, so one answer must be allowed on credit. 400 liars then order 80 MB at one moment |
| A peer may use a multiple of what is free (dynamic thresholds, as in switch buffers) | Fair for small items. With large ones the free amount is negative most of the time, and whoever asks first after that wins |
| The catch-up queue unchanged | 400 liars that each send one request for a proposal tie with the leader, whose repeated requests then rank behind them: 20 s at 4 MiB/s |
| **That queue, ordered by the charge after the answer, and a share for each peer** | A chain of 1 KB passes every large answer. Liars get a fifth of the rate and one answer each per minute |

The old limiter also belonged to one epoch's coordinator, so each checkpoint renewed it. The queue now passes from one coordinator to the next.

`Budget` renews in fixed periods, which allows twice the amount around a boundary. A token bucket for each of three limits would avoid that, at three times the state.

The cost: while liars use up the shared part, an honest gateway of 2,000 can name only 40 entries per 500 ms at one attestor, where it had 64 per tick.
A busier one falls back to its retry, which sends the payment itself. Without an attack it can name 16,000.
Removing duplicates from a request would have passed the review's test, and not stopped liars that name distinct entries.

## Invalid batches

The first idea was the ban alone. It takes effect one or two epochs later, and each of 400 liars could stall a quarter of the validators once.
The delay had another cause: an invalid batch ended the lane at its receivers, which then could not attest the lane's payments. Ending the lane saved only verification
that the lane's pacing already bounds. So the batch is now dropped and the lane goes on.

The evidence is the whole batch, up to 86 KB, because a body has one hash and no Merkle tree. In every report of 23% of 2,000 validators it would be 40 MB for the leader.
So each holder sends it with probability 32 / n, and a proposal carries at most one. A proposal without it keeps version 1, so stored bundles need no migration.

## Envelopes

Relays forward shards before anyone can verify the payload. A fixed lower limit would halt the network when honest reports are large ([proposal-size.md](proposal-size.md)).
The limit therefore follows the validator's own report, and grows fourfold with the lower of the envelope's view and the validator's timer view.
By the envelope's view alone, the leader of view 2 could send 16 times as much during view 0.

## The lab's modes

Simulator, 200 validators, 100,000 wallets, 2,000 payments/s for 10 s, 1% double spends, continental, 1,472-byte datagrams, seed 1, one run each.
All had no violation, and no unknown payment. The warm-up of 10 s includes the first bans.

| `--faulty` | p99 | MB/s sent per honest validator |
|---|---|---|
| `none` | 363 ms | 1.59 |
| `mixed-basic` | 400 ms | 1.78 |
| `mixed` | 408 ms | 2.01 |
| `private-forks` | 379 ms | 2.49 |
| `invalid-batch` | 379 ms | 1.63 |
| `large-envelopes` | 385 ms | 1.67 |
| `repeated-requests` | 383 ms | 2.33 |
| `padded-statuses` | 378 ms | 1.63 |
| `gap-forwards` | 377 ms | 1.75 |

`mixed` gives each liar an attack in addition to its lie. Dealing eleven modes in turn would have more than halved the liars that forge statuses.

## A marginal test

`TestFloodAndDuplicatesKeepTrafficBounded` permits a ratio of 1.2. It was 1.19 at the start and 1.21 after these and other changes. 86% of the traffic was one bundle that
the liars requested again and again, and duplicated requests added copies. A provider now sends no peer the same bundle twice within 500 ms.

## What liars ordered from 2,000 real validators

**Problem.** In the last three seconds of one `mixed` run, the median rose from 0.9 to 1.4 s. Honest validators had sent 8 MB of checkpoint batches each, and had requested none.
That is the share of 120 KB for each of the 67 liars that ask all the time. So a fork had opened the urgent queue, and they had drawn their shares at once.
Gateways that repeat attestation requests drew about 70 further datagrams a second.

A unit experiment repeats the first pattern, with 2,000 validators, a batch of 33 KB, and a fork after 27 s:

| Bytes of batches | First 10 s | Next 17 s | 3 s after the fork |
|---|---|---|---|
| Before | 367 KB | 567 KB | 5,765 KB |
| A request uses up the share, served or not, and a repeated batch gets one answer | 400 KB | 67 KB | 0 |
| Also only subscribers are served | 200 KB | 0 | 0 |

The first change stops only liars that ask all the time. The second is a bound: liars that wait for a fork get 39 shares of a validator instead of 400.

The other figures are from the simulator with 800 validators, `mixed`, 1,500 payments/s and seed 2, in the first seconds of the attack:

| Change | Traffic of one validator | Before | After |
|---|---|---|---|
| Above 768 validators, attestation requests hold payments, and names get no answer | Attestations and their requests | 216 datagrams/s, 94 KB/s | 163 datagrams/s, 44 KB/s |
| An eighth of the rate of certificates for peers without a lease | Certificates | 35 KB/s | 18 KB/s |
| The two changes above | Checkpoint batches | 43 KB/s | 10 KB/s |

Liars can still request attestations with payments, but an answer is then about as large as its request. We rejected a limit on the gateways that can name one entry,
because liars could use it up for an honest payment. A small budget for each gateway would also have hit a busy shop, whose terminal keeps its attestors for an hour.

Bundles remain at about 22 KB/s with 2,000 validators. A provider could demand a recent probe or refuse the newest checkpoint. Either would stop the lab's flooder and no liar that knows the rule.

## Open

- A leader verifies one accusation at a time, so liars with false ones can crowd out a true one for an epoch. Its own copy still counts.
- A fork that reaches a minority keeps that minority from attesting the lane until the epoch's checkpoint. Each liar can do that once before its ban.
  In the run of the invalid batch with a valid one instead, starting in the measured period, the p99 was 792 ms, and 13 of 6,025 payments took over 2 s.
- `statesync.Server` keeps its own round-robin pacing, because it runs on goroutines and timers.
