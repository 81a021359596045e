# Fewer rounds at 2,000 validators

## Problem

Six rounds are the largest part of the latency. Can five or four keep 2^-64 per epoch and still decide with 22% silent?
The first study, down to its recommendation, kept six. "Present bound" is the one of commit 8d51464, where
`voltra-lab round-count` prints the first two tables and `internal/lab/bound/alternatives.go` has the per-round thresholds.
[Five rounds](#five-rounds) is the decision in force.

## Options

- **Nested bound.** The production bound lets a set of a validators raise any of the H honest ones. By R3 the raised ones
  are members of the set, so Binomial(H, p) can be Binomial(a, p). This changes the proof and the thresholds, not the rule.
- **Per-round thresholds.** Each round after the vote has its own alpha, within 4 of the uniform one.
- **A larger sample** under the present bound.

Smallest sample that is sound and live with 22% silent (mean-field criterion, no margin):

| beta | Present bound | Per-round thresholds | Nested bound | Both |
|---|---|---|---|---|
| 6 | 162 | 145 | 148 | 135 |
| 5 | 199 | 188 | 182 | 173 |
| 4 | 341 | 325 | 333 | 316 |

Each change gains 2% to 10% of the sample by itself. Either brings five rounds under 192, but with no slack.

Time until a validator decides, with production voters in virtual time: continental geography, 50 ms ticks with random
phases, everyone receives the payment at time 0, no CPU or disk time, 5 trials. p50 / p99 in ms:

| k / alpha / beta | Sound under | Most silent (estimate) | Reports that settle any entry | 0% silent | 20% | 22% |
|---|---|---|---|---|---|---|
| 192 / 134 / 6 (then the default) | present bound | 465 | 1,564 | 334 / 362 | 407 / 437 | 424 / 458 |
| 174 / 121 / 6 | present bound | 464 | 1,599 | 333 / 361 | 406 / 436 | 423 / 458 |
| 192 / 134 / 5 | neither | 468 | 1,633 > H | 282 / 311 | 343 / 373 | 358 / 390 |
| 192 / 136 / 5 | nested | 448 | 1,582 | 285 / 313 | 350 / 382 | 372 / 440 |
| 208 / 146 / 5 | nested | 465 | 1,586 | 283 / 312 | 345 / 375 | 361 / 395 |
| 256 / 179 / 5 | present bound | 482 | 1,589 | 282 / 311 | 343 / 373 | 356 / 387 |
| 256 / 182 / 5 | present bound | 460 | 1,538 | 286 / 314 | 351 / 381 | 367 / 399 |
| 341 / 249 / 4 | present bound | about 440 | 1,596 | 238 / 266 | 297 / 327 | 324 / over 1% undecided |

One round is about 62 ms with a fifth silent.

## Findings

- The expectation was that the majority of votes limits beta. It does not: 192 / 134 / 5 still implies 897 honest votes.
  The limit is the checkpoint. With five rounds the lock moves to confidence 2, a rival can collect more locks, and an
  entry can be neither eligible nor excludable with all honest reports in.
- No bound can give four rounds at 192 / 134. A lock must be at confidence 2 or more, which leaves two rounds after it, and
  the adversary of bound-test.md gets a decision from 782 locks. More than 800 are needed.
- The argument never uses the round from preference to vote: it lets the adversary choose every vote. Voting at first sight
  of a payment without a known rival would save one round with the same bound and parameters. More double spends would
  then divide the votes and wait for the checkpoint. That was not measured.

## Recommendation of the first study

The default stayed 192 / 134 / 6. For five rounds:

1. **208 / 146 / 5 with the nested bound** saves 62 ms at p99 for 8% more statuses and keeps the tolerance of silent
   validators. Its thresholds are adopt 103, eligible 1,048 votes or 478 locks, exclude 1,109. The changed proof needs a review first.
2. **256 / 182 / 5** needs no new proof and saves 56 ms, for 33% more statuses, which are already the largest share of the datagrams.

Per-round thresholds are not worth a change to the rule. Four rounds cost 78% more statuses and fail at 22% silent.

## Five rounds

On real machines a round takes about 80 ms and the p99 missed 1 s, so the nested bound was checked and adopted. docs/safety.md has the proof.

### What the check found

The nested argument holds: the validators at confidence j+1 are a subset of those at j, votes cast at a freeze need no
round, and nobody adopts before the first decision. The check also found two gaps that were there before:

- With fewer than f faulty validators, the proof fills the faulty set with honest ones, and the union over H samples left
  their decisions uncovered. It now ranges over all n. That costs 0.3 bits. Adoption and the last round were the same event
  counted twice, so merging them gains 1 bit, and no threshold rises.
- Loading a genesis checked only the ranges of the parameters, so it accepted alpha = 1. It now evaluates the bound.
  It cannot compare with `Compute`, because older files have other parameters. The parameters of commit 8d51464 pass for all
  10,000 sizes, at 2.7 ms each on average; the test keeps 333 of them.

### One split for the entry and its rival

The forward step let the adversary choose the best set for the rival, and the backward step the best set for the entry. But
the rival has only the validators that the entry does not have, so there is one choice, C(H, a), and the two probabilities
multiply. A set that barely gets its entry decided has used up that choice.

| k / alpha / beta | Bound | Honest locks of a rival | Reports that settle any entry, of 1,600 | Most silent (estimate) |
|---|---|---|---|---|
| 192 / 134 / 6 | commit 8d51464 | 5 | 1,564 | 465 |
| 208 / 146 / 5 | nested | 77 | 1,586 | 465 |
| 208 / 146 / 5 | nested, one split | 47 | 1,556 | 465 |
| 204 / 143 / 5 | nested, one split | 49 | 1,563 | 466 |
| **196 / 137 / 5** | nested, one split | 54 | 1,582 | 467 |
| 189 / 132 / 5 | nested, one split | 57 | 1,595 | 466 |

By itself the split takes 6% off the sample at about equal slack (208 to 196). With no slack and 22% silent, the smallest samples for
6, 5 and 4 rounds are 129, 168 and 325, against 148, 182 and 333 with the nested bound alone. Four rounds remain out of reach.

189 is the smallest sound sample with the old tolerance of silent validators, but six honest validators that are down would let
faulty ones block a checkpoint with a borderline entry. The search now keeps 1% of the honest reports spare, which gives 196.
**The cost of five rounds is that slack: 18 spare reports instead of 36.** 204 would restore it for 4% more statuses.

The five events were recomputed with exact binomial coefficients and 60 digits, and the sum agrees (2^-66.9). On 15 validators a test tries every set,
and finds both new events at between a third of their bounds and the bounds.

### Results

Simulator, continental, 400 of 2,000 validators silent, 100,000 wallets, 300 payments/s for 2 s after 6 s of warm-up, datagrams of 1,472 bytes,
4 shared cores, seed 1. One run each; the simulator is deterministic. All 587 payments became final.

| k / alpha / beta | p50 ms | p99 ms | Datagrams/s per validator | Bytes/s per validator |
|---|---|---|---|---|
| 192 / 134 / 6 (8d51464) | 465 | 547 | 4,041 | 1.79 MB |
| 196 / 137 / 5 | 419 | 496 | 4,108 | 1.78 MB |

`voltra-lab round-count` gives 343 / 374 ms for the rounds alone with a fifth silent, against 407 / 437. At 300 validators both commits have four
rounds (k = 159, now 154): with a fifth silent and 100 payments/s for 3 s, p50 / p99 went from 360 / 426 to 358 / 418 ms.

Adversaries, with 100 payments/s for 3 s after 3 s of warm-up, 10% double spends, 10,000 wallets and seed 1. No run had a violation or an unknown outcome, and all converged. p50 / p99 in ms:

| Faulty fifth | 300 validators, 154 / 109 / 4 | 600 validators, 151 / 105 / 5 |
|---|---|---|
| `echo --split worst` | 354 / 405 | 414 / 696 |
| `losing-side` | 354 / 408 | 413 / 501 |
| `mixed` | 353 / 405 | 412 / 813 |
| `echo --split worst`, with `partition-honest` of half for 2 s | 1,733 / 3,152 | 1,596 / 2,791 |
