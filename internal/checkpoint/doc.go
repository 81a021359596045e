// Package checkpoint settles an epoch in the steps below.
//
// # Steps
//
//   - Each validator freezes the closing epoch, and sends a report of its votes and locks to the leader.
//   - The leader broadcasts a proposal of at least a quorum of reports, less that of a cosigner. Every validator counts
//     them, which gives the same entries everywhere, among them every decided one (R8). An entry that the counts leave
//     open is provisional, and each voter checks that it has locked no rival of it (R15). No validator votes to reverse
//     a payment that it holds as final (R16).
//   - Two phases of quorum votes give a certificate (R9). If the leader fails, the next view has another leader and a
//     longer timeout.
//   - Each validator applies the entries to its accounts, off the voting path. In a large, busy network it first waits
//     for up to 450 ms, so that few validators do so at once. The next certificate covers the root of that snapshot
//     (R12).
//
// # View timeouts
//
// The timeout starts at 1.5 s, and grows by a quarter of that with each view. A view also gets twice the duration of
// the last certified view, up to 4.5 s, so that a slow network does not fail a view in each epoch. From the second view
// that fails with a valid proposal, the duration of that view counts too (agreement/voter.go).
// Validators reset a long timeout when a quorum returns, and those with lost votes when any validator returns.
//
// The first three views also end if their proposal, lock or certificate is late. That step timeout is twice the longest
// step of the previous checkpoint, at least 375 ms, and grows by half with each view (step_timeout.go). They end at once
// if their leader is suspected or has sent an invalid payload (absence.go). In an outage, a validator waits half as long
// for a proposal, and skips the first leader if the last proposal has a report of the second leader and none of the
// first.
//
// A timeout ends no voting: the leader of the current view goes on until a later leader has proposed. The second and
// third leaders hold back their proposals while each step of an earlier view takes less time than its envelope took.
//
// # Replacement of batchers
//
// A batcher's term is 32 epochs. A checkpoint replaces a batcher whose lane was empty, and bans one that has forked its
// chain or signed an invalid batch.
//
// Above 128 validators, a checkpoint also replaces the batcher of an unbalanced lane. A lane is unbalanced if its
// eligible entries are under 2/3 or over 3/2 of the median lane's, and the median lane has at least 1,000. At any load,
// it is unbalanced if all its entries exceed both 1,500 and 3/2 of the median lane's. That removes batchers that
// gateways avoid, that flood, or that stopped during the epoch. Anyone can unbalance a lane with payments, so each term
// has only two substitutes (balance.go).
package checkpoint
