// Package payerchain determines which payments can get an entry, by the rules below.
//
// # Blocked payments
//
// A batcher packs a payment only if it follows the payer's final payments and funded live entries without a gap or a
// rival, whichever gateway has forwarded it (chain.go). An entry in an earlier epoch than its predecessor does not
// count, because the checkpoint leaves it out (R5). Any other payment is blocked, and waits in the batcher's queue for
// some seconds. Its gateway forwards it once, and again only when the payer has a further entry. The gateway blames no
// lane for that delay.
//
// There is one exception, for a busy payer whose payments reach different lanes. A payer with k final payments since
// the applied checkpoint may have entries for its next k + 1 sequence numbers in any order. A run of r live entries
// likewise permits the 2r + 1 sequence numbers after it, because no payment is final before its checkpoint while the
// rounds stall.
//
// # Ranged payments
//
// The batcher gives a ranged payment the coin after its payer's live entries, so a wallet needs no account read, and
// two devices do not conflict. If the request already has a live entry, then a retry, another signature and a void all
// use the coin of that entry (cache.go).
//
// Two batchers would give the same coins to different payments. So while a payer has live ranged entries, all gateways
// forward to one lane, the payer's sequencer, which they derive from those entries. A retry goes to the next lane, and
// the first entry there makes that lane the sequencer (sequencer.go). After a gap or a conflict, the role outlasts the
// entries by one checkpoint.
package payerchain
