# Proposal size

Code: `internal/snow/budget.go`, `internal/checkpoint/budget.go`.

## Problem

R8 can need the reports of 1,564 of the 1,600 honest validators, and a broadcast carries 16 MiB. With 15,000 contested
entries the reports took 8.3 MB ([checkpoint-agreement.md](checkpoint-agreement.md)), and the genesis caps allow 204,800
entries in one lane. A faulty batcher has three ways to enlarge honest reports. The sizes are computed, for n = 2,000:

| Attack | Size of honest reports |
|---|---|
| Liars lift a different half of a lane's entries to a lock at each validator | 1 bit per entry and report: 41 MB for one full lane |
| The same for votes | As much again |
| Each validator gets its own fork of 400 batches | 22 MB of headers per lane |

Reports are frozen, so every later leader meets the same ones, and the stall is permanent. A faulty leader had a fourth
way: a proposal was valid up to 48 MiB, and once such a proposal is locked, no leader can broadcast it again.

## Options

| Option | Result |
|---|---|
| Raise the broadcast limit | Not built. No limit covers the caps, and 48 MiB needs more than 2^16 shards in 1,472-byte datagrams |
| Cap the entries of an epoch | Not built. 16 MiB allows about 67,000 entries at one bit each, which is 4.5 s of ordinary peak load |
| Omit locks beyond a budget | Unsound: a decided entry could be excluded |
| Report a whole batch as locked | Unsound: a rival could reach 406 locks |
| Charge each batch for its separately tallied entries | Not built. One liar in a sample can separate every entry of an honest lane |
| **Delay locks, omit votes** | Chosen |

## Choice

Two facts carry it. The bound never needs a validator to rise, so not taking a lock is safe. And votes only make entries
eligible: exclusion counts locks alone, and honest reports still determine every entry.

- Seven eighths of a broadcast are divided among validators and lanes. At n = 2,000 a section gets 787 bytes of levels
  and 2 headers of its own.
- The voter charges the worst case before a rise to the lock confidence, and replaces it with the actual size in the same
  tick. Only entries whose lock differs from that of their batch cost anything, so exceptions that liars claim are free.
- A fourth section form has one bit per entry. With two bits, the budget was below a lane's share of an epoch at peak load.
- A report ends 2 batches after the last lock or the longest prefix that `adopt` sample members hold, whichever is later.
- A proposal is valid only if its envelope fits one broadcast.
- The leader divides a header's cost among all reports that cover it. It used to divide by the reports with the same tip.
  The holders of many prefixes of one fork then looked expensive, and liars just below that cost could fill the proposal first.

## Measurements

`TestWorstCaseReportsFitOneBroadcast`: 2,000 reports with the budget spent in all 8 lanes and a private fork each give a
table of 13.3 MB before compression.

Cost in the simulator: 20 validators, 4 of them `losing-side`, 15,000 payments/s, continental, 4,400-byte datagrams,
seed 1, one run each. The budget of n = 2,000 was forced through a build overlay; that of n = 20 is 100 times as large.

| Double spends | Run | Ordinary p99, own budget | With that of n = 2,000 | Conflict p99, own budget | With that of n = 2,000 |
|---|---|---|---|---|---|
| 1% | 6 s, 400,000 wallets | 383 ms | 383 ms | 401 ms | 401 ms |
| 50% | 6 s, 400,000 wallets | 352 ms | **901 ms** | 351 ms | **3,497 ms** |
| 50% | 20 s, 1 million wallets | 375 ms | 355 ms | 456 ms | 465 ms |
| 50%, worst split | 20 s, 1 million wallets | 361 ms | 352 ms | 465 ms | 467 ms |

So at 50% the budget is at its edge: in the second row, 6,435 of 61,619 conflicts went to a checkpoint or a retry.
It was not measured at 2,000 validators.

## Open

- The last eighth of the broadcast, 2 MB, holds the headers of shared chains: about 14 full chains per lane. That a lane has
  fewer follows from the sample threshold for typical samples only. It is not part of the 2^-64 bound, and affects liveness alone.
- Above about 2,900 validators the budget stayed at its floor, and the worst case no longer fitted: [KB18](bugs/kb18-proposal-too-large.md).
