# The fast path

**Problem.** With 2,000 validators, eight to a machine, the p99 with liars was 2.56 s with 4,400-byte datagrams. The processors were half idle, and the machines' links
queued by the datagram. At the default size a validator would have sent 8,378 datagrams/s, most of them shards.

Unless a line says otherwise, the figures are single runs of the [reduced simulator](simulator.md#shared-machines), in ms. The real runs are in [full-scale.md](full-scale.md#fourth-attempt).

## Parts of the proposal

| Part | Outcome |
|---|---|
| Batches inside statuses | Built, below. It replaces the relay groups and their holds |
| Fewer bytes | Built: [half-aggregation](half-aggregation.md), [smaller statuses](status-size.md), [checkpoint shards](checkpoint-traffic.md) |
| Lanes that a flooder cannot inflate | Partly: [admission](admission.md) and [budgets of peers](peer-budgets.md). A flooder still costs a p99 of 7 s at full size |
| Sending that does not congest | One round sends one datagram to each subscriber. Sending to the farthest peer first was not built: the lab delays a datagram before the real queue, so it could not show the gain |
| Signed statuses as the terminal's proof | Not built. [The upper bound of the gain](terminal-proof.md) is 4 to 23% |
| Fewer hops | A batch is sealed at a round, and a relay's shard rides in its next status. Voting at first sight was not built: the p99 needs every lane to be fast, and more even splits would fall to the checkpoint |

## Batches inside statuses

Each validator relays two lanes, and adds one shard to the status that it sends to each subscriber anyway. Any 13 of 128 Cauchy shards decode a batch. The lanes of a relay rotate every 64 epochs.

**Which lane a member serves is a pure function of the subscriber's sample.** The proposal let the subscriber choose in its lease and rebalance. The function needs no state, no message and no timer.
Its cost is that a subscriber cannot move away from silent members, and pulls the batch instead.

| Option | Result |
|---|---|
| 11 shards to decode instead of 13 | No gain |
| Seal once a round, not once a tick | 0 to 50 better, since a relay has one shard for each status however long the round takes |
| Rounds that never wait for answers | p99 1,257 to 1,289, against 975 to 1,145 |

**Overflow,** since reduced by [fitted batches](round-pacing.md#fitted-batches) and [substitutes](lane-balance.md). A status and its shard fit one datagram only while the lanes are about equally loaded. When gateways avoid a faulty lane, or a flooder fills one, the rest overflows into
a second datagram. `mixed` sends 3,500 to 4,600 datagrams/s at full size, and `mixed-basic` 3,300.

## Pacing

| Tick, at 10,000 payments/s | 60 | 70 | 80 | 90 |
|---|---|---|---|---|
| p99 | 1,122 to 1,145 | 1,060 to 1,072 | 1,035 to 1,048 | 975 to 1,053 |

| Tick, at 15,000 payments/s with `losing-side` | 90 | 100 | 110 | 120 |
|---|---|---|---|---|
| p99 | 1,078 | 1,087 | 1,112 | 1,210 |

A shorter tick sends more datagrams, and the queue that they cause costs more than the tick saves. The default at 2,000 validators was then 90 ms; [round-pacing.md](round-pacing.md) replaces it and the rules below.
**The real machines may prefer 100 ms:** it had the lowest p99 of its series in both trial runs. Those were single phases, in a fixed order on a network that was still warming up, so we kept 90.

| Change to the readiness of a round | p99 |
|---|---|
| Count the entries for which a batch would wait. Liars that support a batch apart from those entries started rounds that raised nothing | 1,278 to 1,059 |
| Wait for 80% of the batches, unless a quarter of the answers beyond alpha have arrived too | About 1,000 |

**Wrong guess: decide from the present answers alone whether the sample is distant.** A congested continental network then looked worldwide and stopped waiting, and its rounds took two ticks:
1,426 against 1,078 with `losing-side`. The first trial run had this rule. A validator now marks its sample as near once 60% of it has answered within 110 ms, and keeps that until it restarts.
Waiting always would cost the worldwide geography 2,200 against 1,831.

## Holes found on the way

- **A new sample looked silent.** An eighth of the validators then froze the closing epoch early, and its payments fell to the checkpoint. `TestTwoThousandValidators` found it.
- **An outage marked honest lanes as slow** for a minute.
- **Repeated copies of a status took the room of the shard.** They now yield to it.

The pacing rules affect only timing, and had no independent review.

## What remains

The median of `mixed-basic` at full size is 859 ms: 270 to the entry, 429 for five rounds of 90 ms, 68 for attestations, and the rest for the terminal's link and its verification.
The rounds are bound by the tick, and the tick by the machines' cost per datagram. So the next gains are fewer datagrams under attack (overflow, attestation requests, checkpoint requests on forked lanes),
and then a smaller sample or fewer rounds, which need a new bound.
