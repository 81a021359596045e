# Slow batchers and slow members

Code: `gateway/cadence.go`, `gateway/retry.go`, `admission/meter.go`. It follows [the collapse of 512 validators](full-scale.md#a-smaller-network-for-the-collapse). Written by a model.

## Problem

Without any fault, 512 processes had 3% duplicate entries and a p99 of twice the median. Their records show one or two of the eight lanes with half of the entries of the others, and a mean receive delay over 40 ms on 13% of the machines.
A reduced simulation with counters at the gateways has the same pattern. One batcher on a slow machine caused 3,585 of 3,674 retries, and most retries gave a duplicate, because each went to two lanes.

With liars at 15,000 payments/s, a decision took 7 to 19 rounds instead of 4.4, and yet the gateways' signal `sample` needed a third of the sample to state a delay. Beside a lying fifth, a slow tenth already leaves a round too few answers.

## Design

| Change | Reason |
|---|---|
| A gateway avoids a loaded lane for 10 s if its batches pause for three rounds | All gateways see that together. One of 2,000 has a payment a second in each lane, so its own timeouts find the batcher only after two late payments |
| When a lane pauses or is impaired, its payments get another lane at once, and batchers pack them | They are the payments of about six rounds, and waited eight more |
| The first retry takes one lane instead of two | Both batchers packed it |
| A hedge is forwarded once instead of twice | A batcher received 3.3 forwards for each payment, 6,000 a second, which is twice its other datagrams |
| A tenth of the sample can state a delay, up to half of the time that decisions lose | See above. Liars alone cannot delay the median lane |

All apply above 128 validators only. These options were not built:

| Option | Verdict |
|---|---|
| A batcher states its own delay in its batches | It knew 0.3 s earlier in one trace. But relays could forge a byte outside the signed header, and that header is stored |
| Statuses pool the late lanes of the sample | By calculation 1.4 instead of 1.9 late payments for each gateway, because the timeout itself dominates |
| Avoid a lane with few entries | Gateways reach a new batcher at different times, so it would be avoided from its start |
| Fewer hedges in the SDKs | Most of the 0.5 to 0.9 hedges for each payment fit the initial budgets of the lab's new terminals, and a request costs a validator of 2,000 little |

## Results

Single simulator runs with checkouts, continental delays and 1,472-byte datagrams. Figures are p50 / p99 in ms.

| Run | Changes | Before | After |
|---|---|---|---|
| `--reduced --validators 208 --seed 2 --slowdown-sigma 0.4 --speed-ratio 3`, 3 s of warm-up and 6 s | The pause, and one lane | 968 / 1,366; 2.5% duplicates | 956 / 1,228; 1.1% |
| `--validators 140 --rate 2000 --seed 2 --faulty equivocate`, 1 s and 6 s | Early retries | 404 / 614; 8.9% | 405 / 493; 8.9% |
| The same with `--fault pause,at=2s,for=700ms,targets=15%` and no liars | The pause, and early retries | 384 / 662; 0.3% | 384 / 573; 0.0% |
| The same with 30% cut off for 4 s | Both | 710 / 1,264 | 713 / 1,283 |
| The same with `mixed`, seed 3 | Both | 402 / 468 | 411 / 472 |

The first row has as many late entries as before, so its gain is that of the single lane. A reduced gateway has the payments of ten, and finds the batcher as early by its own timeouts. The pause was not measured by itself at the real rate of a gateway.

On 512 processes, with all but the early retries and with other savings of processor time, a run without faults had 0.1% duplicates, and two with liars 1.1 and 1.5%. In those two, 1.5 and 2.1% of the checkouts took over 1 s.
A quarter and a half of those were in single lanes, during about 0.6 s after a fork or a stall. That led to the early retries.

### Admission

`--reduced --validators 200 --faulty mixed --double-spend-percent 1 --seed 4 --slowdown 2.6 --warm-up 3s --seconds 9 --timeout 5s` offers 136,442 payments, far above its capacity.

| Version | Final in time | p50 | Duplicates |
|---|---|---|---|
| Before all changes | 101,022 | 2.9 s | 10.6% |
| Not kept: all of the lost time counts, with the controller of a small network | 77,377 | 3.3 s | 6.1% |
| The other changes, without the new signal | 102,912 | 3.0 s | 7.2% |
| **Half of the lost time counts, and a division does not lower the base limit** | 101,157 | 2.8 s | 6.8% |

- **The new signal shows no gain here,** because a third of this sample states a delay too. It is meant for the real distribution, in which the slow hosts are a tenth. The real network has not been that slow since, so it is not confirmed there.
- *Wrong guess: a controller that suits five validators suits 2,000.* Its base limit follows the usage, which its own division lowers. With a feedback of 2 to 3 s it reached the least limit first. Without that coupling the model of a small network oscillates at 76% of its capacity, so only large networks omit it.
- *Wrong guess: the mark of a pause can rank with the others.* With four faulty and two slow batchers, gateways then preferred a flooder's lane, and retried 5,754 of its entries instead of 1,613.
