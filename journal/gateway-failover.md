# Gateway failover

## Problem

The target is a verified p99 of 1 s with a fifth of the gateways faulty, when a payment usually takes
500 ms. The first design was to keep one gateway, hedge at the p95 and replace a bad one. A hedge starts
at about 650 ms and then needs 500 ms, so every payment that meets a stalling gateway misses the target.
The terminal must find such a gateway before a payment depends on it.

## Method

`TestTailLatencyWithAFifthFaulty` runs the production state machine in virtual time against a model, not
against validators: finality is log-normal with a median of 500 ms, each of 16 gateways is faulty with
probability 0.2, and a cell has 30,000 payments. Cells with long-lived terminals have only 100 to 600
terminals, so differences of 50 ms in the delay rows are noise. Each column changes one thing in the final policy.

p99 in ms, by fault and by the interval between one terminal's payments:

| Fault, interval | Final | Hedge only | 2 at once, not 3 | No racing when overdue | No probe |
|---|---|---|---|---|---|
| none, 100 ms | 694 | 695 | 693 | 695 | 696 |
| stall, first payment | 736 | 1,683 | 1,320 | 736 | 736 |
| decline, first payment | 734 | infinite | infinite | 734 | 734 |
| stall, 100 ms | 698 | 803 | 707 | 699 | 700 |
| stall after 10 s, 100 ms | 727 | 1,012 | 792 | 1,082 | 724 |
| 450 ms slower after 10 s, 100 ms | 956 | 1,082 | 1,002 | 1,042 | 975 |
| 450 ms slower after 10 s, 2 s | 914 | 1,096 | 967 | 1,031 | 1,008 |
| 1 ms slower each second, 1 min | 769 | 2,783 | 1,472 | 2,321 | 769 |
| Requests per payment, no fault, 100 ms | 1.17 | 1.05 | 1.14 | 1.12 | 1.14 |

Sending every payment to two gateways, measured before the request budget existed, gave 685 ms without
faults and at most 932 ms with them, for 2.1 requests per payment. That nearly doubles the attestation
traffic of every validator for a few tens of milliseconds, so it was rejected.

## What failed

| First version | Result | Fix |
|---|---|---|
| A decline never changed a rank | Forgers in the first ranks confirmed each other's declines forever: infinite p99 | Demote an unproven gateway that declines: 696 ms |
| Any verified answer cleared "overdue" | A gateway 450 ms slower still beat its own hedge, and the p95 adapted to it: 1,026 and 1,075 ms | Only an answer before the hedge clears it: 1,017 and 1,010 ms |
| Race two when the first is overdue | For 4% of the terminals both are slow | Race three when both are overdue: 965 and 964 ms |
| Probe the second gateway | No gain over no probe in any cell (1,006 against 1,008 ms) | Probe a random one: 883 ms in that cell |
| No limit across payments | In overloaded benchmarks on real processes the SDK sent 6 to 8 requests per payment and nothing became final | A budget of 0.5 extra requests per payment. In the model, with the whole network 2.4 s slower: 3.54 to 1.53 requests per payment |

The budget has a price: a terminal that has used it up leaves a stalled gateway only at the request
timeout of 4.5 s. With "always two", which exhausts it, the p99 for a late stall was 5 s.

That budget still let a slow network carry 1.5 requests per payment. [overload.md](overload.md) has the present
budget, hedge delay and attestor lists. The figures in this entry are from before those changes.

## Stranded payments

The slowest payment of a 500-validator simulation took 6.5 s, far above the p99. Its terminal's first four
gateways were silent. A payment has at most four requests in flight, so it waited for their timeout of 4.5 s, and
until then every later payment started at the same four. The cells above hide this: it affects 0.16% of the terminals.

Two rules fix it, and the simulation's slowest payment then took 0.53 s:

- *Demotion.* While no gateway is proven, a hedge demotes the overdue ones, so the next payments start elsewhere.
- *Move.* An overdue payment that waits only for unproven gateways goes to a proven one, outside the fanout and the budget.

`TestStrandedPaymentMovesToProvenGateway` sends 100 payments in the model, with four silent gateways ahead of twelve
honest ones (one seed). Highest latency, and payments over 1 s, by the interval between payments:

| Rules | 20 ms | 100 ms | 1 s |
|---|---|---|---|
| Neither | 9.7 s, 100 | 5.8 s, 50 | 5.1 s, 5 |
| Move only | 9.7 s, 100 | 5.8 s, 50 | 4.9 s, 5 |
| Demotion only | 5.2 s, 50 | 5.1 s, 8 | 4.9 s, 1 |
| Both | 2.1 s, 50 | 2.0 s, 8 | 2.2 s, 1 |

The move alone gains almost nothing, because no gateway becomes proven before the first timeout. The guess that only
the payments before the first hedge stay slow (36 at 20 ms) was wrong. The likely cause is the budget: racing three
gateways at 50 payments/s uses it up, so some later payments go to the fourth silent gateway alone.

A single payment has no later one to prove a gateway, so with four silent gateways it still waits for the timeout.
The TypeScript client has both rules.

## Declines

One gateway can forge a decline, so a second must confirm it. A decline is reported only if no other
gateway can hold the payment; a timeout, a `pending` or an error without a problem code makes the outcome
unknown. So an unfunded first payment that also went to a stalling gateway ends as unknown, and holds its
coin until it expires. All three gateways of a first payment are faulty with probability 0.8%.

## Trusting the gateway

`TrustGateways` is off because one gateway could then forge an outcome. On a loopback devnet of 7
validators at 2,000 payments/s it lowered the p50 from 240, 240 and 241 ms to 236, 236 and 238 ms.
With real delays it also saves the attestors' one-way delay.

## On real processes

`voltra-lab bench --validators 20 --wallets 10000 --rate 1000 --seconds 15 --faulty mixed` with the continental
geography and 1,472-byte datagrams, one run on a shared 32-core machine: all 15,122 payments were final, with a
verified p50 of 312 ms, a p99 of 367 ms and 1.15 requests per payment.

## Two proven forgers

**Seen.** In a run of 288 validators with liars, 138 of 300,000 valid payments had no outcome. One terminal got declines for 10 s, and the later payments of those
payers waited behind them. Its first two gateways had apparently delivered outcomes just before they began to lie. A proven gateway kept its rank after a decline, so the two confirmed each other
until a probe happened to reach a third.

| Option | Verdict |
|---|---|
| Demote a gateway after consecutive declines | The forgers can alternate declines and outcomes |
| Confirm with a random gateway | A fifth of the true declines would wait for a faulty one, and end as unknown |
| **Demote the confirming gateway at its second confirmation** | Chosen. True declines cost a terminal its second gateway every other time, never its first |

That the gateways were proven is an inference from the code: the records do not name gateways. The model reproduces it (`TestProvenGatewaysCannotKeepConfirmingEachOthersDeclines`).
A terminal that has no proven gateway yet can still get a false decline, if the first two of its three answers are forged and the third is no admission.

[terminal-proof.md](terminal-proof.md) has the present hedge delay, and the rank of a race's winner.
