# Parameters for every network size

## Problem

The bound fixes which (k, alpha, beta, lock) are safe, but many are, and they differ in latency, traffic and tolerance
of silent validators. One function must choose for any n from 1 to 10,000.

## Options

Smallest sample for 2^-64 per epoch with 23% silent, under the bound of commit 8d51464, as k / alpha:

| n | beta=3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|
| 200 | 164 / 121 | 120 / 86 | 106 / 75 | 92 / 64 | 87 / 60 |
| 256 | 207 / 154 | 138 / 99 | 123 / 87 | 99 / 69 | 94 / 65 |
| 1,000 | over 640 | 277 / 199 | 194 / 137 | 151 / 105 | 128 / 88 |
| 2,000 | over 640 | 366 / 264 | 221 / 156 | 174 / 121 | 138 / 95 |
| 10,000 | over 640 | over 640 | 279 / 198 | 225 / 158 | 162 / 112 |

The choice is the fewest rounds with k at most 208 (at first 192), the traffic budget of the target, and at most 3/4 of n. Without the
second limit n=200 gets beta=3 with alpha equal to the quorum, which is a quorum protocol and would leave sampling untested
at the sizes that fit one machine. Up to 128 validators the sample is everyone: 3 rounds, no failure probability, and
rounds that run for as long as there is a quorum.

beta=2 was considered for small networks. The lock is then the vote, and every entry is eligible or excludable only if
alpha >= (n+3f+1)/2. With alpha <= n-f that needs n > 5f, which fails for n = 5, 10, 15 and so on, and for other n it makes
each round wait for nearly every honest validator. So beta is at least 3.

## A wrong assumption: the mean-field estimate is enough

The first version required that, in expectation, 85% of the responsive validators pass all rounds with 23% silent. The
production voters then stalled in 1 of 78 trials at n=256 with only 22% silent. A few validators with unlucky samples
lower everyone else's count in the next round, and near the limit that cascades. Sizing for 2 more silent validators fixes
most of it. Trials of 1,000 in which some validator never decides, adoption included (the rule alone, no delay or loss):

| n | k before | 22% / 23% silent | k after | 22% / 23% silent |
|---|---|---|---|---|
| 129 | 85 | 4 / 143 | 92 | 0 / 0 |
| 200 | 120 | 0 / 251 | 127 | 0 / 0 |
| 256 | 138 | 0 / 124 | 145 | 0 / 0 |
| 500 | 166 | 0 / 111 | 172 | 0 / 15 |
| 1,000 | 151 | 0 / 303 | 153 | 0 / 57 |
| 2,000 | 174 | 0 / 56 | 192 (fixed) | 0 / 24 |

With 20% silent there was no stall in any row.

## With the tighter bound

The bound of [round-count.md](round-count.md#five-rounds) lets one search serve every size, so n=2,000 is no longer a special case.
The search also keeps 1% of the honest reports spare; before, the sizes below 2,000 in this table had 0 to 2 spare reports. Stalls are in 1,000 trials of the rule
alone, with other samples than above:

| n | Before | Stalls at 22% / 23% | Now | Stalls at 22% / 23% |
|---|---|---|---|---|
| 129 | 92 / 65 / 4 | 0 / 0 | 84 / 59 / 4 | 0 / 0 |
| 200 | 127 / 90 / 4 | 0 / 0 | 119 / 84 / 4 | 0 / 2 |
| 256 | 145 / 103 / 4 | 0 / 1 | 134 / 95 / 4 | 0 / 3 |
| 500 | 172 / 121 / 5 | 0 / 14 | 201 / 143 / 4 | 0 / 2 |
| 1,000 | 153 / 106 / 6 | 0 / 47 | 169 / 118 / 5 | 0 / 29 |
| 2,000 | 192 / 134 / 6 | 0 / 21 | 196 / 137 / 5 | 0 / 5 |

Four rounds reach to about 560 validators and five to about 2,950. Of every size up to 2,500 and every seventh or sparser above, none gets more rounds
than before, and the sample grows by at most 23%, where it saves a round. `Compute` takes under 0.1 s at n=2,000 and about 0.3 s at 9,000.

A margin of max(2, n/400) silent validators was tried first. It gave 166 / 116 / 5 at n=1,000, which stalled in 94 trials at 23%, twice as many as before.
The margin is now 2 + n/600. Networks that sample everyone keep three rounds: the argument against two is a count that the tighter bound does not change.

## Attestations

With a quarter of 2^-64 for each of the four prefixes, n=2,000 needs 28 of 28, 54 of 80, 60 of 96 or 83 of 160. One more
attestation in each buys 2 bits or more, so each prefix gets 2^-68. The bound is per order drawn, and a large client
population draws many: docs/safety.md gives the total.
