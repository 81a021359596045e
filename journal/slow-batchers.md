# Slow batchers and slow members

Code: `gateway/cadence.go`, `gateway/retry.go`, `admission/meter.go`. It follows [the collapse of 512 validators](full-scale.md#a-smaller-network-for-the-collapse). Written by a model.

## Problem

Without any fault, 512 processes had 3% duplicate entries and a p99 of twice the median. Their records show one or two of the eight lanes with half of the entries of the others, and a mean receive delay over 40 ms on 13% of the machines.
A reduced simulation with counters at the gateways has the same pattern. One batcher on a slow machine caused 3,585 of 3,674 retries, and most retries gave a duplicate, because each went to two lanes.

With liars at 15,000 payments/s, a decision took 7 to 19 rounds instead of 4.4, and yet the gateways' signal `sample` needed a third of the sample to state a delay. Beside a lying fifth, a slow tenth already leaves a round too few answers.
