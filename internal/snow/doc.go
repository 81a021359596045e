// Package snow resolves rivals and limits the size of statuses by the rules below.
//
// # Rivals
//
// Rivals compete at confidence 0. A validator prefers a rival that much of its sample has voted for. Without one, it
// prefers a rival that a large majority prefers, and otherwise the one with the lowest ID (preference.go).
//
// Above 128 validators, an entry without a known rival gets its first vote once a majority prefers it or has received its
// batch, unless a quarter of the sample holds a batch that this validator lacks. Validators that do know the rival then
// prefer the same entry. Once a validator has voted for one rival, it votes for no other. If the votes stay divided, the checkpoint
// decides.
//
// # Statuses
//
// A status must leave space for a shard in its datagram, so it stays at a few hundred bytes at any payment rate
// (announce.go and chainhash.go). docs/formats/voting.md has the encoding.
//
//   - A status has one confidence for each run of batches. It lists only the entries that differ from their batch, as
//     exceptions.
//   - Receivers keep earlier answers, so a status covers only what is undecided or has just changed. A periodic refresh
//     covers the rest, and is all that an idle validator sends.
//   - A status names a lane's chain by a short hash, and omits that hash if an earlier one covers the votes.
//   - Each lane has a limit on its exceptions, relative to the median lane, and newer batches wait until they fit. A
//     lane that is far beyond its limit is flooded, and gets almost no exceptions for some seconds.
//   - Repetitions only repair losses, so they take only the space that remains. So do the exceptions of a decided batch
//     whose last round was sent.
//   - The unchanged claims of undecided batches take turns once a status exceeds one datagram (repetition.go).
//
// A receiver queues statuses until it needs a count, and then decodes identical parts once (group.go and pattern.go).
// A validator that sees in the statuses that it lacks a batch pulls it from two members (repair.go).
package snow
