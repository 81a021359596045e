# Reads that reflect every final payment

## Problem

A validator served accounts while its checkpoint had been confirmed in the last 3.5 s. One that was cut off or paused answered 200 with a balance 3.6 s old,
and declined payments that were final. The requirement is 1 s, with no message per read.

## Options

| Option | Verdict |
|---|---|
| Shorten the confirmation to 1 s | Not enough. A validator that hears statuses but lacks a batch passes it, and so does one whose statuses all arrive 2 s late |
| Answer 503 while any batch is older than 1 s and undecided | One faulty batcher would stop all reads |
| Count a member only if it holds no batch that the reader lacks | A batcher that serves 11% to 30% of the validators would stop all reads, because nobody pulls such a batch and the liars stay silent |
| Count a member only if it has *locked* no batch that the reader lacks, and hold only the accounts of open entries | Chosen. A locked batch is held by enough validators to be pulled |
| Date a status by synchronized clocks | A wrong clock would give a wrong answer |
| Date it relative to the sender's fastest status | The first choice, for 4 bytes a status. It assumed 200 ms for that status, so a reader that started behind a 2 s delay served old balances |
| Date it from the lease's round trip | Chosen. The member reads its clock for the ack after the request has left, which bounds every later reading. It assumes nothing about the path, and adds about 11 bytes to a lease and its ack |

## Payments that only a checkpoint makes final

Such a payment has votes and no locks. A leader that applied its certificate and gave it to nobody left the others' statuses unchanged, and a reader
without the batch called the account current (`TestPaymentThatOnlyACheckpointFinalizesIsInEveryCurrentAccount`).

| Option | Verdict |
|---|---|
| Count votes like locks | A batcher that serves under a third of the validators would stop all reads |
| Count no member that has frozen the epoch, or has a checkpoint lock | Every checkpoint would delay the reads, and a leader that withholds its certificate would stop them for a view timeout |
| Count a member with a checkpoint lock only if the reader has a lock of at least that view, and the eligible batches | Chosen. The lock's view shares the byte of the certificate's lead, so no status grows |

Both changes together cost no availability. The table has the age of the covered time at each tick of a quarter of the validators, liars included, with the 200 ms
that the old rule assumed. A read waits above 1,000 ms, and fails above 1,600 ms. Simulator, 300 payments/s for 20 s, one seed each.

| Validators, faults, geography | Median before | After | Over 1,600 ms before | After |
|---|---|---|---|---|
| 20, `mixed`, continental | 241 ms | 74 ms | 2.9% | 2.2% |
| 200, `crash`, continental | 245 ms | 86 ms | 0 | 0 |
| 200, `mixed`, continental | 245 ms | 86 ms | 2.3% | 2.5% |
| 200, `mixed`, worldwide | 251 ms | 211 ms | 2.3% | 2.1% |

## Locks on a fork

Most statuses omit the chain hash. A reader that had an empty fork of a batch, and lost the few statuses with the hash, took the members' locks for locks on its own batch
(`TestLocksWithoutAChainHashDoNotMakeAnAccountCurrent`). Requiring that all of a member's locks are bound would never hold under load, because some lane always has a newer one.
So a member now counts as of the last time whose locks have all been bound since. A chain hash in every status would need no such lag, and statuses have no room for it.

That is free under load. An idle network repeats a lost hash only in a refresh, so some reads wait. The same measure, 7 to 30 s, one seed each:

| Validators, faults, payments/s | p99 before | After | Over 1,000 ms after | Over 1,600 ms before | After |
|---|---|---|---|---|---|
| 200, a fifth silent, 300 | 432 ms | 433 ms | 0 | 0 | 0 |
| 130, `mixed`, 200 | 835 ms | 1,635 ms | 1.1% | 0.9% | 1.0% |
| 20, `mixed`, 300 | 83 ms | 923 ms | 0.8% | 0 | 0 |
| 20, a fifth silent and 5% loss, 1,000 | 341 ms | 391 ms | 0 | 0 | 0 |
| The same, 2 | 447 ms | 1,214 ms | 9.8% | 0 | 0 |
| 200, a fifth silent, worldwide, 2 | 607 ms | 1,367 ms | 4.8% | 0 | 0.3% |

On an idle devnet of 20 validators, 300 reads had a p99 of 106 ms and no 503. An idle validator that was paused for 1.5 s now refuses reads for about another second, where it
used to answer at once, probably because it waits for those repetitions.

## Costs

- A double spend that is open for over 800 ms holds the reads of both shops until it is settled. Counting the locks of each entry would free some of them; not built.
- A validator on the losing side of a fork serves no accounts until the checkpoint. The first version of a test forged a batch at height 0, and found that.
- With over 23% of the validators silent, many lack alpha members and serve no accounts, though checkpoints still finalize payments.
