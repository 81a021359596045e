// Package fastpath follows the timing rules below. They affect latency only, because no safety rule depends on a clock.
//
// # Ticks
//
// Each tick permits one round. In a round, a validator raises its confidences, and appends them and the new batches to
// its write-ahead log. After one sync, it releases its status, attestations and replies (R4). The default tick grows
// with the sample, which limits the statuses that a validator receives in a second; docs/reference/settings.md lists
// the values.
//
// Ticks are aligned to the wall clock, so all validators send at once, and a round takes one tick if the delay to most
// of the sample is below that. A wrong clock costs a little speed. An idle validator skips ticks. A submission, a batch
// or a peer's request brings back the next aligned tick, so the first payment takes no longer.
//
// # Rounds
//
// Four rules adapt the rounds to the real delay (rounds.go, round_pacing.go and snow/readiness.go):
//
//   - A round waits after its tick until every batch that rose in the last round can rise again. It ends the wait 22 ms
//     after half of them can, or once so many statuses have arrived that more would not help. The reason is that a
//     batch which some validators leave behind lacks their answers next, and soon loses a whole round. A congested
//     network also carries fewer statuses this way.
//   - The wait has a timeout of two ticks, so that faulty batchers cannot delay the rounds without limit. Above 128
//     validators, the timeout is at least twice the round trip of the sample, within 160 to 320 ms (package peerhealth).
//     A smaller network never waits if a status takes over a tick.
//   - Between two rounds, a validator decides the batches whose last answers have arrived, and releases their outcomes
//     after a second sync, because only statuses need a tick. Contested entries wait for the next round.
//   - Above 32 validators, rounds and batches that are not full slow down, to at most 400 ms, while the statuses of a
//     third of the sample wait in queues. Their traffic would otherwise sustain the congestion. This also holds for
//     stalled rounds. A delay that is steady for 1.5 s without loss is a longer route, and slows nothing.
//
// Up to 61 validators, interim steps raise confidences and send statuses between the ticks, as soon as answers arrive (interim.go).
// They use what the rounds leave of the budget of statuses, and stop while the rounds stall or any queue has a delay.
//
// Above 128 validators, a busy round sends its status before it decides any batch, and makes payments final while the answers travel.
// The status also names the batches that are received and not verified yet, so their verification delays no vote.
//
// A round first adopts the unverified batches that enough of the sample holds (adoption.go), so a slow processor
// delays a validator's votes by a few rounds at most.
//
// # Sealing
//
// Up to 128 validators, a batcher seals a batch in each tick, and with interim steps when a forward arrives, twice in a
// tick at most. In a larger network it seals shortly before each round, and also in each tick while its batches are full.
// Sealing once a round gives a relay one shard for each status, however long the
// round takes. If a batch would be slightly too large for those datagrams, its newest payments wait for the next batch
// (relay.go). Voids get batches of their own. Above 128 validators, a void without a proof needs the closing epoch, and
// so takes up to about 2 s (voids.go).
//
// # Windows
//
// A batcher packs no payment while its lane has more unsettled entries than were settled of it in the last 3 s (window.go).
// While a tenth of the sample states saturated processors, and outside the condition RoundsFailing, that duration is the time of a
// decision plus 800 ms. The lanes together can always have 2,048 entries in the rounds. A lane has no limit while its oldest entry is
// younger than half of the duration, unless most windows were full in the last 3 s. A full window takes one batch of voids.
//
// A batcher seals about 8 batches in the age of the median lane's oldest entry, and at least 4 a second, unless they are full.
// A lane lags if that age is twice the usual one and 800 ms more, or if it has no credits and twice the entries of both the least window and the median lane.
//
// # The end of an epoch
//
// With checkpoint a applied, two epochs are live. Epoch a+1 is closing, and epoch a+2 is open and carries the traffic.
//
//	apply a                          freeze a+1             certificate a+1,  apply a+1
//	   |------- grace period, 1.5 s -------|------ agreement, 0.5 s ------|
//	a+1: last batches, voids and rounds    | reports, proposal, two votes |
//	a+2:   batches and rounds ------------------------------------------------------>
//
// Batchers move to the open epoch shortly after they apply a, or later while much of their sample has not applied it.
// In a large network, a new batcher takes over its lane only then. After the grace period, each validator freezes the
// closing epoch, which stops its rounds there. The pace adapts as follows (closing.go and stall.go):
//
//   - While a quorum needs members that have not applied a, batchers stay and the grace period does not start, for up to 6 s (late_quorum.go).
//   - While confidences in the closing epoch still change, the grace period extends, up to 4 s. A batch that much later
//     ones have overtaken does not count.
//   - If only a coin with divided votes is left, the grace period ends early, because only the checkpoint can settle
//     that coin. A decided epoch also ends at the first sign of an outage, so that the open one can follow sooner.
//   - The rounds stall if batches wait and nothing is decided for a timeout, which follows the peerhealth.Condition:
//     2 s, twice the usual time of a decision, or in an outage that time. Up to 128 validators it is 2 s while
//     processors are saturated. They count as stalled throughout the
//     condition RoundsFailing. Then no round waits, batchers move at once, and checkpoints run back to back and finalize
//     all payments. In an outage, batchers then pack no second entry of a payment, unless the lane of the first entry
//     has a batch that at most half of the sample has received.
//   - In the condition RoundsFailing, batchers stop at the lock of the forming checkpoint, so the next freeze can follow
//     its application at once. One epoch in four keeps a grace period of 200 ms, for voids without a proof.
//   - With stalled rounds, a batcher packs again the payments of its batches that the proposal omits (batching.go).
//   - If no batch arrives for about 550 ms while payments wait or nearly all batchers are suspected, the grace period
//     ends at once, until new batchers seal.
//
// # Faulty lanes
//
// A faulty batcher can delay payments, but never changes an outcome. Package gateway describes how gateways avoid its
// lane. Every validator also applies these rules (lanes.go):
//
//   - If a batcher forks its chain, validators keep the first chain, and the checkpoint bans the batcher.
//   - Validators relay and verify a lane at a limited rate, so that a batcher cannot flood them. This is pacing and not
//     validity: they still pull up to the chain length that over 30% of their sample claims.
//   - They relay no batch of a lane with over 12 full batches of unsettled entries, if those exceed three times the median lane's.
//   - A batch with a bad signature or an expired payment is dropped, and the next checkpoint that holds it as evidence
//     bans the batcher. Until it restarts, a validator verifies that batcher's batches singly, and pulls nothing from
//     it.
//   - While a batcher's exceptions flood the statuses, it seals no batch, and above 128 validators its relays hold its shards.
//   - If a batcher packs two rivals in its own chain, the lane ends for the epoch after that batch.
package fastpath
