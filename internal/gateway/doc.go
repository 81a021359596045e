// Package gateway routes and admits payments by the rules below. docs/reference/limits.md lists the limits of its
// tables.
//
// # Routing
//
// A gateway forwards a payment to the payer's home lane, which follows from the payer's key. If a checkpoint leaves out
// all rivals of a coin, each gateway forwards its own again, and the batcher of the home lane packs the first. If a
// rival takes the coin of a ranged payment, the gateway forwards that payment again (entries.go). It forwards a void to
// one lane after another, and a void behind a sequence gap only when that gap shrinks (voids.go).
//
// # Faulty batchers
//
// A gateway marks a lane in the cases below (router.go and retry.go). It avoids a silent lane, and one whose mark lasts
// longer than those of half of the lanes and of enough lanes for the load. So a slow network, which marks all lanes,
// moves no load to a new batcher.
//
//   - The lane is silent, or its batcher's statuses stop. An honest batcher seals empty batches while the other lanes
//     are busy, so silence is a fault.
//   - In a large network, the batches of a loaded lane pause for three rounds while the others continue (cadence.go).
//   - The batcher censors a payment. The gateway retries in two other lanes after a timeout that follows its measured
//     delays, doubles while whole rounds are late, and includes its own backlog of verifications. In a large network the
//     timeout is at least eight rounds, and the first retry takes one lane. If the retry wins, the mark lasts for about
//     a term. Retries that lose use up a budget.
//   - An entry stays undecided for that timeout, and lags the median lane by three rounds (snow/lag.go). Only such a
//     payment gets a second entry: batchers check the lag too.
//   - The batcher forks its chain, or gives a batch to too few validators, so that a later batch is three rounds ahead.
//   - The batcher packs many rivals of other chains, or spent coins, so that its batches wait for space in the
//     statuses. Retries and the checkpoint settle the entries of those batches.
//
// A lane whose unsettled entries are far more or far older than those of the others (package fastpath) ranks behind every marked one.
// The retries of its entries need no budget, unless they would change a sequencer. A missing entry does not mark a lane without credits.
// While over a third of the lanes are nearly without credits, a first retry takes one lane, and a forward is repeated only once.
//
// After a stall, the ranged payments of a payer with a backlog get no second entry, and wait longer for their sequencer (sequencer_backlog.go).
// Without the statuses of a quorum, no payment changes its sequencer.
//
// In a large network, the payments in a lane that pauses or falls behind are retried before their timeout (early_retry.go).
//
// # Admission
//
// One controller limits the payments that wait for an entry (controller.go). It admits a new payment while fewer than
// the limit have that payment's priority or a higher one. Each blocked payment also admits one earlier payment of its
// payer. Package admission derives the limit from the queue delay. The gateway measures the delay of the lanes
// (congestion.go), which reaches its target if over a quarter of the pending payments have had no entry for three retry
// timeouts, or for 400 ms while the lanes or the network are full. The delay of the network is added to each retry timeout.
// The lanes are also full while most batchers wait for their windows (package fastpath), and payments with an entry then do not count.
//
// Blocked payments do not count as a queue delay, and slow rounds only once they fill the windows.
// While the lanes have spare capacity, a payment that waits for an earlier one of its payer does not count.
package gateway
