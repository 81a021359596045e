# Testing the bound

## Problem

2^-64 cannot be observed. A test must weaken the parameters, and it proves something only if its adversary does find violations.

## The adversary

The votes can be divided in any way, so an attack is a small set of honest validators from which someone reaches beta.
Working back from the validator with the most faulty members, each round is an instance of set multicover. Size of the
set found at n=2,000 with 192 / 134 / 6, the parameters of commit 8d51464, mean of 4 draws:

| Search | 1 round | 2 | 3 | 4 | 5 | Time for all five |
|---|---|---|---|---|---|---|
| Greedy | 79 | 805 | 1,038 | 1,068 | 1,077 | 0.1-0.25 s |
| + prefer validators that pass easily (exponent 0.1) | 79 | 785 | 1,030 | 1,065 | 1,070 | 0.1 s |
| the same with exponent 0.8 | 79 | 785 | 1,050 | 1,090 | 1,094 | 0.1 s |
| Greedy + 1,600 swaps with a tabu list | 79 | 801 | 1,030 | 1,064 | 1,074 | 0.4 s |
| Exponent 0.1 + 1,600 swaps | 79 | 782 | 1,024 | 1,061 | 1,068 | 0.4 s |
| Exponent 0.1 + 6,400 swaps | 79 | 781 | 1,024 | 1,062 | 1,068 | 0.7 s |
| The bound of that commit at 2^-64 | 37 | 472 | 842 | 897 | 904 | |

The local search gains under 1% by itself (2% at n=200), so it runs only if the greedy result narrowly misses.

## What did not work

- **Sweeping alpha with many rounds** gives no range in which both the bound and the rate are between 0 and 1. At
  n=2,000 the rate falls from 1 to 0 between alpha 108 and 110, and the bound from 1 to 2e-39 between 125 and 126. The
  comparison over four orders of magnitude comes from the steps that depend on one sample: adoption and the last round.
- **n=50** was meant to make trials cheap. With f=10 the tail of a sample has too few values: the bound jumps
  from 0.03 to 1e-4 to 2e-10, and 190,000 trials found nothing. n=120 and n=200 work.
- **Counting only double decisions** would overstate the margin. Both rivals are decided only at 48% faulty, but a
  checkpoint can contradict one decision from 20.3%. The test attacks every threshold.

## Results

With 192 / 134 / 6 the rate was 0.3 to 0.6 of the bound where the bound is below 1. The one surprise is how sharp
the limit of a fifth is: the rounds resist this adversary up to 27%, but `eligible_locks` is f+6 and two quorums share f+2 validators.

With 196 / 137 / 5 and the tighter bound, the results are in docs/safety.md. The rate is 0.3 to 0.96 of the bound; the highest is 10 violations in 1,500 trials.
The adversary needs 1,059 honest votes for a decision, about as many as with six rounds (1,063), so the sixth round served the proof more than the defense.
A rival is first eligible at 22% faulty instead of 20.3%, because `eligible_locks` is now f+55.

At weakened thresholds this adversary wins only through one sample with many faulty members, so it says little about the backward steps
and the vote split. `TestStepsAgainstExhaustiveSearch` in internal/params covers them on 15 validators, where every set can be tried.
